// The Connect protocol in JSON, and range requests, over fetch. Every response is bounded in size before it is parsed.

import { concatBytes, utf8ToBytes } from "@noble/hashes/utils.js";
import { base64 } from "@scure/base";
import { requireValid } from "./codec.ts";
import { LagError, MissingDataError, OverloadError, sanitizeText, UnknownFieldError, UpstreamFailedError } from "./errors.ts";
import { onAbort, runWithTimeout } from "./timers.ts";

export const REQUEST_TIMEOUT_MS = 5000;
/** Each received byte extends that timeout at this rate, so a large response needs only 512 kbit/s. */
const MIN_BYTES_PER_MS = 64;
/** Fits the largest transfer proof or pair of tips in base64. It also bounds each message of a stream. */
export const MAX_RESPONSE_SIZE = 512 << 10;
/** An envelope is one byte of flags and a 4-byte big-endian size. */
const ENVELOPE_SIZE = 5;
const FLAG_END_STREAM = 2;
const STATUS_OK = 200;
const STATUS_PARTIAL_CONTENT = 206;
/** A bucket that allows no listing answers 403 for a missing object. */
const MISSING_FILE_STATUSES = [403, 404];
const STATUS_UNAVAILABLE = 503;
const STATUS_TOO_MANY_REQUESTS = 429;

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

export function parseJson(text: string): Fields {
  let value: unknown = null;
  try {
    value = JSON.parse(text);
  } catch {
    // The error of JSON.parse would quote the endpoint's bytes.
  }
  requireValid(value, "response is not JSON");
  return parseFields(value);
}

/** Converts the error that ends a Connect stream, or a WalletError. */
export function convertFailure({ code, message }: Fields): Error {
  const text = `${sanitizeText(code)}: ${sanitizeText(message)}`;
  if (code === "resource_exhausted") return new OverloadError(text);
  return code === "unavailable" ? new LagError(text) : convertRefusal(text);
}

function convertRefusal(text: string): Error {
  return /invalid_argument.*unknown field/.test(text) ? new UnknownFieldError(text) : new Error(text);
}

export interface RequestOptions {
  fetch: typeof fetch;
  signal?: AbortSignal;
  maxSize?: number;
}

/** One HTTP request whose response is read in parts. */
class Exchange {
  buffered: Uint8Array = new Uint8Array();
  #response?: Response;
  readonly #controller = new AbortController();
  readonly #body: Promise<ReadableStreamDefaultReader<Uint8Array> | undefined>;
  readonly #removeListener: () => void;
  readonly #maxSize: number;
  #receivedSize = 0;

