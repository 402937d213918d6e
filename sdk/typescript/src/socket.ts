// The wallet socket of proto/proofrelay/v1/wallet.proto, in JSON. It carries any number of waits, whereas a browser
// allows only six HTTP/1.1 requests per origin.

import { requireValid } from "./codec.ts";
import { toError } from "./errors.ts";
import { onAbort } from "./timers.ts";
import { convertFailure, type Fields, MAX_RESPONSE_SIZE, parseFields, parseJson } from "./transport.ts";

/** Spans the steps of one transfer. Closing then frees the gateway's connection, and lets a Node.js process exit. */
const IDLE_TIMEOUT_MS = 2000;
/** A watch may be silent, but a connection that delivers nothing for this long after a query has lost its path. */
const SILENCE_TIMEOUT_MS = 10_000;
/** Exceeds the number of states that a watch can report. */
const MAX_UNREAD_RESPONSES = 16;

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
  #idleTimer?: ReturnType<typeof setTimeout>;
  #silenceTimer?: ReturnType<typeof setTimeout>;
  #closeReason?: Error;

  constructor(gatewayUrl: string, WebSocket: WebSocketClass) {
    try {
      this.#socket = new WebSocket(`${gatewayUrl.replace(/^http/i, "ws")}/v1/wallet?encoding=json`);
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
      this.#socket.addEventListener(type, () => this.#close(this.#unsent ? new NoSocketError("the socket did not open") : new Error("the socket was closed")));
    }
  }

  get isOpen(): boolean {
    return !this.#unsent && !this.isClosed;
  }

  get isClosed(): boolean {
    return this.#closeReason !== undefined;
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
      if (!("watch" in request) && !this.isClosed) this.#silenceTimer ??= setTimeout(() => this.#close(new Error("the socket is silent")), SILENCE_TIMEOUT_MS);
      for (;;) {
        signal.throwIfAborted();
        const response = pending.responses.shift();
        if (response?.error) throw convertFailure(parseFields(response.error));
        if (response) {
          yield response;
          if (!response.hasMore) return;
        } else if (this.#closeReason) {
          throw this.#closeReason;
        } else {
          await new Promise<void>((resolve) => (pending.wakeReader = resolve));
        }
      }
    } finally {
      removeListener();
      this.#endRequest(requestId, "watch" in request);
    }
  }

  /** A gateway whose only request is abandoned is either no longer needed or unresponsive, which no ping would reveal. */
  #endRequest(requestId: number, isWatch: boolean): void {
    const isAbandoned = this.#requests.delete(requestId);
    clearTimeout(this.#idleTimer);
    if (this.isClosed) return;
    if (this.#requests.size === 0) this.#idleTimer = setTimeout(() => this.#close(new Error("the socket is idle")), isAbandoned ? 0 : IDLE_TIMEOUT_MS);
    else if (isAbandoned && isWatch) this.#sendMessage({ requestId, cancel: {} });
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
      const requestId = Number(response.requestId);
      const pending = this.#requests.get(requestId);
      if (!pending) return;
      requireValid(pending.responses.push(response) <= MAX_UNREAD_RESPONSES, `request ${requestId} has more than ${MAX_UNREAD_RESPONSES} unread responses`);
      if (!response.hasMore) this.#requests.delete(requestId);
      pending.wakeReader?.();
    } catch (error) {
      this.#close(toError(error));
    }
  }

  #close(reason: Error): void {
    if (this.isClosed) return;
    this.#closeReason = reason;
    clearTimeout(this.#idleTimer);
    clearTimeout(this.#silenceTimer);
    this.#socket.close();
    this.#requests.forEach((pending) => pending.wakeReader?.());
  }
}
