// Replacements of fetch, WebSocket and the archives.

import type { TestContext } from "node:test";
import { ArchiveUnavailableError } from "../src/errors.ts";
import { History } from "../src/history.ts";
import type { WebSocketClass } from "../src/socket.ts";
import type { Fields } from "../src/transport.ts";

/** Maps a method's name to the faulty gateway's response. */
export type Faults = Record<string, ((signal: AbortSignal) => Response | Promise<Response>) | undefined>;

/** The faulty gateway is the one that the client contacts first, and so prefers. */
export function injectFaults(faults: Faults) {
  let faultyOrigin: string | undefined;
  const injection = {
    faultCount: 0,
    fetch: async (url: RequestInfo | URL, options?: RequestInit) => {
      const { origin, pathname } = new URL(url as string);
      faultyOrigin ??= origin;
      const respond = origin === faultyOrigin && faults[pathname.replace(/.*\//, "")];
      if (!respond) return fetch(url, options);
      injection.faultCount++;
      return respond(options?.signal as AbortSignal);
    },
  };
  return injection;
}

/** Makes every block one from before protocol version 4 that no archive has, until the test ends. */
export function simulatePrunedArchives({ mock }: TestContext): void {
  mock.method(History.prototype, "isBeforeAccumulator", () => Promise.resolve(true));
  mock.method(History.prototype, "readBlock", () => Promise.reject(new ArchiveUnavailableError([], "no archive serves the block")));
}

/** Returns a response that repeats chunk every intervalMs until signal aborts. */
export function repeatChunk(chunk: Uint8Array, intervalMs: number, signal: AbortSignal): Response {
  const start = (controller: ReadableStreamDefaultController<Uint8Array>) => {
    controller.enqueue(chunk);
    const timer = setInterval(() => controller.enqueue(chunk), intervalMs);
    signal.addEventListener("abort", () => {
      clearInterval(timer);
      controller.error(signal.reason);
    });
  };
  return new Response(new ReadableStream({ start }));
}

/** Returns the faults of a gateway whose stream only repeats update. */
export function streamUpdate(update: object, intervalMs = 200): Faults {
  const message = Buffer.from(JSON.stringify(update));
  const envelope = Buffer.alloc(5);
  envelope.writeUInt32BE(message.length, 1);
  return { WatchTransaction: (signal) => repeatChunk(Uint8Array.from(Buffer.concat([envelope, message])), intervalMs, signal) };
}

/** Returns a WebSocket class that answers each WalletRequest with the result of respond, unless that is undefined. */
export function createFakeSockets(respond: (request: Fields) => Promise<Fields | undefined>) {
  const counts = { opened: 0, closed: 0 };
  class FakeSocket extends EventTarget {
    constructor() {
      super();
      counts.opened++;
      queueMicrotask(() => this.dispatchEvent(new Event("open")));
    }

    send(data: string): void {
      const { requestId, ...request } = JSON.parse(data) as Fields;
      void respond(request).then((response) => response && this.dispatchEvent(new MessageEvent("message", { data: JSON.stringify({ requestId, ...response }) })));
    }

    close(): void {
      counts.closed++;
    }
  }
  return { counts, WebSocket: FakeSocket as unknown as WebSocketClass };
}