  constructor(url: string, request: RequestInit, { fetch, signal, maxSize = MAX_RESPONSE_SIZE }: RequestOptions) {
    this.#maxSize = maxSize;
    this.#removeListener = onAbort(signal, (reason) => this.#controller.abort(reason));
    this.#body = fetch(url, { ...request, redirect: "error", credentials: "omit", signal: this.#controller.signal }).then((response) => {
      this.#response = response;
      return response.body?.getReader();
    });
  }

  get receivedSize(): number {
    return this.#receivedSize;
  }

  get status(): number {
    return this.#response?.status ?? 0;
  }

  /** Reads until size bytes are buffered or the response ends. */
  async fillBuffer(size: number): Promise<void> {
    try {
      const body = await this.#body;
      const chunks = [this.buffered];
      let bufferedSize = this.buffered.length;
      while (bufferedSize < size) {
        const chunk = (await body?.read())?.value;
        if (!chunk) break;
        bufferedSize += chunk.length;
        this.#receivedSize += chunk.length;
        requireValid(bufferedSize <= this.#maxSize, `response exceeds ${this.#maxSize} bytes`);
        chunks.push(chunk);
      }
      if (chunks.length > 1) this.buffered = joinChunks(chunks, bufferedSize);
    } catch (cause) {
      // fetch reports a network failure as a TypeError.
      throw cause instanceof TypeError ? new OverloadError(cause.message, { cause }) : cause;
    }
    if (this.status !== STATUS_OK && this.status !== STATUS_PARTIAL_CONTENT) throw this.#describeStatus();
  }

  #describeStatus(): Error {
    const { status } = this;
    const message = `HTTP status ${status}: ${sanitizeText(new TextDecoder().decode(this.buffered))}`;
    const retryAfter = this.#response?.headers.get("Retry-After");
    if (typeof retryAfter === "string") {
      const retryDelayMs = /^\d+$/.test(retryAfter) ? 1000 * Number(retryAfter) : Date.parse(retryAfter) - Date.now() || 0;
      return Object.assign(new OverloadError(message), { retryDelayMs });
    }
    if (status === STATUS_TOO_MANY_REQUESTS) return new OverloadError(message);
    if (this.#response?.headers.has("Proofrelay-Upstream-Failed")) return new UpstreamFailedError(`${message}; an upstream endpoint has failed`);
    return status === STATUS_UNAVAILABLE ? new LagError(message) : convertRefusal(message);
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

function buildPost(contentType: string, body: Uint8Array): RequestInit {
  return { method: "POST", headers: { "Content-Type": contentType }, body: Uint8Array.from(body) };
}

/** Returns the result of readResponse, which must keep up MIN_BYTES_PER_MS. */
function runExchange<Value>(url: string, request: RequestInit, options: RequestOptions, readResponse: (exchange: Exchange) => Promise<Value>): Promise<Value> {
  let exchange: Exchange | undefined;
  const runTask = async (signal: AbortSignal) => {
    exchange = new Exchange(url, request, { ...options, signal });
    try {
      return await readResponse(exchange);
    } finally {
      exchange.close();
    }
  };
  return runWithTimeout(REQUEST_TIMEOUT_MS, options.signal, runTask, () => Math.floor((exchange?.receivedSize ?? 0) / MIN_BYTES_PER_MS));
}

export function callUnary(url: string, request: Fields, options: RequestOptions): Promise<Fields> {
  return runExchange(url, buildPost("application/json", utf8ToBytes(JSON.stringify(request))), options, async (exchange) => {
    await exchange.fillBuffer(Infinity);
    return parseJson(new TextDecoder().decode(exchange.buffered));
  });
}

/** Returns size bytes from offset of the file at url, or fewer if it ends before. */
export function readRange(url: string, offset: number, size: number, options: Omit<RequestOptions, "maxSize">): Promise<Uint8Array> {
  const request: RequestInit = { headers: { Range: `bytes=${offset}-${offset + size - 1}` }, cache: "no-store" };
  return runExchange(url, request, { ...options, maxSize: Infinity }, async (exchange) => {
    // Reading to the end of a correct response keeps its connection reusable.
    await exchange.fillBuffer(size + 1).catch((error: unknown) => {
      throw MISSING_FILE_STATUSES.includes(exchange.status) ? new MissingDataError(`HTTP status ${exchange.status}`) : error;
    });
    requireValid(exchange.status === STATUS_PARTIAL_CONTENT || offset === 0, "the server ignores the Range header, which an archive needs");
    return exchange.buffered.subarray(0, size);
  });
}

/** Returns the first size bytes of stream, or all of a shorter one. */
export async function readPrefix(stream: ReadableStream<Uint8Array>, size: number): Promise<Uint8Array> {
  const reader = stream.getReader();
  const chunks: Uint8Array[] = [];
  let totalSize = 0;
  for (let chunk; totalSize < size && (chunk = (await reader.read()).value); totalSize += chunk.length) chunks.push(chunk);
  reader.cancel().catch(() => undefined);
  return joinChunks(chunks, totalSize).subarray(0, size);
}

/** Yields the messages of a server stream. */
export async function* callStream(url: string, request: Fields, options: RequestOptions): AsyncGenerator<Fields> {
  const body = concatBytes(new Uint8Array(ENVELOPE_SIZE), utf8ToBytes(JSON.stringify(request)));
  new DataView(body.buffer).setUint32(1, body.length - ENVELOPE_SIZE);
  const exchange = new Exchange(url, buildPost("application/connect+json", body), options);
  const readPart = async (size: number) => {
    await exchange.fillBuffer(size);
    if (exchange.buffered.length < size) throw new Error("stream is truncated");
    const part = exchange.buffered.slice(0, size);
    exchange.buffered = exchange.buffered.subarray(size);
    return part;
  };
  try {
    for (;;) {
      const envelope = await readPart(ENVELOPE_SIZE);
      const message = parseJson(new TextDecoder().decode(await readPart(new DataView(envelope.buffer).getUint32(1))));
      if (envelope[0] !== FLAG_END_STREAM) yield message;
      else if (message.error) throw convertFailure(parseFields(message.error));
      else return;
    }
  } finally {
    exchange.close();
  }
}
