// Delays that grow during an outage, so that many wallets do not keep the gateways overloaded.

import { isLagging, UnavailableError } from "./errors.ts";
import { sleep } from "./timers.ts";

export const RETRY_INTERVAL_MS = 250;
const MAX_DOUBLING_COUNT = 5;
/** How long a query is repeated while it fails because endpoints are behind. */
const LAG_TIMEOUT_MS = 5000;
/** A query that takes this long to fail indicates an outage. */
const SLOW_FAILURE_MS = 1000;
const MAX_QUERY_DELAY_MS = 32_000;
const PROBE_INTERVAL_MS = 2000;

/** Doubles delayMs, up to 32 times its value, for each expiry after the first, which suggests only a faulty endpoint. */
export function applyBackoff(delayMs: number, expiryCount: number): number {
  return delayMs * 2 ** Math.min(Math.max(expiryCount - 1, 0), MAX_DOUBLING_COUNT);
}

/** Returns between 0.5 and 1.5 times delayMs. */
export function applyJitter(delayMs: number): number {
  return delayMs * (0.5 + Math.random());
}

/** The time counts from the start of the first attempt, so nested calls do not multiply it. */
export async function retryOnLag<Result>(query: () => Promise<Result>, signal?: AbortSignal): Promise<Result> {
  const deadline = Date.now() + LAG_TIMEOUT_MS;
  for (let failureCount = 1; ; failureCount++) {
    try {
      return await query();
    } catch (error) {
      if (!isLagging(error) || Date.now() >= deadline) throw error;
    }
    await sleep(Math.min(applyJitter(applyBackoff(RETRY_INTERVAL_MS, failureCount)), deadline - Date.now()), signal);
  }
}

/**
 * Spaces one ledger's queries while they fail, by half of the time that the failures have taken. A failed query has
 * asked every gateway. A probe is one request, and ends the delay when the outage ends.
 */
export class QueryBackoff {
  readonly #probe: () => Promise<boolean>;
  #outage?: { durationMs: number; retryTime: number; probeTime: number; error: UnavailableError };

  constructor(probe: () => Promise<boolean>) {
    this.#probe = probe;
  }

  /** With hasFallback, it throws the latest failure instead of waiting. */
  async runQuery<Result>(query: () => Promise<Result>, { signal, hasFallback }: RetryOptions): Promise<Result> {
    for (let outage = this.#outage; outage && Date.now() < outage.retryTime; outage = this.#outage) {
      if (Date.now() >= outage.probeTime) {
        outage.probeTime = Infinity;
        if (await this.#probe()) outage.retryTime = 0;
        outage.probeTime = Date.now() + applyJitter(PROBE_INTERVAL_MS);
      } else if (hasFallback) {
        throw outage.error;
      } else {
        await sleep(RETRY_INTERVAL_MS, signal);
      }
    }
    const startTime = Date.now();
    try {
      const result = await query();
      this.#outage = undefined;
      return result;
    } catch (error) {
      if (error instanceof UnavailableError) this.#recordFailure(error, startTime);
      throw error;
    }
  }

  /** Concurrent queries count once. */
  #recordFailure(error: UnavailableError, startTime: number): void {
    const now = Date.now();
    // fetch reports a network failure as a TypeError.
    const isUnreachable = error.errors.some(({ cause }: Error) => cause instanceof TypeError);
    const isOutage = now - startTime >= SLOW_FAILURE_MS || isUnreachable || isLagging(error);
    if (!isOutage || startTime < (this.#outage?.retryTime ?? 0)) return;
    const durationMs = (this.#outage?.durationMs ?? 0) + Math.max(now - startTime, SLOW_FAILURE_MS);
    const delayMs = Math.min(durationMs / 2, MAX_QUERY_DELAY_MS);
    this.#outage = { durationMs: durationMs + delayMs, retryTime: now + applyJitter(delayMs), probeTime: now + applyJitter(PROBE_INTERVAL_MS), error };
  }
}

export interface RetryOptions {
  signal?: AbortSignal;
  /** The caller can do without the result, so a failure is neither delayed nor retried. */
  hasFallback?: boolean;
}
