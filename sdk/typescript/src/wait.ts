// Makes and verifies the requests that wait-rule.ts schedules.

import { base64 } from "@scure/base";
import { Reader } from "./codec.ts";
import type { Endpoint } from "./endpoint.ts";
import { HistoryPrunedError, isCertainOverload, LagError, RejectionError, sanitizeText, toError, UnavailableError, UNTRUSTED_SET_HINT } from "./errors.ts";
import type { Ledger } from "./ledger.ts";
import { formatState, type Lookup } from "./lookup.ts";
import { type Challenge, drawChallenge, hashSubmission } from "./operators.ts";
import { isPaymentIdClaim } from "./payment-id.ts";
import { claimsUsedSequence, parseRejection, type Rejection, selectRejection } from "./rejections.ts";
import type { Update } from "./socket.ts";
import { hasReached, isNewer, type Status } from "./status.ts";
import { onAbort, sleep } from "./timers.ts";
import { isTransfer, MAX_VALIDITY_MS } from "./transaction.ts";
import { readBatchHeader } from "./transfer-proof.ts";
import { type Fields, parseFields, parseUint } from "./transport.ts";
import { computeQuorumSize } from "./trust.ts";
import { EndpointRotation } from "./wait-endpoints.ts";
import { provesNoCredit, verifyEvidence } from "./wait-evidence.ts";
import { UnprovenError, type WaitRequests, WaitRunner, type Watch } from "./wait-runner.ts";
import { NO_TIME, type Stage, type WaitConfig } from "./wait-schedule.ts";
import type { SequencedTransaction } from "./wait-sequence.ts";

/** These do not end a wait. An expired transaction is still proven to be executed or not included, and a payment ID to be used. */
const NONFINAL_CODES = ["overloaded", "upgrade_pending", "expired", "payment_id_used", "payment_id_pending"];
/** Validators also give these for an unexpired transaction that they have executed. */
const POST_EXECUTION_CODES = ["wrong_sequence", "obsolete_version"];
const VALIDATOR_POLL_INTERVAL_MS = 500;
/** Bounds the operators that a wallet asks at once about an overdue state, in a network with many. */
const MAX_ROUND_LENGTH = 10;
/**
 * For how long after its inclusion evidence explains the wait for an ordered transfer. The timeout of an earlier packet
 * refunds it too, and the evidence does not rule that out.
 */
const MAX_ORDERED_EVIDENCE_AGE_MS = 120_000;

export interface WaitOptions {
  /** Returns at this state or a later one. By default, only at a final state. */
  until?: "saved" | "credited";
  /** Without a signal, the wait lasts through any outage. */
  signal?: AbortSignal;
  /** Receives each new state. Without it, a gateway may report the inclusion of a transfer only with its credit. */
  onProgress?: (status: Status) => void;
  /** Receives each failure of a gateway. The wait continues at another one. */
  onFailure?: (error: Error, gatewayUrl: string) => void;
}

export function checkWaitOptions({ until }: WaitOptions): void {
  if (![undefined, "saved", "credited"].includes(until)) throw new RejectionError("invalid_field", `until is "${sanitizeText(until)}", expected saved or credited`);
}

interface Submission {
  /** The signed transaction, unless the waiter only observes. */
  encoded?: Uint8Array;
  /** Is set if the transaction has a payment ID. It is called when an endpoint claims that another transaction has that ID. */
  onPaymentIdClaim?: () => void;
  /** Whether somebody sees the states before the awaited one. By default, that is so with onProgress. */
  needsEveryState?: boolean;
}

