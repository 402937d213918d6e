// Progress has a proof, so a wait watches a single gateway. It moves to another when that one fails, misses a
// heartbeat, or shows no progress by the time that the slot schedule expects it.

import { base64 } from "@scure/base";
import { applyBackoff, applyJitter, RETRY_INTERVAL_MS } from "./backoff.ts";
import type { Endpoint } from "./endpoints.ts";
import { RejectionError, sanitizeText, toError } from "./errors.ts";
import { formatState, type Lookup } from "./lookup.ts";
import { getNextSlotTime } from "./network.ts";
import { hasReached, type Status } from "./status.ts";
import { onAbort, runWithTimeout, sleep } from "./timers.ts";
import { type Fields, parseFields, parseList } from "./transport.ts";

/** How long after its slot a block's result may arrive. It bounds the delay that withholding one can cause. */
const OVERDUE_DELAY_MS = 1000;
/** How long before a slot a submission reliably reaches that slot's block. */
const SUBMISSION_LEAD_TIME_MS = 300;
/** Lets the first submission spread among the validators, which then drop the second without verifying it. */
const BACKUP_DELAY_MS = 700;
/** The mean time that the second gateway gets, from its first message, to show an overdue state. */
const RECHECK_DELAY_MS = 1000;
/** A gateway may announce any heartbeat interval within these bounds. The overdue time bounds the effect of a false one. */
const MIN_HEARTBEAT_INTERVAL_MS = 1000;
const MAX_HEARTBEAT_INTERVAL_MS = 15_000;
/** A stream fails after this many heartbeat intervals of silence. */
const MAX_SILENT_INTERVALS = 1.8;
/** Bounds how long a gateway can hold a wait by serving set changes slowly. Verified ones are kept. */
const VERIFICATION_TIMEOUT_MS = 10_000;
/** These do not end a wait. An expired transaction is still proven to be executed or not included. */
const NONFINAL_CODES = ["overloaded", "upgrade_pending", "expired"];

export interface WaitOptions {
  /** Returns at this state or a later one. By default, only at a final state. */
  until?: "saved" | "credited";
  /** Without a signal, the wait lasts through any outage. */
  signal?: AbortSignal;
  onProgress?: (status: Status) => void;
  /** Receives the reason for each move to another gateway. */
  onFailure?: (error: Error, gatewayUrl: string) => void;
}

export class Waiter {
  readonly #lookup: Lookup;
  readonly #options: WaitOptions;
  /** The transaction in base64, unless the waiter only observes. */
  readonly #transaction?: string;
  readonly #startTime = Date.now();
  #status: Status;
  /** These count the streams that ended so. */
  #overdueCount = 0;
  #failureCount = 0;
  /** The failures since the latest stream that gave two messages. */
  #recentFailureCount = 0;
  /** A gateway that missed a deadline may only have been slow, and the next may withhold the state. So a third is asked, once per state. */
  #recheck: "unused" | "running" | "finished" = "unused";

  constructor(lookup: Lookup, options: WaitOptions, encoded?: Uint8Array) {
    if (![undefined, "saved", "credited"].includes(options.until)) {
      throw new RejectionError("invalid_field", `until is "${sanitizeText(options.until)}", expected saved or credited`);
    }
    this.#lookup = lookup;
    this.#options = options;
    this.#transaction = encoded && base64.encode(encoded);
    this.#status = { id: lookup.id, state: "unknown" };
  }

