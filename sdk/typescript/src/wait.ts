// Makes and verifies the requests that wait-rule.ts schedules.

import { base64 } from "@scure/base";
import type { Endpoint } from "./endpoint.ts";
import { HistoryPrunedError, isCertainOverload, LagError, RejectionError, sanitizeText, toError, UnavailableError, UNTRUSTED_SET_HINT } from "./errors.ts";
import { formatState, type Lookup } from "./lookup.ts";
import { isPaymentIdClaim } from "./payment-id.ts";
import { type Rejection, selectRejection } from "./rejections.ts";
import { hasReached, isNewer, type Status } from "./status.ts";
import { onAbort, sleep } from "./timers.ts";
import { MAX_VALIDITY_MS } from "./transaction.ts";
import { type Fields, parseFields, parseUint } from "./transport.ts";
import type { Stage } from "./wait-deadline.ts";
import { type Transaction, UnprovenError, WaitRunner, type Watch } from "./wait-rule.ts";
import type { SequencedTransaction } from "./wait-sequence.ts";

/** These do not end a wait. An expired transaction is still proven to be executed or not included, and a payment ID to be used. */
const NONFINAL_CODES = ["overloaded", "upgrade_pending", "expired", "payment_id_used", "payment_id_pending"];
/** Validators also give these for an unexpired transaction that they have executed. */
const POST_EXECUTION_CODES = ["wrong_sequence", "obsolete_version"];
const VALIDATOR_POLL_INTERVAL_MS = 500;

export interface WaitOptions {
  /** Returns at this state or a later one. By default, only at a final state. */
  until?: "saved" | "credited";
  /** Without a signal, the wait lasts through any outage. */
  signal?: AbortSignal;
  onProgress?: (status: Status) => void;
  /** Receives each failure of a gateway. The wait continues at another one. */
  onFailure?: (error: Error, gatewayUrl: string) => void;
}

export function checkWaitOptions({ until }: WaitOptions): void {
  if (![undefined, "saved", "credited"].includes(until)) throw new RejectionError("invalid_field", `until is "${sanitizeText(until)}", expected saved or credited`);
}

export class Waiter implements Transaction<Endpoint, Status> {
  readonly #lookup: Lookup;
  readonly #options: WaitOptions;
  /** The transaction in base64, unless the waiter only observes. */
  readonly #transaction?: string;
  readonly #sequenced?: SequencedTransaction;
  /** Is set if the transaction has a payment ID. It is called when an endpoint claims that another transaction has that ID. */
  readonly #onPaymentIdClaim?: () => void;
  #status: Status;
  #copyReceiver?: Endpoint;
  #hasUnprovenClaim = false;
  #hasUsedValidators = false;
  #runner?: WaitRunner<Endpoint, Status>;
  /** A query was skipped because of a predecessor. The next scheduled one can be minutes away. */
  #hasDeferredQuery = false;
  /** The number of consecutive replacement watches at gateways that have not answered their probes. */
  #unansweredProbeCount = 0;