export class Waiter implements WaitRequests<Status> {
  readonly #lookup: Lookup;
  readonly #options: WaitOptions;
  readonly #config: WaitConfig;
  readonly #rotation: EndpointRotation;
  readonly #encoded?: Uint8Array;
  /** #encoded in base64. */
  readonly #transaction?: string;
  readonly #sequenced?: SequencedTransaction;
  readonly #onPaymentIdClaim?: () => void;
  readonly #needsEveryState: boolean;
  #status: Status;
  /** The destination is proven to have passed the timeout without a credit, so the source decides the next state. */
  #isRefundable = false;
  #hasUnprovenClaim = false;
  #hasUsedValidators = false;
  #runner?: WaitRunner<Status>;
  /** A query was skipped because of a predecessor. The next scheduled one can be minutes away. */
  #hasDeferredQuery = false;

  constructor(lookup: Lookup, options: WaitOptions, { encoded, onPaymentIdClaim, needsEveryState = !!options.onProgress }: Submission = {}) {
    this.#onPaymentIdClaim = onPaymentIdClaim;
    this.#needsEveryState = needsEveryState;
    this.#lookup = lookup;
    this.#options = options;
    this.#rotation = new EndpointRotation(lookup.source.pool);
    this.#encoded = encoded;
    this.#transaction = encoded && base64.encode(encoded);
    if (this.#transaction && lookup.sequence) this.#sequenced = { ...lookup.sequence, encoded: this.#transaction, onPredecessorRemoved: () => this.#resumeQuery() };
    this.#status = { id: lookup.id, state: "unknown" };
    this.#config = this.#buildConfig();
  }

  #buildConfig(): WaitConfig {
    const { source, destination, lastValidHeight = 0n } = this.#lookup;
    const { operatorCount, validatorCount } = source.pool.roster;
    const remainingBlocks = Math.max(Number(lastValidHeight - source.knownHeight), 0) + 1;
    const expectsReceipt = !!this.#encoded && !!source.operators;
    // The wait for the next account sequence needs to know of this inclusion.
    const awaitsOnlyCredit = !this.#needsEveryState && this.#options.until !== "saved" && !this.#sequenced;
    return {
      source: source.config,
      destination: destination.config,
      validityMs: this.#encoded ? Math.min(remainingBlocks * source.config.blockIntervalMs, MAX_VALIDITY_MS) : 0,
      expectsReceipt,
      defersSaved: expectsReceipt && awaitsOnlyCredit && isTransfer(this.#encoded),
      roundLength: operatorCount > 1 ? Math.min(operatorCount - 1, MAX_ROUND_LENGTH) : Math.min(validatorCount, computeQuorumSize(validatorCount)),
    };
  }

  async run(): Promise<Status> {
    const { source, destination } = this.#lookup;
    source.pool.hasWaited = true;
    destination.pool.hasWaited = true;
    if (this.#sequenced) source.sequencedWaits.addTransaction(this.#sequenced);
    try {
      this.#runner = new WaitRunner(this, this.#config);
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

  selectEndpoint(previous?: Endpoint, primary?: Endpoint): Endpoint {
    return this.#rotation.selectNext(previous, primary);
  }

  recordStatus(status: Status, gateway?: Endpoint): { stage: Stage; blockTime: number } {
    if (isNewer(status, this.#status)) {
      this.#status = { ...this.#status, ...status };
      if (status.included) this.#removeSequenced();
      if (status.included && gateway?.isGateway) {
        this.#lookup.source.watchedGateway = gateway;
        this.#lookup.destination.watchedGateway = gateway;
      }
      this.#options.onProgress?.(this.#status);
    }
    const stage = this.#getStage();
    return { stage, blockTime: stage === "credit" ? this.#lookup.includedTime : NO_TIME };
  }

  #getStage(): Stage {
    const { state, included } = this.#status;
    if (hasReached(state, this.#options.until)) return "done";
    if (!included) return "inclusion";
    return state === "saved" && !this.#isRefundable ? "credit" : "settlement";
  }

  /** Returns the ledger whose block is expected to change the status next. */
  #getNextLedger(): Ledger {
    return this.#getStage() === "credit" ? this.#lookup.destination : this.#lookup.source;
  }

  /** Reports whether the transaction has expired or timed out at that height of its next ledger. */
  #isPastLastHeight(height: bigint): boolean {
    const lastHeights: Partial<Record<Stage, bigint>> = { inclusion: this.#lookup.lastValidHeight, credit: this.#status.payment?.timeoutHeight };
    return height >= (lastHeights[this.#getStage()] ?? Infinity);
  }

  runWatch(watch: Watch<Status>): Promise<never> {
    return watch.endpoint.isGateway ? this.#watchGateway(watch) : this.#pollValidators(watch);
  }

  async #pollValidators({ signal, reportEvent, reportStatus }: Watch<Status>): Promise<never> {
    this.#hasUsedValidators = true;
    // This starts a query, which submits the transaction, and ends the wait if that is rejected.
    if (this.#getStage() === "inclusion") reportEvent({ kind: "answer", isValidator: true, isPastLastHeight: true });
    const { until } = this.#options;
    const queryValidators = () => this.#lookup.queryValidators(signal, until);
    // Only a credit from before the first poll can be in a pruned block, so one answer about the receipt suffices.
    for (let needsReceipt = true; ; ) {
      let hasFailed = false;
      reportStatus(await (needsReceipt ? this.#lookup.searchWithReceipt(queryValidators, signal, until, () => (hasFailed = true)) : queryValidators()));
      needsReceipt = hasFailed;
      reportEvent({ kind: "answer", isValidator: true });
      await sleep(VALIDATOR_POLL_INTERVAL_MS, signal);
    }
  }

  async #watchGateway(watch: Watch<Status>): Promise<never> {
    const { endpoint: gateway, signal } = watch;
    const startLedger = this.#getNextLedger();
    // The answer of a stale gateway must not replace the watch at one that is merely late.
    const minHeight = watch.isProbe ? startLedger.verifiedHeight : 0n;
    let challenge = this.#config.expectsReceipt && !this.#status.included ? drawChallenge() : undefined;
    // A used account sequence ends the validity window. A failure is not that of the gateway, and the next probe checks again.
    const mayBeReplaced = watch.isProbe && !this.#status.included && !this.#hasPredecessor();
    const sequenceCheck = mayBeReplaced ? this.#lookup.checkSequence(signal).catch(() => undefined) : undefined;
    try {
      for await (const update of gateway.watchTransaction(this.#buildWatchRequest(watch, challenge), signal)) {
        if (update.receipt && challenge) {
          if (this.#recordReceipt(gateway, update.receipt, challenge)) watch.reportEvent({ kind: "receipt" });
          challenge = undefined;
        }
        if (update.state || update.proof) watch.reportStatus(await this.#verifyUpdate(gateway, update, signal));
        if (update.evidence) await this.#handleEvidence(watch, update, startLedger === this.#getNextLedger() ? minHeight : 0n, sequenceCheck);
      }
      signal.throwIfAborted();
      throw new Error("the watch ended before the awaited state");
    } catch (error) {
      this.#hasUnprovenClaim ||= error instanceof UnprovenError;
      if (!signal.aborted) this.#options.onFailure?.(toError(error), gateway.url);
      throw error;
    }
  }

  #buildWatchRequest({ isProbe, explainDelayMs }: Watch<Status>, challenge?: Challenge): Fields {
    const { until } = this.#options;
    const { included, state } = this.#status;
    // If nobody would see `pending`, its message is saved.
    const knownState = this.#config.defersSaved && !isProbe ? "saved" : included || this.#needsEveryState ? state : "pending";
    return {
      ...this.#lookup.buildRequest(),
      transaction: included ? undefined : this.#transaction,
      challenge: challenge && base64.encode(challenge.value),
      knownState: formatState(knownState),
      until: until && formatState(until),
      explainAfterMs: explainDelayMs,
    };
  }

  /** Reports whether a quorum of operators has signed for the submission with challenge. */
  #recordReceipt(gateway: Endpoint, receipt: unknown, { value, drawTimeMs }: Challenge): boolean {
    const { id, operators } = this.#lookup.source;
    return !!this.#encoded && !!operators?.recordReceipt(gateway, receipt, { leafHash: hashSubmission(id, value, this.#encoded), drawTimeMs });
  }

  /** Throws if the evidence of update is forged or below minHeight, so that the answer of such a gateway does not count. */
  async #handleEvidence(watch: Watch<Status>, update: Update, minHeight: bigint, sequenceCheck?: Promise<void>): Promise<void> {
    const ledger = this.#getNextLedger();
    const height = parseUint(ledger === this.#lookup.source ? update.sourceHeight : update.destinationHeight);
    if (height < minHeight) throw new LagError(`height of ${ledger.id} is ${height}, expected at least the verified ${minHeight}`);
    const stage = this.#getStage();
    await this.#reportEvidence(watch, parseFields(update.evidence));
    this.#rotation.recordAnswer();
    await sequenceCheck;
    if (stage === this.#getStage()) watch.reportEvent({ kind: "answer", isPastLastHeight: this.#isPastLastHeight(height) });
  }

  async #reportEvidence({ endpoint: gateway, signal, reportEvent, reportStatus }: Watch<Status>, evidence: Fields): Promise<void> {
    const ledger = this.#getNextLedger();
    const stage = this.#getStage();
    const packet = stage === "credit" ? this.#lookup.location : undefined;
    const isOrderedTooLong = packet && Date.now() - this.#lookup.includedTime > MAX_ORDERED_EVIDENCE_AGE_MS && readBatchHeader(new Reader(packet.batchHeader)).isOrdered;
    if (evidence.ledgerId !== ledger.id || !evidence.header || isOrderedTooLong) return;
    const { header, hasRecentSigners, ...times } = await verifyEvidence(ledger, gateway, evidence, signal);
    if (stage !== this.#getStage()) return;
    const provesAbsence = !!packet && (!!this.#status.declined || provesNoCredit(header, packet, evidence));
    if (!this.#isPastLastHeight(header.height)) {
      if (hasRecentSigners) reportEvent({ kind: "evidence", ...times, provesAbsence });
    } else if (provesAbsence && (await ledger.authenticateHeader(gateway, header, signal).then(() => true, () => false)) && !signal.aborted) {
      this.#isRefundable = true;
      reportStatus(this.#status);
    }
  }

  async #verifyUpdate(gateway: Endpoint, update: Update, signal: AbortSignal): Promise<Status> {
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
      const status = await this.#lookup.getStatus(signal, this.#options.until);
      if (rejection && !NONFINAL_CODES.includes(rejection.code) && !this.#mayFollowExecution(rejection) && !hasReached(status.state, "saved")) throw rejection;
      if (!this.#status.included && !hasReached(status.state, "saved") && this.#lookup.isHistoryPruned) throw this.#createPruningError();
      return isNewer(status, this.#status) ? status : await this.#checkSettlementRetained(signal);
    } catch (error) {
      if (error instanceof UnavailableError) return this.#status;
      throw error;
    }
  }

  /** Reports whether a block that the latest query has not searched may have executed the transaction, and so caused rejection. */
  #mayFollowExecution(rejection: RejectionError): boolean {
    // While the proven sequence is unused, the endpoints that answer queries are behind those that reject.
    if (this.#lookup.sequence) return claimsUsedSequence(rejection);
    return POST_EXECUTION_CODES.includes(rejection.code) && this.#lookup.mayHaveExecuted;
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
    this.#rotation.recordRequest(await pool.askEndpoints({ goal: "took the transaction", initialCount: 1, send, selectResult: ([{ endpoint }]) => endpoint, signal }, others));
  }

  /** Returns null if endpoint accepts the transaction. */
  async #submitTo(endpoint: Endpoint, signal: AbortSignal): Promise<Rejection | null> {
    const rejection = parseRejection(await endpoint.submitTransaction(this.#lookup.source.id, this.#transaction, signal));
    if (isPaymentIdClaim(rejection?.code)) this.#onPaymentIdClaim?.();
    return rejection;
  }
}
