// The Connect protocol in JSON, over fetch. Every response is bounded in size and time before it is parsed.

import { concatBytes, utf8ToBytes } from "@noble/hashes/utils.js";
import { base64 } from "@scure/base";
import { requireValid } from "./codec.ts";
import { LagError, sanitizeText } from "./errors.ts";
import { onAbort } from "./timers.ts";

const REQUEST_TIMEOUT_MS = 5000;
/** Fits the largest transfer proof or pair of tips in base64. It also bounds a whole stream. */
const MAX_RESPONSE_SIZE = 512 << 10;
/** An envelope is one byte of flags and a 4-byte big-endian size. */
const ENVELOPE_SIZE = 5;
const FLAG_END_STREAM = 2;
const STATUS_UNAVAILABLE = 503;

/** A JSON message from an untrusted party. A field with a zero value is absent. */
export type Fields = Record<string, unknown>;

export function parseFields(value: unknown = {}): Fields {
  requireValid(typeof value === "object" && value !== null, "response field is not an object");
  return value as Fields;
}

export function parseList(value: unknown = [], maxCount: number): unknown[] {
  requireValid(Array.isArray(value) && value.length <= maxCount, `response field is not a list of at most ${maxCount} elements`);
  return value;
}

export function parseBytes(value: unknown = ""): Uint8Array {
  requireValid(typeof value === "string", "response field is not a string");
  return base64.decode(value);
}

export function parseUint(value: unknown = "0"): bigint {
  requireValid(typeof value === "string" && /^\d{1,19}$/.test(value), "response field is not a height");
  return BigInt(value);
}

function decodeJson(encoded: Uint8Array): Fields {
  let value: unknown = null;
  try {
    value = JSON.parse(new TextDecoder().decode(encoded));
  } catch {
    // The error of JSON.parse would quote the endpoint's bytes.
  }
  requireValid(value, "response is not JSON");
  return parseFields(value);
}

function describeFailure({ code, message }: Fields): string {
  return `${sanitizeText(code)}: ${sanitizeText(message)}`;
}

export interface RequestOptions {
  fetch: typeof fetch;
  signal?: AbortSignal;
  maxSize?: number;
}

/** One HTTP request whose response is read in parts. */
class Exchange {
  buffered: Uint8Array = new Uint8Array();
  status = 0;
  readonly #controller = new AbortController();
  readonly #body: Promise<ReadableStreamDefaultReader<Uint8Array> | undefined>;
  readonly #removeListener: () => void;
  readonly #maxSize: number;
  #receivedSize = 0;

  constructor(url: string, contentType: string, body: Uint8Array, { fetch, signal, maxSize = MAX_RESPONSE_SIZE }: RequestOptions) {
    this.#maxSize = maxSize;
    this.#removeListener = onAbort(signal, (reason) => this.#controller.abort(reason));
    const request = { method: "POST", headers: { "Content-Type": contentType }, body: Uint8Array.from(body) };
    this.#body = fetch(url, { ...request, redirect: "error", credentials: "omit", signal: this.#controller.signal }).then((response) => {
      this.status = response.status;
      return response.body?.getReader();
    });
  }

  /** Reads until size bytes are buffered or the response ends. */
  async fillBuffer(size: number, timeoutMs: number): Promise<void> {
    const timer = setTimeout(() => this.#controller.abort(new Error(`no answer within ${timeoutMs} ms`)), timeoutMs);
    try {
      const body = await this.#body;
      const chunks = [this.buffered];
      let bufferedSize = this.buffered.length;
      while (bufferedSize < size) {
        const chunk = (await body?.read())?.value;
        if (!chunk) break;
        bufferedSize += chunk.length;
        this.#receivedSize += chunk.length;
        requireValid(this.#receivedSize <= this.#maxSize, `response exceeds ${this.#maxSize} bytes`);
        chunks.push(chunk);
      }
      if (chunks.length > 1) this.buffered = joinChunks(chunks, bufferedSize);
    } finally {
      clearTimeout(timer);
    }
  }

  close(): void {
    this.#removeListener();
    this.#controller.abort();
  }
}

/** The chunks can be too many for an argument list. */
function joinChunks(chunks: Uint8Array[], totalSize: number): Uint8Array {
  const joined = new Uint8Array(totalSize);
  let offset = 0;
  for (const chunk of chunks) {
    joined.set(chunk, offset);
    offset += chunk.length;
  }
  return joined;
}

export async function callUnary(url: string, request: Fields, options: RequestOptions): Promise<Fields> {
  const exchange = new Exchange(url, "application/json", utf8ToBytes(JSON.stringify(request)), options);
  try {
    await exchange.fillBuffer(Infinity, REQUEST_TIMEOUT_MS);
  } finally {
    exchange.close();
  }
  if (exchange.status === 200) return decodeJson(exchange.buffered);
  const message = `HTTP status ${exchange.status}: ${sanitizeText(new TextDecoder().decode(exchange.buffered))}`;
  throw exchange.status === STATUS_UNAVAILABLE ? new LagError(message) : new Error(message);
}

/** Yields the messages of a server stream. It fails if one does not begin within the result of getTimeoutMs. */
export async function* callStream(url: string, request: Fields, getTimeoutMs: () => number, options: RequestOptions): AsyncGenerator<Fields> {
  const body = concatBytes(new Uint8Array(ENVELOPE_SIZE), utf8ToBytes(JSON.stringify(request)));
  new DataView(body.buffer).setUint32(1, body.length - ENVELOPE_SIZE);
  const exchange = new Exchange(url, "application/connect+json", body, options);
  const readPart = async (size: number, timeoutMs: number) => {
    await exchange.fillBuffer(size, timeoutMs);
    if (exchange.status !== 200) throw new Error(`HTTP status ${exchange.status}`);
    if (exchange.buffered.length < size) throw new Error("stream is truncated");
    const part = exchange.buffered.slice(0, size);
    exchange.buffered = exchange.buffered.subarray(size);
    return part;
  };
  try {
    for (;;) {
      const envelope = await readPart(ENVELOPE_SIZE, getTimeoutMs());
      const message = decodeJson(await readPart(new DataView(envelope.buffer).getUint32(1), getTimeoutMs()));
      if (envelope[0] !== FLAG_END_STREAM) yield message;
      else if (message.error) throw new Error(describeFailure(parseFields(message.error)));
      else return;
    }
  } finally {
    exchange.close();
  }
}
