// The wallet socket of proto/proofrelay/v1/wallet.proto, in JSON. It carries any number of waits, whereas a browser
// allows only six HTTP/1.1 requests per origin.

import { requireValid } from "./codec.ts";
import { toError, UnknownFieldError } from "./errors.ts";
import { onAbort, sleep } from "./timers.ts";
import { convertFailure, type Fields, MAX_RESPONSE_SIZE, parseBytes, parseFields, parseJson, parseList } from "./transport.ts";

/** Spans the steps of one transfer. Closing then frees the gateway's connection, and lets a Node.js process exit. */
const IDLE_TIMEOUT_MS = 2000;
/** A watch may be silent, but a connection that delivers nothing for this long after a query or a probe has lost its path. */
const SILENCE_TIMEOUT_MS = 10_000;
/** Exceeds the number of states that a watch can report, with some evidence. */
const MAX_UNREAD_RESPONSES = 32;
const HEADER_SLOT_COUNT = 8;
/** The close code with which a gateway answers a request that it cannot decode. */
const CLOSE_INVALID_PAYLOAD = 1007;

/** The key under which an update has the headers that its proof can name by index. No JSON from a gateway can set it. */
export const HEADER_SLOTS = Symbol("header slots");

export type Update = Fields & { [HEADER_SLOTS]?: readonly unknown[] };

/** The part of the WebSocket API that the client uses. The package `ws` implements it too. */
export type WebSocketClass = new (url: string) => {
  addEventListener(type: "open" | "close" | "error", listener: () => void): void;
  addEventListener(type: "message", listener: (event: { data: unknown }) => void): void;
  send(data: string): void;
  close(): void;
};

/** The socket did not open. The WebSocket API does not reveal why. */
export class NoSocketError extends Error {}

interface PendingRequest {
  responses: Fields[];
  wakeReader?: () => void;
}

/** One connection, which multiplexes requests until it is closed. */
export class WalletSocket {
  readonly #socket: InstanceType<WebSocketClass>;
  readonly #requests = new Map<number, PendingRequest>();
  /** The messages that wait for the socket to open. It is undefined from then on. */
  #unsent?: string[] = [];
  #nextRequestId = 1;
  /** The headers that the gateway has sent, in base64. Unread updates refer to it, so it is replaced and never modified. */
  #headerSlots: readonly unknown[] = [];
  #holdCount = 0;
  readonly #closeController = new AbortController();
  #idleTimer?: ReturnType<typeof setTimeout>;
  #silenceTimer?: ReturnType<typeof setTimeout>;

