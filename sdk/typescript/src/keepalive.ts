// An online client keeps one socket open, so that a payment needs no handshake. A gateway's pings keep an idle socket and
// its route alive, but the WebSocket API does not reveal them. So the client sends a small request of its own at intervals,
// and moves to another gateway if that fails or the socket closes.

import { applyJitter, Backoff, MAX_OVERLOAD_BACKOFF_MS } from "./backoff.ts";
import type { EndpointPool } from "./endpoints.ts";
import { sleep } from "./timers.ts";

const KEEPALIVE_INTERVAL_MS = 60_000;

/** Keeps a socket to the preferred gateway of pool open, through any outage, until signal aborts. */
export async function keepSocketOpen(pool: EndpointPool, signal: AbortSignal): Promise<void> {
  const backoff = new Backoff();
  while (!signal.aborted) {
    const [gateway] = pool.listGateways();
    try {
      await gateway.holdSocket(applyJitter(KEEPALIVE_INTERVAL_MS), signal);
      backoff.recordSuccess();
    } catch (error) {
      if (error === signal.reason) return;
      gateway.demote();
      // All clients of a stopped gateway reconnect, so even the first attempt has a random delay.
      await sleep(backoff.recordFailure(MAX_OVERLOAD_BACKOFF_MS), signal).catch(() => undefined);
    }
  }
}