  async run(): Promise<Status> {
    const backup = new AbortController();
    if (this.#transaction) this.#submitBackup(backup.signal).catch(() => undefined);
    try {
      for await (const status of this.#followGateways()) {
        this.#options.onProgress?.(status);
        if (hasReached(status.state, this.#options.until)) break;
      }
      return this.#status;
    } finally {
      backup.abort();
    }
  }

  async *#followGateways(): AsyncGenerator<Status> {
    const { signal, onFailure } = this.#options;
    for (;;) {
      const gateways = this.#lookup.source.pool.listGateways();
      try {
        yield* this.#followStream(gateways[0]);
        if (this.#recheck !== "running") this.#overdueCount++;
        this.#recheck = this.#recheck === "unused" && gateways.length > 1 ? "running" : "finished";
      } catch (error) {
        signal?.throwIfAborted();
        if (error instanceof RejectionError) throw error;
        onFailure?.(toError(error), gateways[0].url);
        this.#failureCount++;
        // The first failure costs no time, because it may be one gateway's fault.
        if (++this.#recentFailureCount > 1 || this.#failureCount > gateways.length) {
          await sleep(applyJitter(applyBackoff(RETRY_INTERVAL_MS, this.#recentFailureCount - 1)), signal);
        }
      }
      gateways[0].demote();
    }
  }

  /** Yields each later state, and returns once the next one is overdue. */
  async *#followStream(gateway: Endpoint): AsyncGenerator<Status> {
    const { signal, until } = this.#options;
    const { included, state } = this.#status;
    const request = {
      ...this.#lookup.buildRequest(),
      transaction: included ? undefined : this.#transaction,
      knownState: included && formatState(state),
      until: until && formatState(until),
      maxHeartbeatIntervalMs: MAX_HEARTBEAT_INTERVAL_MS,
      waitedMs: Math.max(Date.now() - this.#startTime, 0),
    };
    let intervalMs = 0;
    const getTimeoutMs = () => MAX_SILENT_INTERVALS * Math.max(intervalMs, applyBackoff(MIN_HEARTBEAT_INTERVAL_MS, this.#failureCount));
    const stream = new AbortController();
    const removeListener = onAbort(signal, (reason) => stream.abort(reason));
    let overdueTime = this.#computeOverdueTime();
    let overdueTimer: ReturnType<typeof setTimeout> | undefined;
    let messageCount = 0;
    try {
      for await (const update of gateway.watchTransaction(request, getTimeoutMs, stream.signal)) {
        clearTimeout(overdueTimer);
        const hasAdvanced = await this.#applyUpdate(gateway, update);
        if (++messageCount > 1) this.#recentFailureCount = 0;
        if (hasAdvanced) {
          overdueTime = this.#computeOverdueTime();
          yield this.#status;
        }
        if (messageCount === 1 && this.#recheck === "running") overdueTime = Math.min(overdueTime, Date.now() + applyJitter(RECHECK_DELAY_MS));
        if (Date.now() >= overdueTime) return;
        intervalMs = typeof update.heartbeatIntervalMs === "number" ? Math.min(update.heartbeatIntervalMs, MAX_HEARTBEAT_INTERVAL_MS) : 0;
        // With the usual interval, the first heartbeat after overdueTime ends the stream, which spreads the reconnections.
        if (intervalMs > MIN_HEARTBEAT_INTERVAL_MS) {
          overdueTimer = setTimeout(() => stream.abort(), overdueTime - Date.now() + applyJitter(OVERDUE_DELAY_MS));
        }
      }
    } catch (error) {
      if (stream.signal.aborted && !signal?.aborted) return;
      throw error;
    } finally {
      clearTimeout(overdueTimer);
      removeListener();
    }
    throw new Error("the stream ended before the awaited state");
  }

  /** Reports whether update has advanced the status. */
  async #applyUpdate(gateway: Endpoint, update: Fields): Promise<boolean> {
    const isRejected = update.state === formatState("rejected");
    const status = await runWithTimeout(VERIFICATION_TIMEOUT_MS, this.#options.signal, (stepSignal) =>
      isRejected ? this.#resolveRejection(stepSignal) : this.#lookup.verifyUpdate(gateway, update, stepSignal),
    );
    if (hasReached(this.#status.state, status.state)) return false;
    this.#status = status;
    if (status.included) {
      this.#recheck = "unused";
      this.#lookup.source.watchedGateway = gateway;
      this.#lookup.destination.watchedGateway = gateway;
    }
    return true;
  }

  #computeOverdueTime(): number {
    const deciding = this.#status.state === "saved" ? this.#lookup.destination : this.#lookup.source;
    // When relaying stops, every waiting wallet counts from the same slot.
    const mayRelayingBeStopped = this.#status.included && this.#overdueCount > 0;
    const delayMs = mayRelayingBeStopped
      ? applyJitter(applyBackoff(OVERDUE_DELAY_MS, 2 * this.#overdueCount + 1))
      : applyBackoff(OVERDUE_DELAY_MS, this.#overdueCount);
    return getNextSlotTime(deciding.config, Date.now() + SUBMISSION_LEAD_TIME_MS) + delayMs;
  }

  /** Throws a rejection only if a quorum gives it, so that one gateway cannot censor the transaction. */
  async #resolveRejection(signal: AbortSignal): Promise<Status> {
    const { pool } = this.#lookup.source;
    const rejection = await pool.runQuery({
      goal: "agree on a rejection",
      initialCount: pool.quorumSize,
      send: (endpoint, requestSignal) => this.#submitTo(endpoint, requestSignal),
      selectResult: (answers) => {
        const isConfirmed = (code: string) => pool.isQuorum(answers.filter(({ value }) => value?.code === code));
        return answers.find(({ value }) => value === null || isConfirmed(value.code))?.value;
      },
      signal,
    });
    // Validators refuse some transactions because they have executed them.
    const status = await this.#lookup.getStatus(signal);
    if (rejection && !NONFINAL_CODES.includes(rejection.code) && !hasReached(status.state, "saved")) throw rejection;
    return status;
  }

  /** The first gateway may accept the transaction and drop it, and nothing reveals that before the slot is lost. */
  async #submitBackup(signal: AbortSignal): Promise<void> {
    const { pool, config } = this.#lookup.source;
    const others = pool.listEndpoints().slice(1);
    await sleep(Math.max(0, Math.min(BACKUP_DELAY_MS, getNextSlotTime(config, Date.now()) - Date.now() - SUBMISSION_LEAD_TIME_MS)), signal);
    if (this.#status.included) return;
    const send = (endpoint: Endpoint, requestSignal: AbortSignal) => this.#submitTo(endpoint, requestSignal);
    await pool.runQuery({ goal: "took the transaction", initialCount: 1, send, selectResult: () => true, signal }, others);
  }

  /** Returns null if endpoint accepts the transaction. */
  async #submitTo(endpoint: Endpoint, signal: AbortSignal): Promise<RejectionError | null> {
    const response = await endpoint.callLedger(this.#lookup.source.id, "SubmitTransactions", { transactions: [this.#transaction] }, { signal });
    const { rejection } = parseFields(parseList(response.results, 1).at(0) ?? null);
    if (!rejection) return null;
    const { code, field, reason } = parseFields(rejection);
    return new RejectionError(sanitizeText(code), `${sanitizeText(field)}: ${sanitizeText(reason)}`);
  }
}
