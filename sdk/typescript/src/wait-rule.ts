// Decides when a waiting wallet asks another endpoint. It reads no network and no clock. The Go package internal/waitrule
// is the same state machine, and its testdata/cases.json holds the cases that both must pass.
//
// A wallet keeps one watch, the primary, which submits the transaction and reports each proven state. The block schedule
// says when the next state is due. Only evidence moves that deadline: the operators' receipt for the submission, or a
// signed header that explains the wait. A wallet whose deadline passes keeps its primary, and starts a probe at each other
// operator in turn. The first watch that has a new state or evidence becomes the primary. After one round of answers
// without either, the wallet backs off. In the second half of that round and later, a probe also replaces a primary that has
// an older header.
//
// A wait has at most two watches. Nothing here decides a result: only proofs and quorums do.

import { MAX_OUTAGE_BACKOFF_MS, MAX_OVERLOAD_BACKOFF_MS, MIN_BACKOFF_MS } from "./backoff.ts";
import {
  computeCopyTime, computeDeadline, computeDeferredDeadline, computeEvidenceExpiry, computeTolerance, type Deadline, EVIDENCE_LEAD_TIME_MS,
  findNextSlot, isLaterStage, NO_TIME, OVERDUE_DELAY_MS, type Stage, SUBMISSION_LEAD_TIME_MS, type WaitConfig,
} from "./wait-schedule.ts";

/** Follows the second refusal of a transaction. */
const MIN_REFUSAL_BACKOFF_MS = 1000;
/** Applies once a proof lacks only its confirmation. */
const MAX_CONFIRMATION_BACKOFF_MS = 4000;
/** How many probes answer without progress, from the last of the first round on, before a quorum is asked for the reason. */
const ANSWERS_PER_QUERY = 6;
/** How many watches end with `unproven` before a quorum is asked. One may be a lie. */
const CLAIMS_PER_QUERY = 2;

/** The task that an event comes from. A wait runs at most one of each role. The timer has the role `query`. */
export type Role = "query" | "primary" | "probe";

/**
 * How a watch has ended. With `overload` the endpoint refuses work, with `unproven` it claims a state without a proof,
 * and with `unconfirmed` it has a proof, but no quorum could be asked for the validator set.
 */
export type FailureKind = "failure" | "overload" | "unproven" | "unconfirmed";

export type Occurrence =
  /** `receipt`: a quorum of operators has signed for the submission. `silence`: the primary has missed a ping. */
  | { kind: "timer" | "receipt" | "silence" | FailureKind }
  /** An endpoint has responded without a new state. With isPastLastHeight, it claims a height at which the transaction has expired or timed out. */
  | { kind: "answer"; isValidator?: boolean; isPastLastHeight?: boolean }
  /** A later stage is proven. blockTime is that of the block that has started it, or NO_TIME. */
  | { kind: "progress"; stage: Stage; blockTime: number }
  /** A signed header of the ledger that decides the next state. With provesAbsence, no block up to it has that state. */
  | { kind: "evidence"; blockTime: number; signedTime: number; provesAbsence: boolean };

/** jitter is a random number in [0, 1). */
export type WaitEvent = Occurrence & { role: Role; time: number; jitter: number };

/** The caller performs the actions in the order of the fields. */
export interface Actions {
  /** Ends the primary watch, and makes the probe the primary. */
  promoteProbe?: boolean;
  cancelProbe?: boolean;
  /** Ends any probe, and starts one at the next endpoint. */
  startProbe?: boolean;
  /** Submits the transaction to another operator, without a watch. */
  sendCopy?: boolean;
  /** Tests the connection of the primary watch. */
  sendPing?: boolean;
  /** Asks a quorum for the status, unless a query is running. */
  startQuery?: boolean;
  /** No watch is left for a transaction that is not included. */
  reportOutage?: boolean;
}

/** The requests since the wait last made progress or was explained. */
class Attempts {
  /** When the deadline first passed. */
  overdueTime = NO_TIME;
  /** When the latest round of probes began. */
  roundTime = NO_TIME;
  /** Starts the current backoff. Each delay is as long as the consecutive failures have lasted. */
  failureTime = NO_TIME;
  answerCount = 0;
  claimCount = 0;
  hasFailed = false;
  hasProof = false;
  /** Whether the latest probe has answered, and no watch has failed since. */
  hasProbeAnswered = false;
  /** Whether the primary has responded since the last round. */
  hasPrimaryAnswered = false;
}

