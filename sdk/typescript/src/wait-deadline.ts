// When a wait starts its next watch. client/internal/wait/deadline.go is the same in Go, and gives the reasons.

import { applyJitter, Backoff, MAX_OUTAGE_BACKOFF_MS, MAX_OVERLOAD_BACKOFF_MS } from "./backoff.ts";
import { getNextSlotTime, type Schedule } from "./network.ts";

/** How long the result of a block may take after its slot, and an endpoint's answer after a request. */
export const OVERDUE_DELAY_MS = 1000;
/** How long before a slot a submission reliably reaches that slot's block. */
const SUBMISSION_LEAD_TIME_MS = 500;
/** Applies once a proof lacks only its confirmation. */
const MAX_CONFIRMATION_BACKOFF_MS = 4000;

/** What a transaction waits for. */
export type Stage = "inclusion" | "credit" | "settlement" | "done";

export interface Timing {
  source: Schedule;
  destination: Schedule;
  /** For how long a transaction that every endpoint refuses is sent before each slot. */
  resendDurationMs: number;
}

export function computeCopyDelay({ source }: Timing): number {
  return Math.max(0, Math.min(SUBMISSION_LEAD_TIME_MS, getNextSlotTime(source, Date.now()) - Date.now() - SUBMISSION_LEAD_TIME_MS));
}

export function computePingDelay({ source, destination }: Timing): number {
  const slower = destination.blockIntervalMs > source.blockIntervalMs ? destination : source;
  return getNextSlotTime(slower, Date.now()) - Date.now() + applyJitter(OVERDUE_DELAY_MS);
}

export class Deadline {
  stage: Stage = "inclusion";
  readonly #timing: Timing;
  readonly #startTime = Date.now();
  #overdueTime: number;
  /** When this wallet has waited as long as the oldest one of its block at its overdueTime. */
  #slackEndTime = 0;
  /** Replaces overdueTime from a failure or a replacement until the next answer. */
  #retryTime?: number;

  // These start over with each stage.
  readonly #backoff = new Backoff();
  #extensionMs = 0;
  #wasOverdue = false;
  #hasFailed = false;
  hasProof = false;

  constructor(timing: Timing) {
    this.#timing = timing;
    this.#overdueTime = this.#awaitBlockAfter(this.#startTime);
  }

  get delayMs(): number {
    return Math.max(0, (this.#retryTime ?? this.#overdueTime) - Date.now());
  }

  /** isWatched means that a running watch proved the stage. */
  recordStage(stage: Stage, includedTime: number, isWatched: boolean): void {
    this.stage = stage;
    this.#backoff.recordSuccess();
    this.#extensionMs = 0;
    this.#wasOverdue = false;
    this.#hasFailed = false;
    this.hasProof = false;
    if (isWatched) this.#retryTime = undefined;
    this.#setOverdueTime(this.#awaitBlockAfter(stage === "credit" ? Math.min(includedTime, Date.now()) : Date.now()));
  }

  /** isWatched means that an overdue watch is still running. */
  recordReplacement(isWatched: boolean): void {
    if (this.#retryTime === undefined && !this.#wasOverdue) {
      this.#backoff.recordSuccess();
      this.#wasOverdue = true;
    }
    this.#extensionMs = this.#backoff.recordFailure(MAX_OVERLOAD_BACKOFF_MS);
    this.#retryTime = Date.now() + OVERDUE_DELAY_MS + this.#extensionMs;
    if (isWatched) this.#retryTime = Math.max(this.#retryTime, this.#slackEndTime);
  }

  /** Reports whether the next replacement is postponed because relaying has stopped. */
  recordAnswer(): boolean {
    const isOverdue = Date.now() >= this.#overdueTime;
    this.#retryTime = undefined;
    const extensionMs = this.stage === "inclusion" ? this.#extensionMs : applyJitter(MAX_OVERLOAD_BACKOFF_MS);
    this.#setOverdueTime(isOverdue ? this.#awaitBlockAfter(Date.now()) + extensionMs : this.#overdueTime);
    return isOverdue && this.stage !== "inclusion";
  }

  recordSilence(): void {
    this.#overdueTime = Date.now();
  }

  /** isWatched means that an overdue watch is still running. */
  recordFailure(isOverloaded: boolean, isWatched: boolean): void {
    if (isOverloaded && isWatched) return;
    const { source, resendDurationMs } = this.#timing;
    let maxDelayMs = isOverloaded || isWatched ? MAX_OVERLOAD_BACKOFF_MS : MAX_OUTAGE_BACKOFF_MS;
    if (this.stage === "inclusion" && !isWatched && Date.now() - this.#startTime < resendDurationMs) {
      maxDelayMs = Math.min(maxDelayMs, (source.blockIntervalMs * 2) / 3);
    }
    if (this.hasProof) maxDelayMs = Math.min(maxDelayMs, MAX_CONFIRMATION_BACKOFF_MS);
    this.#retryTime = Date.now() + (this.#hasFailed ? this.#backoff.recordFailure(maxDelayMs) : 0);
    this.#hasFailed = true;
  }

  #setOverdueTime(overdueTime: number): void {
    this.#overdueTime = Math.max(overdueTime, Date.now() + OVERDUE_DELAY_MS);
  }

  /** Expects the result of the first block after start, and returns when that is overdue. */
  #awaitBlockAfter(start: number): number {
    const { source, destination } = this.#timing;
    let slotTime = getNextSlotTime(source, start);
    let slackMs = 0;
    if (this.stage === "inclusion") {
      slotTime = getNextSlotTime(source, start + SUBMISSION_LEAD_TIME_MS);
      slackMs = this.#startTime + source.blockIntervalMs - destination.blockIntervalMs - slotTime;
    } else if (this.stage === "credit") {
      slotTime = getNextSlotTime(destination, start);
      slackMs = this.#startTime + source.blockIntervalMs + destination.blockIntervalMs - slotTime;
    }
    this.#slackEndTime = slotTime + OVERDUE_DELAY_MS + slackMs;
    return slotTime + OVERDUE_DELAY_MS + Math.max(slackMs, 0) / 4;
  }
}