  constructor(lookup: Lookup, options: WaitOptions, encoded?: Uint8Array, onPaymentIdClaim?: () => void) {
    this.#onPaymentIdClaim = onPaymentIdClaim;
    this.#lookup = lookup;
    this.#options = options;
    this.#transaction = encoded && base64.encode(encoded);
    if (this.#transaction && lookup.sequence) this.#sequenced = { ...lookup.sequence, encoded: this.#transaction, onPredecessorRemoved: () => this.#resumeQuery() };
    this.#status = { id: lookup.id, state: "unknown" };
  }

  async run(): Promise<Status> {
    const { source, destination } = this.#lookup;
    source.pool.hasWaited = true;
    destination.pool.hasWaited = true;
    const timing = { source: source.config, destination: destination.config, resendDurationMs: this.#transaction ? MAX_VALIDITY_MS : 0 };
    if (this.#sequenced) source.sequencedWaits.addTransaction(this.#sequenced);
    try {
      this.#runner = new WaitRunner(this, timing);
      await this.#runner.run(this.#options.signal);
    } catch (error) {
      this.#removeSequenced(error instanceof RejectionError);
      throw error;
    }
    this.#removeSequenced();
    return this.#status;
  }

  /** Reports whether another wait submits the previous account sequence. Its result comes first, so this one needs no query. */
  #hasPredecessor(): boolean {
    return !!this.#sequenced && this.#lookup.source.sequencedWaits.hasPredecessor(this.#sequenced);
  }

  #resumeQuery(): void {
    if (this.#hasDeferredQuery) this.#runner?.scheduleInclusionQuery();
  }

  #removeSequenced(isRejected = false): void {
    if (this.#sequenced) this.#lookup.source.sequencedWaits.removeTransaction(this.#sequenced, isRejected, this.#lookup.accountSequence);
  }

  selectEndpoint(previous?: Endpoint): Endpoint {
    previous?.demote();
    const { pool } = this.#lookup.source;
    const gateways = pool.listGateways();
    const needsValidator = pool.roster.validatorCount > 0 && this.#unansweredProbeCount >= pool.roster.operatorCount;
    this.#unansweredProbeCount = previous === undefined || needsValidator ? 0 : this.#unansweredProbeCount + 1;
    if (needsValidator) return pool.listValidators()[0];
    const others = gateways.filter(({ party }) => party.index !== previous?.party.index);
    // If the transaction is not included, the receiver of the copy may have dropped it too, and is skipped once.
    const suspected = this.#status.included ? undefined : this.#copyReceiver;
    this.#copyReceiver = undefined;
    return others.find(({ party }) => party.index !== suspected?.party.index) ?? others.at(0) ?? gateways[0];
  }

  /** Reports whether validators are the only alternative to a gateway operator. */
  #dependsOnValidators(): boolean {
    const { operatorCount, validatorCount } = this.#lookup.source.pool.roster;
    return operatorCount === 1 && validatorCount > 0;
  }

  recordStatus(status: Status, gateway?: Endpoint): { stage: Stage; includedTime: number } {
    if (isNewer(status, this.#status)) {
      this.#status = { ...this.#status, ...status };
      if (status.included) this.#removeSequenced();
      if (status.included && gateway?.isGateway) {
        this.#lookup.source.watchedGateway = gateway;
        this.#lookup.destination.watchedGateway = gateway;
      }
      this.#options.onProgress?.(this.#status);
    }
    return { stage: this.#getStage(), includedTime: this.#lookup.includedTime };
  }

  #getStage(): Stage {
    const { state, included } = this.#status;
    if (hasReached(state, this.#options.until)) return "done";
    if (!included) return "inclusion";
    return state === "saved" ? "credit" : "settlement";
  }

  runWatch(watch: Watch<Endpoint, Status>): Promise<never> {
    return watch.endpoint.isGateway ? this.#watchGateway(watch) : this.#pollValidators(watch);
  }

  /** A watch at validators fails over by itself. */
  async ping(watched: Endpoint, signal: AbortSignal): Promise<void> {
    if (watched.isGateway) await watched.getHeight(this.#lookup.source.id, signal);
  }

  async #pollValidators({ signal, reportAnswer, reportStatus }: Watch<Endpoint, Status>): Promise<never> {
    // The query submits the transaction, and ends the wait if it is rejected.
    this.#hasUsedValidators = true;
    reportAnswer(this.#getStage() === "inclusion");
    for (;;) {
      reportStatus(await this.#lookup.queryValidators(signal, this.#options.until));
      await sleep(VALIDATOR_POLL_INTERVAL_MS, signal);
    }
  }

  async #watchGateway({ endpoint: gateway, isReplacement, signal, reportAnswer, reportStatus }: Watch<Endpoint, Status>): Promise<never> {
    const { until, onProgress, onFailure } = this.#options;
    try {
      if (isReplacement) reportAnswer(await this.#probeGateway(gateway, signal));
      // The only operator may answer probes, and still withhold a state. After a failure, the next replacement asks again.
      if (isReplacement && this.#dependsOnValidators()) this.#lookup.queryValidators(signal, until).then(reportStatus, () => undefined);
      const { included, state } = this.#status;
      const request = {
        ...this.#lookup.buildRequest(),
        transaction: included ? undefined : this.#transaction,
        // Without onProgress nobody would see `pending`, so its message is saved.
        knownState: formatState(included || onProgress ? state : "pending"),
        until: until && formatState(until),
      };
      for await (const update of gateway.watchTransaction(request, signal)) reportStatus(await this.#verifyUpdate(gateway, update, signal));
      throw new Error("the watch ended before the awaited state");
    } catch (error) {
      this.#hasUnprovenClaim ||= error instanceof UnprovenError;
      if (!signal.aborted) onFailure?.(toError(error), gateway.url);
      throw error;
    }
  }

  /** A watch is silent until it has a new state, so this asks for a tip. It reports whether that is past the expiry. */
  async #probeGateway(gateway: Endpoint, signal: AbortSignal): Promise<boolean> {
    const stage = this.#getStage();
    const { id, verifiedHeight } = stage === "credit" ? this.#lookup.destination : this.#lookup.source;
    const height = await gateway.getHeight(id, signal);
    // The answer of a stale gateway must not end the watch at one that is merely late.
    if (height < verifiedHeight) throw new LagError(`height is ${height}, expected at least the verified ${verifiedHeight}`);
    this.#unansweredProbeCount = 0;
    // A failure is not that of gateway, and the next probe checks again.
    if (stage === "inclusion" && !this.#hasPredecessor()) await this.#lookup.checkSequence(signal).catch(() => undefined);
    const { validUntilHeight } = this.#lookup.buildRequest();
    return stage === "inclusion" && validUntilHeight !== undefined && height >= parseUint(validUntilHeight);
  }

  async #verifyUpdate(gateway: Endpoint, update: Fields, signal: AbortSignal): Promise<Status> {
    if (this.#onPaymentIdClaim && isPaymentIdClaim(parseFields(update.rejection).code)) {
      this.#onPaymentIdClaim();
      // An immediate failover would only repeat the rejection, which is charged to the sender. If the claim is false, the
      // watch is replaced like a silent one.
      if (update.state === formatState("rejected") && !this.#status.included) await new Promise((resolve) => onAbort(signal, resolve));
    }
    if (update.state === formatState("rejected")) throw new UnprovenError(`the gateway rejects the transaction: ${sanitizeText(parseFields(update.rejection).code)}`);
    return this.#lookup.verifyUpdate(gateway, update, signal);
  }

  /** Throws a rejection only if a quorum gives it, so that one gateway cannot censor the transaction. */
  async queryStatus(signal: AbortSignal): Promise<Status> {
    try {
      if (this.#sequenced && this.#hasPredecessor()) {
        this.#hasDeferredQuery = true;
        await this.#lookup.source.sequencedWaits.submitTransactions(this.#sequenced.sender, signal);
        if (this.#hasPredecessor()) return this.#status;
      }
      this.#hasDeferredQuery = false;
      const rejection = this.#transaction && (this.#hasUnprovenClaim || this.#hasUsedValidators) && !this.#status.included ? await this.#submitToQuorum(signal) : null;
      // Validators refuse some transactions because they have executed them.
      const status = await this.#lookup.getStatus(signal);
      const mayFollowExecution = !!rejection && POST_EXECUTION_CODES.includes(rejection.code) && this.#lookup.mayHaveExecuted;
      if (rejection && !NONFINAL_CODES.includes(rejection.code) && !mayFollowExecution && !hasReached(status.state, "saved")) throw rejection;
      if (!this.#status.included && !hasReached(status.state, "saved") && this.#lookup.isHistoryPruned) throw this.#createPruningError();
      return isNewer(status, this.#status) ? status : await this.#checkSettlementRetained(signal);
    } catch (error) {
      if (error instanceof UnavailableError) return this.#status;
      throw error;
    }
  }

  /** Ends a wait without progress for a transfer that was settled in a block that every endpoint has pruned. */
  async #checkSettlementRetained(signal: AbortSignal): Promise<Status> {
    const known = this.#status;
    if (!known.included || !(await this.#lookup.maySettlementBePruned(known.included.height, signal))) return known;
    const status = await this.#lookup.getStatus(signal);
    if (isNewer(status, known)) return status;
    // A gateway that has a gap in its index can still answer with an earlier state.
    const confirmed = this.#lookup.source.pool.roster.validatorCount > 0 ? await this.#lookup.queryValidators(signal) : known;
    if (isNewer(confirmed, known)) return confirmed;
    throw this.#createPruningError();
  }

  #createPruningError(): Error {
    const { id, hasUntrustedHeader } = this.#lookup;
    return new HistoryPrunedError(`the endpoints have pruned the blocks that decide transaction ${id}${hasUntrustedHeader ? UNTRUSTED_SET_HINT : ""}`);
  }

  #submitToQuorum(signal: AbortSignal): Promise<RejectionError | null> {
    const { pool } = this.#lookup.source;
    return pool.runQuery({
      goal: "agree on a rejection",
      initialCount: pool.quorumSize,
      send: (endpoint, requestSignal) => this.#submitTo(endpoint, requestSignal),
      selectResult: (answers, isLast) => selectRejection(answers, (agreeing) => pool.isQuorum(agreeing), isLast),
      signal,
    });
  }

  async sendCopy(watched: Endpoint, signal: AbortSignal): Promise<void> {
    const { pool } = this.#lookup.source;
    const others = pool.listEndpoints().filter(({ isGateway, party }) => !isGateway || party.index !== watched.party.index);
    const send = (endpoint: Endpoint, requestSignal: AbortSignal) =>
      this.#submitTo(endpoint, requestSignal).catch((error: unknown) => {
        // Trying each endpoint of an overloaded ledger would add to its load.
        if (!isCertainOverload(error)) throw error;
      });
    if (!this.#transaction) return;
    this.#copyReceiver = await pool.askEndpoints({ goal: "took the transaction", initialCount: 1, send, selectResult: ([{ endpoint }]) => endpoint, signal }, others);
  }

  /** Returns null if endpoint accepts the transaction. */
  async #submitTo(endpoint: Endpoint, signal: AbortSignal): Promise<Rejection | null> {
    const { rejection } = await endpoint.submitTransaction(this.#lookup.source.id, this.#transaction, signal);
    if (!rejection) return null;
    const { code, field, reason } = parseFields(rejection);
    if (isPaymentIdClaim(code)) this.#onPaymentIdClaim?.();
    return { code: sanitizeText(code), field: sanitizeText(field), reason: sanitizeText(reason) };
  }
}