/** Returns between 0.5 and 1.5 times meanDelayMs. */
function applyJitter({ jitter }: WaitEvent, meanDelayMs: number): number {
  return (0.5 + jitter) * meanDelayMs;
}

/** The state of one wallet's wait for one transaction. */
export class WaitRule {
  readonly #config: WaitConfig;
  readonly #startTime: number;
  #stage: Stage = "inclusion";
  /** The longest delay of a ledger or of the relayers that evidence has shown. */
  #outageMs = 0;
  #deadline: Deadline = { dueTime: NO_TIME, slackEndTime: NO_TIME };
  /** A block time up to which no block has the next state. */
  #checkedTime = NO_TIME;
  /** The most by which a signed time has been ahead of the wallet's clock. It keeps old evidence from passing as new. */
  #clockLag = 0;
  #hasPrimary = true;
  #hasReceipt = false;
  #probe: "absent" | "started" | "answered" = "absent";
  /** When a second operator gets the transaction. */
  #copyTime = NO_TIME;
  /** Limits a wait to one further copyTime, so that slow refusals cannot bypass the backoff. */
  #hasRenewedReceiptTimeout = false;
  #pingTime = NO_TIME;
  /** Replaces the deadline while a probe has not answered or after a failure. */
  #retryTime = NO_TIME;
  /** The block time of each watch's latest evidence in the current stage. */
  #headerTimes = { primary: NO_TIME, probe: NO_TIME };
  #attempts = new Attempts();

  /** The primary watch starts at startTime, before the inclusion. */
  constructor(config: WaitConfig, startTime: number) {
    this.#config = config;
    this.#startTime = startTime;
    this.#startStage(startTime, "inclusion", NO_TIME);
    this.#copyTime = computeCopyTime(config, startTime);
    if (config.defersSaved) this.#deadline = computeDeadline(config, "inclusion", startTime, Math.max(startTime, this.#copyTime - SUBMISSION_LEAD_TIME_MS));
  }

  get stage(): Stage {
    return this.#stage;
  }

  /** When the first watch must explain the wait, counted from its start. */
  get explainDelayMs(): number {
    const { dueTime } = this.#config.defersSaved ? computeDeferredDeadline(this.#config, this.#startTime) : this.#deadline;
    return dueTime - this.#startTime - EVIDENCE_LEAD_TIME_MS;
  }

  /** When the caller must pass the event `timer`. */
  get wakeTime(): number {
    return Math.min(...[this.#probeTime, this.#copyTime, this.#pingTime].filter((time) => time !== NO_TIME));
  }

  get #probeTime(): number {
    return this.#retryTime === NO_TIME ? this.#deadline.dueTime : this.#retryTime;
  }

  /** Advances the wait. The caller must pass no event of a watch that has ended. */
  handleEvent(event: WaitEvent): Actions {
    const actions: Actions = {};
    if (event.kind === "timer") this.#handleTimer(event, actions);
    else if (event.kind === "answer") this.#handleAnswer(event, actions);
    else if (event.kind === "receipt") this.#handleReceipt(event, actions);
    else if (event.kind === "progress") this.#handleProgress(event, actions);
    else if (event.kind === "evidence") this.#handleEvidence(event, actions);
    else if (event.kind === "silence") this.#handleSilence(event);
    else this.#handleFailure(event, actions);
    return actions;
  }

  #startStage(time: number, stage: Stage, blockTime: number): void {
    this.#stage = stage;
    this.#headerTimes = { primary: NO_TIME, probe: NO_TIME };
    this.#attempts = new Attempts();
    this.#copyTime = NO_TIME;
    this.#pingTime = NO_TIME;
    // Counting from the block, an endpoint cannot postpone a deadline by reporting that block late.
    this.#checkedTime = blockTime === NO_TIME ? time : blockTime;
    this.#recordSignedTime(time, blockTime);
    this.#deadline = computeDeadline(this.#config, stage, this.#startTime, Math.min(this.#checkedTime, time));
    this.#allowResponseTime(time);
  }