  constructor(gatewayUrl: string, WebSocket: WebSocketClass) {
    try {
      this.#socket = new WebSocket(`${gatewayUrl.replace(/^http/i, "ws")}/v1/wallet?encoding=json&headers=slots`);
    } catch {
      // The cause can repeat the URL with its credentials.
      throw new NoSocketError("the page may not open the socket");
    }
    this.#socket.addEventListener("open", () => {
      this.#unsent?.forEach((message) => this.#socket.send(message));
      this.#unsent = undefined;
    });
    this.#socket.addEventListener("message", ({ data }) => this.#deliverResponse(data));
    for (const type of ["close", "error"] as const) {
      this.#socket.addEventListener(type, (event?: { code?: number }) => {
        if (event?.code === CLOSE_INVALID_PAYLOAD) this.#close(new UnknownFieldError("the gateway cannot decode a request"));
        else this.#close(this.#unsent ? new NoSocketError("the socket did not open") : new Error("the socket was closed"));
      });
    }
  }

  get isOpen(): boolean {
    return !this.#unsent && !this.isClosed;
  }

  get isClosed(): boolean {
    return this.#closeController.signal.aborted;
  }

  /** Yields the WalletResponses to a WalletRequest. */
  async *streamResponses(request: Fields, signal: AbortSignal): AsyncGenerator<Fields> {
    const requestId = this.#nextRequestId++;
    const pending: PendingRequest = { responses: [] };
    const removeListener = onAbort(signal, () => pending.wakeReader?.());
    clearTimeout(this.#idleTimer);
    this.#requests.set(requestId, pending);
    try {
      signal.throwIfAborted();
      this.#sendMessage({ requestId, ...request });
      const needsAnswer = !("watch" in request) || parseFields(request.watch).explainAfterMs === 0;
      if (needsAnswer && !this.isClosed) this.#silenceTimer ??= setTimeout(() => this.#close(new Error("the socket is silent")), SILENCE_TIMEOUT_MS);
      for (;;) {
        signal.throwIfAborted();
        const response = pending.responses.shift();
        if (response?.error) throw convertFailure(parseFields(response.error));
        if (response) {
          yield response;
          if (!response.hasMore) return;
        } else {
          this.#closeController.signal.throwIfAborted();
          await new Promise<void>((resolve) => (pending.wakeReader = resolve));
        }
      }
    } finally {
      removeListener();
      this.#endRequest(requestId, "watch" in request);
    }
  }

  /** Keeps the socket open for durationMs, also without a request. It throws once the socket closes or signal aborts. */
  async holdOpen(durationMs: number, signal: AbortSignal): Promise<void> {
    const controller = new AbortController();
    const removeListeners = [signal, this.#closeController.signal].map((source) => onAbort(source, (reason) => controller.abort(reason)));
    clearTimeout(this.#idleTimer);
    this.#holdCount++;
    try {
      await sleep(durationMs, controller.signal);
    } finally {
      removeListeners.forEach((removeListener) => removeListener());
      this.#holdCount--;
      this.#closeIfIdle(signal.aborted ? 0 : IDLE_TIMEOUT_MS);
    }
  }

  /** A gateway whose only request is abandoned is either no longer needed or unresponsive, which no ping would reveal. */
  #endRequest(requestId: number, isWatch: boolean): void {
    const isAbandoned = this.#requests.delete(requestId);
    if (isAbandoned && isWatch && !this.isClosed) this.#sendMessage({ requestId, cancel: {} });
    this.#closeIfIdle(isAbandoned ? 0 : IDLE_TIMEOUT_MS);
  }

  #closeIfIdle(delayMs: number): void {
    clearTimeout(this.#idleTimer);
    if (!this.isClosed && this.#requests.size + this.#holdCount === 0) this.#idleTimer = setTimeout(() => this.#close(new Error("the socket is idle")), delayMs);
  }

  /** Stores the new headers of response, and replaces each index in it by its header. The indexes in a proof stay. */
  #expandHeaders(response: Fields): void {
    for (const slot of parseList(response.headers, HEADER_SLOT_COUNT)) {
      const { index = 0, header } = parseFields(slot);
      requireValid(Number.isInteger(index) && Number(index) >= 0 && Number(index) < HEADER_SLOT_COUNT, `a header slot is not below ${HEADER_SLOT_COUNT}`);
      this.#headerSlots = Object.assign([...this.#headerSlots], { [Number(index)]: header });
    }
    const update: Update = parseFields(response.update);
    update[HEADER_SLOTS] = this.#headerSlots;
    for (const holder of [...parseList(parseFields(response.tips).tips, 2), response.balances, update.evidence]) {
      const fields = parseFields(holder);
      for (const name of ["header", "parameters", "nextValidatorsHash"]) {
        const value = fields[name];
        // One byte takes four characters. An index of an empty slot stays, and fails to decode.
        if (typeof value === "string" && value.length === 4) fields[name] = this.#headerSlots[parseBytes(value)[0]] ?? value;
      }
    }
  }

  #sendMessage(message: Fields): void {
    if (this.#unsent) this.#unsent.push(JSON.stringify(message));
    else this.#socket.send(JSON.stringify(message));
  }

  #deliverResponse(data: unknown): void {
    clearTimeout(this.#silenceTimer);
    this.#silenceTimer = undefined;
    try {
      requireValid(typeof data === "string" && data.length <= MAX_RESPONSE_SIZE, `a message is not text, or exceeds ${MAX_RESPONSE_SIZE} bytes`);
      const response = parseJson(data);
      this.#expandHeaders(response);
      const requestId = Number(response.requestId);
      const pending = this.#requests.get(requestId);
      if (!pending) return;
      // Later evidence replaces earlier evidence that a slow reader has not seen.
      if (pending.responses.length > MAX_UNREAD_RESPONSES / 2 && parseFields(pending.responses.at(-1)?.update).evidence) pending.responses.pop();
      requireValid(pending.responses.push(response) <= MAX_UNREAD_RESPONSES, `request ${requestId} has more than ${MAX_UNREAD_RESPONSES} unread responses`);
      if (!response.hasMore) this.#requests.delete(requestId);
      pending.wakeReader?.();
    } catch (error) {
      this.#close(toError(error));
    }
  }

  #close(reason: Error): void {
    if (this.isClosed) return;
    this.#closeController.abort(reason);
    clearTimeout(this.#idleTimer);
    clearTimeout(this.#silenceTimer);
    this.#socket.close();
    this.#requests.forEach((pending) => pending.wakeReader?.());
  }
}
