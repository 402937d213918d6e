// Progress has a proof, so a wait watches a single gateway. It moves to another when that one fails, misses a
// heartbeat, or shows no progress by the time that the slot schedule expects it.

import { base64 } from "@scure/base";
import type { Endpoint } from "./endpoints.ts";
import { RejectionError, sanitizeText, toError } from "./errors.ts";
import { formatState, type Lookup } from "./lookup.ts";
import { getNextSlotTime } from "./network.ts";
import { hasReached, type Status } from "./status.ts";
import { runWithTimeout, sleep } from "./timers.ts";
import { parseFields, parseList } from "./transport.ts";

/** How long after its slot a block's result may arrive. It bounds the delay that withholding one can cause. */
const OVERDUE_DELAY_MS = 1000;
/** How long before a slot a submission reliably reaches that slot's block. */
const SUBMISSION_LEAD_TIME_MS = 300;
/** Lets the first submission spread among the validators, which then drop the second without verifying it. */
const BACKUP_DELAY_MS = 700;
/** The mean pause after every gateway has failed. */
const RETRY_DELAY_MS = 500;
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
  #status: Status;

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
    for (let failureCount = 0; ; ) {
      const gateways = this.#lookup.source.pool.listGateways();
      try {
        yield* this.#followStream(gateways[0]);
      } catch (error) {
        signal?.throwIfAborted();
        if (error instanceof RejectionError) throw error;
        onFailure?.(toError(error), gateways[0].url);
        if (++failureCount % gateways.length === 0) await sleep(RETRY_DELAY_MS * (0.5 + Math.random()), signal);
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
    };
    let overdueTime = this.#computeOverdueTime();
    for await (const update of gateway.watchTransaction(request, signal)) {
      const isRejected = update.state === formatState("rejected");
      const status = await runWithTimeout(VERIFICATION_TIMEOUT_MS, signal, (stepSignal) =>
        isRejected ? this.#resolveRejection(stepSignal) : this.#lookup.verifyUpdate(gateway, update, stepSignal),
      );
      if (!hasReached(this.#status.state, status.state)) {
        this.#status = status;
        overdueTime = this.#computeOverdueTime();
        yield status;
      } else if (Date.now() >= overdueTime) {
        return;
      }
    }
    throw new Error("the stream ended before the awaited state");
  }

  #computeOverdueTime(): number {
    const deciding = this.#status.state === "saved" ? this.#lookup.destination : this.#lookup.source;
    return getNextSlotTime(deciding.config, Date.now() + SUBMISSION_LEAD_TIME_MS) + OVERDUE_DELAY_MS;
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