  /** Takes a time that validators or a quorum of operators have signed, which is therefore in the past. */
  #recordSignedTime(time: number, signedTime: number): void {
    this.#clockLag = Math.max(this.#clockLag, signedTime - time);
  }

  /** Lets a watch report a state that its endpoint already has. */
  #allowResponseTime(time: number): void {
    this.#deadline.dueTime = Math.max(this.#deadline.dueTime, time + OVERDUE_DELAY_MS);
  }

  /** Makes the watch of role the primary, and ends the other. */
  #keepOnlyWatch(role: Role, actions: Actions): void {
    actions.promoteProbe = role === "probe";
    actions.cancelProbe = role === "primary" && this.#probe !== "absent";
    if (role === "probe") {
      this.#headerTimes.primary = this.#headerTimes.probe;
      this.#attempts.hasPrimaryAnswered = true;
    }
    this.#hasPrimary = true;
    this.#probe = "absent";
    this.#retryTime = NO_TIME;
  }

  #handleProgress({ role, time, stage, blockTime }: WaitEvent & { kind: "progress" }, actions: Actions): void {
    if (!isLaterStage(stage, this.#stage)) return;
    // A backoff of the previous stage must not outlast it.
    if (role !== "query") this.#keepOnlyWatch(role, actions);
    else this.#retryTime = this.#hasPrimary ? NO_TIME : Math.min(this.#retryTime, time + OVERDUE_DELAY_MS);
    this.#startStage(time, stage, blockTime);
  }

  #handleReceipt({ role, time }: WaitEvent, actions: Actions): void {
    if (this.#hasReceipt || this.#stage !== "inclusion") return;
    this.#hasReceipt = true;
    this.#attempts.failureTime = NO_TIME;
    this.#attempts.hasFailed = false;
    this.#copyTime = NO_TIME;
    const deferred = computeDeferredDeadline(this.#config, this.#startTime);
    if (this.#config.defersSaved && deferred.dueTime > this.#deadline.dueTime) {
      this.#deadline = deferred;
      this.#attempts.overdueTime = NO_TIME;
    }
    if (time < this.#deadline.dueTime) this.#keepOnlyWatch(role, actions);
  }

  #handleEvidence(event: WaitEvent & { kind: "evidence" }, actions: Actions): void {
    const { blockTime } = event;
    this.#recordSignedTime(event.time, blockTime);
    this.#headerTimes[event.role === "probe" ? "probe" : "primary"] = blockTime;
    if (event.provesAbsence) this.#checkedTime = Math.max(this.#checkedTime, blockTime);
    const schedule = this.#stage === "credit" ? this.#config.destination : this.#config.source;
    const expiry = computeEvidenceExpiry(schedule, blockTime, Math.min(event.signedTime, event.time + this.#clockLag)) - this.#clockLag;
    // If an operator's clock is ahead, its signatures must not count as new ones until that time has come.
    this.#recordSignedTime(event.time, event.signedTime);
    const { overdueTime, claimCount, hasProof } = this.#attempts;
    const explainedTime = overdueTime === NO_TIME ? this.#deadline.dueTime - OVERDUE_DELAY_MS / 2 : NO_TIME;
    if (blockTime > this.#checkedTime || expiry <= Math.max(event.time, explainedTime)) return;
    const normalEndTime = this.#startTime + this.#config.source.blockIntervalMs + this.#config.destination.blockIntervalMs;
    const stallMs = Math.min(event.signedTime, event.time) - findNextSlot(schedule, blockTime);
    this.#outageMs = Math.max(this.#outageMs, event.time - normalEndTime, stallMs);
    this.#deadline = { dueTime: expiry + computeTolerance(this.#config, event.jitter, this.#outageMs), slackEndTime: NO_TIME };
    this.#pingTime = NO_TIME;
    this.#attempts = Object.assign(new Attempts(), { claimCount, hasProof });
    this.#keepOnlyWatch(event.role, actions);
  }

  #handleSilence({ time }: WaitEvent): void {
    this.#deadline.dueTime = time;
    this.#attempts.hasPrimaryAnswered = false;
  }

  #handleTimer(event: WaitEvent, actions: Actions): void {
    const isDue = (dueTime: number) => dueTime !== NO_TIME && event.time >= dueTime;
    if (isDue(this.#copyTime)) {
      this.#copyTime = NO_TIME;
      actions.sendCopy = !this.#config.expectsReceipt;
      if (!actions.sendCopy && this.#hasPrimary && this.#probe === "absent") {
        actions.startProbe = true;
        this.#probe = "started";
      }
    }
    if (isDue(this.#pingTime)) {
      actions.sendPing = this.#hasPrimary;
      this.#schedulePing(event);
    }
    if (isDue(this.#probeTime)) this.#startProbe(event, actions);
  }

  #schedulePing(event: WaitEvent): void {
    const { source, destination } = this.#config;
    const slower = destination.blockIntervalMs > source.blockIntervalMs ? destination : source;
    this.#pingTime = findNextSlot(slower, event.time) + applyJitter(event, OVERDUE_DELAY_MS);
  }

  /** Starts the first round, unless it has begun. */
  #markOverdue(time: number): void {
    if (this.#attempts.overdueTime !== NO_TIME) return;
    this.#attempts.overdueTime = time;
    this.#attempts.roundTime = time;
  }

  #startProbe(event: WaitEvent, actions: Actions): void {
    const isOverdue = event.time >= this.#deadline.dueTime;
    if (isOverdue) this.#markOverdue(event.time);
    // Earlier failures ended with an answer. Counting the time since then, each faulty operator would double the wait.
    if (this.#attempts.hasProbeAnswered || this.#retryTime === NO_TIME) this.#attempts.failureTime = NO_TIME;
    this.#attempts.hasProbeAnswered = false;
    this.#headerTimes.probe = NO_TIME;
    actions.startProbe = true;
    this.#probe = "started";
    this.#retryTime = event.time + OVERDUE_DELAY_MS + this.#extendBackoff(event, this.#limitBackoff(MAX_OVERLOAD_BACKOFF_MS));
    // Two slow gateways suggest a congested network, in which the running watch reports sooner than a third.
    if (this.#hasPrimary && isOverdue) this.#retryTime = Math.max(this.#retryTime, this.#deadline.slackEndTime);
  }

  /** Returns the delay before the next attempt, whose mean is at most maxDelayMs. */
  #extendBackoff(event: WaitEvent, maxDelayMs: number): number {
    if (this.#attempts.failureTime === NO_TIME) this.#attempts.failureTime = event.time;
    const elapsedMs = event.time - this.#attempts.failureTime;
    if (this.#stage !== "inclusion" || this.#hasPrimary || event.kind === "timer") return applyJitter(event, Math.min(MIN_BACKOFF_MS + elapsedMs, maxDelayMs));
    // No endpoint is known to hold the transaction. The wallets that a full ledger refuses accumulate, so they retry
    // rarely, but once per slot just before the expiry, even with the largest jitter.
    const isRefused = event.kind === "overload";
    const remainingMs = this.#startTime + this.#config.validityMs - event.time;
    const expiryDelayMs = remainingMs > 0 ? Math.max((this.#config.source.blockIntervalMs * 2) / 3, isRefused ? remainingMs / 2 : 0) : Infinity;
    return applyJitter(event, Math.min((isRefused ? MIN_REFUSAL_BACKOFF_MS : MIN_BACKOFF_MS) + elapsedMs, maxDelayMs, expiryDelayMs));
  }

  #limitBackoff(maxDelayMs: number): number {
    return this.#attempts.hasProof ? Math.min(maxDelayMs, MAX_CONFIRMATION_BACKOFF_MS) : maxDelayMs;
  }

  #handleAnswer(event: WaitEvent & { kind: "answer" }, actions: Actions): void {
    if (event.role === "primary") {
      this.#attempts.hasPrimaryAnswered = true;
      return;
    }
    if (this.#probe !== "started") return;
    this.#probe = "answered";
    this.#attempts.hasProbeAnswered = true;
    this.#retryTime = NO_TIME;
    actions.startQuery = event.isPastLastHeight;
    if (!this.#hasPrimary) {
      this.#keepOnlyWatch("probe", actions);
      this.#renewReceiptTimeout(event.time);
    }
    if (event.time < this.#deadline.dueTime) this.#allowResponseTime(event.time);
    else this.#countOverdueAnswer(event, actions);
  }

  /** Follows the replacement of a failed primary, whose successor may drop the transaction. */
  #renewReceiptTimeout(time: number): void {
    const awaitsReceipt = this.#config.expectsReceipt && !this.#hasReceipt && this.#stage === "inclusion";
    if (!awaitsReceipt || this.#copyTime !== NO_TIME || this.#hasRenewedReceiptTimeout) return;
    this.#hasRenewedReceiptTimeout = true;
    this.#copyTime = computeCopyTime(this.#config, time);
  }

  /** Schedules the probe that follows one whose endpoint lacks the overdue state too. */
  #countOverdueAnswer(event: WaitEvent & { kind: "answer" }, actions: Actions): void {
    const attempts = this.#attempts;
    this.#markOverdue(event.time);
    attempts.answerCount++;
    const roundLength = Math.max(this.#config.roundLength, 1);
    const laterCount = attempts.answerCount - roundLength + 1;
    if (laterCount > 0 && laterCount % ANSWERS_PER_QUERY === 0) actions.startQuery = true;
    if (attempts.answerCount % roundLength === 0) {
      // A gateway gets a block a moment after its time.
      this.#checkedTime = Math.max(this.#checkedTime, attempts.roundTime - MIN_BACKOFF_MS);
      attempts.roundTime = event.time;
    }
    // With fewer answers, the primary may be one of many slow gateways, and the probe one that withholds the result.
    if (2 * attempts.answerCount > roundLength && this.#headerTimes.probe > this.#headerTimes.primary) this.#keepOnlyWatch("probe", actions);
    const nextBlock = computeDeadline(this.#config, this.#stage, this.#startTime, event.time);
    if (event.isValidator && this.#stage === "inclusion") {
      // A gateway sends the transaction again before each slot. Without one, the wallet must do that itself.
      this.#deadline = nextBlock;
    } else if (attempts.answerCount < roundLength) {
      this.#retryTime = event.time + applyJitter(event, MIN_BACKOFF_MS);
    } else {
      this.#deadline = nextBlock;
      this.#deadline.dueTime += applyJitter(event, Math.min(event.time - attempts.overdueTime, this.#limitBackoff(MAX_OVERLOAD_BACKOFF_MS)));
      this.#schedulePing(event);
      if (this.#probe === "absent") return;
      // Such waits accumulate, so each may hold only one connection.
      this.#keepOnlyWatch(attempts.hasPrimaryAnswered ? "primary" : "probe", actions);
    }
  }

  #handleFailure(event: WaitEvent, actions: Actions): void {
    const attempts = this.#attempts;
    const { kind } = event;
    attempts.hasProof ||= kind === "unconfirmed";
    if (kind === "unproven") actions.startQuery = ++attempts.claimCount >= CLAIMS_PER_QUERY;
    const isFirstFailure = !attempts.hasFailed;
    attempts.hasFailed = true;
    attempts.hasProbeAnswered = false;
    if (event.role === "probe") this.#probe = "absent";
    else this.#hasPrimary = false;
    if (this.#probe !== "absent") {
      this.#continueWithProbe(event, actions);
      return;
    }
    actions.reportOutage = !this.#hasPrimary && kind !== "unproven" && kind !== "unconfirmed" && this.#stage === "inclusion";
    // A refusal is the same evidence as no answer, so the probe's deadline stands.
    if (kind === "overload" && this.#hasPrimary) return;
    const maxDelayMs = kind === "overload" || this.#hasPrimary ? MAX_OVERLOAD_BACKOFF_MS : MAX_OUTAGE_BACKOFF_MS;
    // The first failure costs no time, because it may be one endpoint's fault or lie.
    this.#retryTime = event.time + (isFirstFailure ? 0 : this.#extendBackoff(event, this.#limitBackoff(maxDelayMs)));
  }

  /** Follows the failure of the primary. */
  #continueWithProbe({ time }: WaitEvent, actions: Actions): void {
    const retryTime = this.#retryTime;
    if (this.#probe === "answered") {
      this.#keepOnlyWatch("probe", actions);
      this.#retryTime = retryTime;
      this.#renewReceiptTimeout(time);
    } else if (retryTime === NO_TIME) {
      this.#retryTime = time + OVERDUE_DELAY_MS;
    }
  }
}
