// When the states of a wait are due. These are deadline.go and evidence.go of the Go package internal/waitrule, which
// gives the reasons for each value. All times are in Unix milliseconds.

import { getNextSlotTime, getSlot, type Schedule } from "./network.ts";

/** How long the result of a block may take after its slot, and an endpoint's answer after a request. */
export const OVERDUE_DELAY_MS = 750;
/** How long before a wallet's deadline a gateway sends its evidence. */
export const EVIDENCE_LEAD_TIME_MS = 300;
/** How long before a slot a submission reliably reaches that slot's block. */
export const SUBMISSION_LEAD_TIME_MS = 500;
/** Stands for a time that is unknown or not set. It precedes every other time. */
export const NO_TIME = -Infinity;

const MIN_RECEIPT_TIMEOUT_MS = 350;
const MAX_RECEIPT_TIMEOUT_MS = 2000;
const MAX_DEFERRED_RECEIPT_TIMEOUT_MS = 4000;
/** Spreads the deadlines of one block's wallets over a quarter of the time in which they arrived. */
const SLACK_DIVISOR = 4;
/** Gives the gateways an eighth of an outage's duration to push the results that it has held back. */
const OUTAGE_DIVISOR = 8;

/** What a transaction waits for, in the order in which a transfer passes the stages. */
const STAGES = ["inclusion", "credit", "settlement", "done"] as const;
export type Stage = (typeof STAGES)[number];

export function isLaterStage(stage: Stage, other: Stage): boolean {
  return STAGES.indexOf(stage) > STAGES.indexOf(other);
}

/** The constant inputs of a wait. */
export interface WaitConfig {
  /** The ledger that executes the transaction. */
  source: Schedule;
  destination: Schedule;
  /** For about how long a block can include the transaction, or 0 if the wait does not submit it. */
  validityMs: number;
  /** The first watch submits the transaction with a challenge. */
  expectsReceipt: boolean;
  /** The first watch, once it has sent a receipt, reports the inclusion only with the credit. */
  defersSaved: boolean;
  /** The number of other endpoints that are asked about an overdue state without a backoff. */
  roundLength: number;
}

/** When the result of one block is overdue. */
export interface Deadline {
  dueTime: number;
  /** When this wallet has waited as long as the oldest one of its block at its dueTime. */
  slackEndTime: number;
}

/** Is at most one block interval after time, even if a wrong clock puts that before the genesis. */
export function findNextSlot(schedule: Schedule, time: number): number {
  return time < schedule.genesisTimeMs ? time + schedule.blockIntervalMs : getNextSlotTime(schedule, time);
}

/** Returns the deadline of the first block after blockAfter that can end stage, for a wait that began at startTime. */
export function computeDeadline({ source, destination }: WaitConfig, stage: Stage, startTime: number, blockAfter: number): Deadline {
  let slotTime = findNextSlot(source, blockAfter);
  // By how much this wallet is younger than the oldest one of that slot.
  let slackMs = 0;
  if (stage === "inclusion") {
    slotTime = findNextSlot(source, blockAfter + SUBMISSION_LEAD_TIME_MS);
    slackMs = startTime + source.blockIntervalMs - destination.blockIntervalMs - slotTime;
  } else if (stage === "credit") {
    slotTime = findNextSlot(destination, blockAfter);
    slackMs = startTime + source.blockIntervalMs + destination.blockIntervalMs - slotTime;
  }
  return { dueTime: slotTime + OVERDUE_DELAY_MS + Math.max(slackMs, 0) / SLACK_DIVISOR, slackEndTime: slotTime + OVERDUE_DELAY_MS + slackMs };
}

/** Returns the deadline of the credit of a transfer that is submitted at startTime. */
export function computeDeferredDeadline(config: WaitConfig, startTime: number): Deadline {
  return computeDeadline(config, "credit", startTime, findNextSlot(config.source, startTime + SUBMISSION_LEAD_TIME_MS));
}

/** Returns when a second submission must start to reach the same block as the first, which may have been dropped. */
export function computeCopyTime({ source, destination, expectsReceipt, defersSaved }: WaitConfig, startTime: number): number {
  if (!expectsReceipt) return startTime + Math.min(SUBMISSION_LEAD_TIME_MS, findNextSlot(source, startTime) - startTime - SUBMISSION_LEAD_TIME_MS);
  let slotTime = findNextSlot(source, startTime + MIN_RECEIPT_TIMEOUT_MS);
  if (defersSaved && startTime >= source.genesisTimeMs) {
    // Any slot before that of the credit is early enough.
    slotTime = Math.max(slotTime, source.genesisTimeMs + getSlot(source, findNextSlot(destination, slotTime) - 1) * source.blockIntervalMs);
  }
  // Two thirds of the time until the slot are left for the probe and its handshakes.
  return startTime + Math.min(Math.max((slotTime - startTime) / 3, MIN_RECEIPT_TIMEOUT_MS), defersSaved ? MAX_DEFERRED_RECEIPT_TIMEOUT_MS : MAX_RECEIPT_TIMEOUT_MS);
}

/**
 * Returns until when a ledger's latest block, which has blockTime, explains a wait. signedTime is when a quorum of
 * operators had no later block, or NO_TIME. The explanation of a stall lasts as long as the stall has.
 */
export function computeEvidenceExpiry(schedule: Schedule, blockTime: number, signedTime: number): number {
  const slotTime = findNextSlot(schedule, blockTime);
  return OVERDUE_DELAY_MS + (signedTime > slotTime ? signedTime + Math.min(signedTime - slotTime, schedule.blockIntervalMs) : slotTime);
}

/**
 * Returns for how long after the expiry of its evidence a wallet starts no probe. Wallets that share evidence must not all
 * start theirs at once, and the end of an outage releases all wallets that arrived during it.
 */
export function computeTolerance({ source, destination }: WaitConfig, jitter: number, outageMs: number): number {
  const releaseMs = Math.min(outageMs / OUTAGE_DIVISOR, Math.max(source.blockIntervalMs, destination.blockIntervalMs) / 2);
  return Math.max(jitter * OVERDUE_DELAY_MS, (0.5 + jitter) * releaseMs);
}
