// Slowness must not create work. These are the backoff and the retry budget of the Go package internal/endpoints.

import { hasCause, LagError, OverloadError } from "./errors.ts";
import { sleep } from "./timers.ts";

export const MIN_BACKOFF_MS = 250;
/** Suits endpoints that are down or behind. A retry costs them little, and the caller notices their recovery soon. */
export const MAX_OUTAGE_BACKOFF_MS = 1000;
/** Suits endpoints that are slow or refuse work, which every retry prolongs. */
export const MAX_OVERLOAD_BACKOFF_MS = 32_000;
const BACKOFF_EXPIRY_MS = 4 * MAX_OVERLOAD_BACKOFF_MS;
/** How long a query is repeated. */
const RETRY_TIMEOUT_MS = 5000;
const OVERLOAD_RETRY_TIMEOUT_MS = 2000;
const ANSWERS_PER_HEDGE = 5;
const MAX_SAVED_HEDGES = 32;

/** Returns between 0.5 and 1.5 times meanDelayMs. */
export function applyJitter(meanDelayMs: number): number {
  return Math.floor((0.5 + Math.random()) * meanDelayMs);
}

/** Each delay is as long as the failures have lasted, ±50%. So delays double, and concurrent callers count once. */
export class Backoff {
  #firstFailureTime = 0;
  #retryTime = -Infinity;

  /** Returns the delay before the next attempt, whose mean is at most maxDelayMs. */
  recordFailure(maxDelayMs: number): number {
    const now = Date.now();
    // The clock can also be set back.
    if (!this.isFailing || now < this.#firstFailureTime) this.#firstFailureTime = now;
    const delayMs = applyJitter(Math.min(MIN_BACKOFF_MS + now - this.#firstFailureTime, maxDelayMs));
    this.#retryTime = now + delayMs;
    return delayMs;
  }

  recordSuccess(): void {
    this.#retryTime = -Infinity;
  }

  /** Whether there was a recent failure and no success since. */
  get isFailing(): boolean {
    return Date.now() - this.#retryTime <= BACKOFF_EXPIRY_MS;
  }

  get isDelaying(): boolean {
    return Date.now() >= this.#firstFailureTime && Date.now() < this.#retryTime;
  }
}

/**
 * Limits the attempts that start only because another one is late. Each such hedge is paid for by earlier answers.
 * One that is answered is refunded, since it shows that one endpoint is slow and not all of them.
 */
export class RetryBudget {
  #balance: number;

  /** The first request can pass a silent third of endpointCount endpoints. */
  constructor(endpointCount: number) {
    this.#balance = (Math.floor(endpointCount / 3) + 1) * ANSWERS_PER_HEDGE;
  }

  takeHedge(): boolean {
    if (this.#balance < ANSWERS_PER_HEDGE) return false;
    this.#balance -= ANSWERS_PER_HEDGE;
    return true;
  }

  recordAnswer(isHedge: boolean): void {
    this.#balance = Math.min(this.#balance + (isHedge ? ANSWERS_PER_HEDGE : 1), MAX_SAVED_HEDGES * ANSWERS_PER_HEDGE);
  }
}

/**
 * Repeats query while endpoints lag, unless a retry would add to an overload. The time counts from the first attempt,
 * so a query that has used it up in a nested call is not repeated.
 */
export async function retryQuery<Result>(query: () => Promise<Result>, signal?: AbortSignal, isAccepted = () => false): Promise<Result> {
  const startTime = Date.now();
  for (const backoff = new Backoff(); ; ) {
    try {
      return await query();
    } catch (error) {
      const isOverloaded = hasCause(error, OverloadError);
      const remainingMs = startTime + (isOverloaded ? OVERLOAD_RETRY_TIMEOUT_MS : RETRY_TIMEOUT_MS) - Date.now();
      if (remainingMs <= 0 || !(isOverloaded ? isAccepted() : hasCause(error, LagError))) throw error;
      await sleep(Math.min(backoff.recordFailure(MAX_OUTAGE_BACKOFF_MS), remainingMs), signal);
    }
  }
}

export interface RetryOptions {
  signal?: AbortSignal;
  /** The caller can do without the result, so a failure is not retried. */
  hasFallback?: boolean;
}
