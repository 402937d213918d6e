// A transaction with a payment ID loses if another transaction uses that ID first. The loser's own result, that it is
// never executed, would invite its sender to pay again, so a query or a wait reports the winner instead.
//
// A wait looks up the ID only once an endpoint claims that it is used or pending, or if the wait submits nothing and so
// gets no such claim. A payment without a competitor therefore sends the same requests as one without an ID.

import { Backoff, MAX_OUTAGE_BACKOFF_MS, retryQuery } from "./backoff.ts";
import { HistoryPrunedError, LagError, PaymentConflictError, RejectionError, UnavailableError } from "./errors.ts";
import type { Ledger } from "./ledger.ts";
import { Lookup } from "./lookup.ts";
import { addRecord, isConflict, type PaymentContent } from "./payment-id.ts";
import { hasReached, isNewer, type Status, type UnusedId } from "./status.ts";
import { CANCELLATION, onAbort, sleep } from "./timers.ts";
import type { SignedTransaction } from "./transaction.ts";
import { Waiter, type WaitOptions } from "./wait.ts";

/** The paying ledger, and then the other one. */
export type LedgerPair = [Ledger, Ledger];

/** What a caller intends to do with one payment ID. content is undefined for a cancel. */
export interface Intent {
  sender: string;
  paymentId: string;
  content?: PaymentContent;
}

/** Returns the proven status of the transaction that used the ID of intent, unless a quorum attests that none has. */
export async function findPayment(ledgers: LedgerPair, { sender, paymentId }: Intent, signal?: AbortSignal): Promise<Status | UnusedId> {
  const finding = await ledgers[0].payments.findRecord(sender, paymentId, signal);
  if ("unusedHeight" in finding) return { state: "unused", paymentId, ...finding };
  const lookup = new Lookup(ledgers, finding.transactionId);
  lookup.recordedHeight = finding.height;
  return retryQuery(async () => {
    const status = await lookup.getStatus(signal);
    if (status.included) return addRecord(status, finding);
    const message = `transaction ${status.id} used payment ID ${paymentId}, but no endpoint shows its payment`;
    throw new UnavailableError([new LagError(message)], message);
  }, signal);
}

/** Returns the status of transaction or, if it has lost its payment ID, that of the winner or the state `conflict`. */
export async function getPaymentStatus(ledgers: LedgerPair, transaction: SignedTransaction & Intent, signal?: AbortSignal, isBulk = false): Promise<Status> {
  const { id, paymentId, content, validUntilHeight } = transaction;
  const status = { ...(await new Lookup(ledgers, transaction, isBulk).getStatus(signal)), paymentId };
  if (status.included) return status;
  // This follows the query, so `not_included` stands only for an ID that was still unused after the expiry.
  const found = await findPayment(ledgers, transaction, signal).catch((error: unknown) => {
    if (!(error instanceof UnavailableError) || status.state === "not_included") throw error;
  });
  if (!found) return status;
  if (found.state === "unused") return found.unusedHeight >= validUntilHeight ? { ...status, state: "not_included" } : status;
  return isConflict(content, found) ? { id, state: "conflict", paymentId, winner: found } : found;
}

/** Follows one payment ID, through any number of its transactions. */
export class PaymentWaiter {
  readonly #ledgers: LedgerPair;
  readonly #intent: Intent;
  readonly #options: WaitOptions;
  #reported?: Status;

  constructor(ledgers: LedgerPair, intent: Intent, options: WaitOptions) {
    this.#ledgers = ledgers;
    this.#intent = intent;
    this.#options = options;
  }

  /**
   * Returns the status of the transaction that uses the ID, or `not_included` if the ID is unused after transaction has expired.
   * With keepsRejection, an expiry does not replace a rejection, which the next transaction would get too.
   */
  async followTransaction(transaction: SignedTransaction, isSubmitting: boolean, { keepsRejection = false } = {}): Promise<Status> {
    const result = await this.#raceTransaction(transaction, isSubmitting).catch((error: unknown) => {
      if (!(error instanceof RejectionError || error instanceof HistoryPrunedError) || this.#reported?.included) throw error;
      return error;
    });
    if (!(result instanceof Error) && result.included) return this.#followWinner(result);
    // The cause of a rejection may be a pooled transaction with the same ID, which the next block executes.
    const found = await this.findWinner(result instanceof RejectionError ? this.#ledgers[0].verifiedHeight + 1n : 0n);
    if (found.state !== "unused") return found;
    if (keepsRejection && result instanceof RejectionError) throw result;
    if (result instanceof Error && found.unusedHeight < transaction.validUntilHeight) throw result;
    return { id: transaction.id, state: "not_included", paymentId: found.paymentId };
  }

  /** Follows the transaction that has used the ID, unless the ID is unused at minHeight or later. */
  async findWinner(minHeight: bigint): Promise<Status | UnusedId> {
    const found = await this.#pollPayment(minHeight, this.#options.signal);
    return found.state === "unused" ? found : this.#followWinner(found);
  }

  /** Returns the result of the wait for transaction, or the winner if a lookup finds one first. */
  async #raceTransaction(transaction: SignedTransaction, isSubmitting: boolean): Promise<Status> {
    const waitController = new AbortController();
    const lookupController = new AbortController();
    let startLookups: () => void = () => undefined;
    const claim = new Promise<void>((resolve) => (startLookups = resolve));
    const onProgress = (status: Status) => {
      if (status.included) lookupController.abort(CANCELLATION);
      if (status.state !== "not_included") this.#reportStatus(status);
    };
    const options = { ...this.#options, signal: waitController.signal, onProgress };
    const waiter = new Waiter(new Lookup(this.#ledgers, transaction), options, {
      encoded: isSubmitting ? transaction.encoded : undefined,
      onPaymentIdClaim: startLookups,
      needsEveryState: !!this.#options.onProgress,
    });
    const removeListener = onAbort(this.#options.signal, (reason) => waitController.abort(reason));
    const ownResult = waiter.run();
    const findWinner = async () => {
      if (isSubmitting) await claim;
      const found = await this.#pollPayment(undefined, lookupController.signal).catch((error: unknown) => {
        if (!lookupController.signal.aborted) throw error;
      });
      return found && found.state !== "unused" ? found : ownResult;
    };
    try {
      return await Promise.race([ownResult, findWinner()]);
    } finally {
      removeListener();
      waitController.abort(CANCELLATION);
      lookupController.abort(CANCELLATION);
    }
  }

  /** Looks up the ID now and after each block, through outages, until it is used or, with minHeight, unused at that height. */
  async #pollPayment(minHeight: bigint | undefined, signal?: AbortSignal): Promise<Status | UnusedId> {
    const [source] = this.#ledgers;
    const backoff = new Backoff();
    for (let previousHeight = 0n; ; ) {
      signal?.throwIfAborted();
      const found = await findPayment(this.#ledgers, this.#intent, signal).catch((error: unknown) => {
        if (!(error instanceof UnavailableError)) throw error;
      });
      if (found && (found.state !== "unused" || (minHeight !== undefined && found.unusedHeight >= minHeight))) return found;
      if (found && found.unusedHeight > previousHeight) backoff.recordSuccess();
      else await sleep(backoff.recordFailure(MAX_OUTAGE_BACKOFF_MS), signal);
      if (!found) continue;
      previousHeight = found.unusedHeight;
      await source.payments.waitForBlockAfter(previousHeight, signal);
    }
  }

  async #followWinner(winner: Status): Promise<Status> {
    if (isConflict(this.#intent.content, winner)) throw new PaymentConflictError(winner);
    this.#reportStatus(winner);
    if (hasReached(winner.state, this.#options.until)) return addRecord(winner, this.#intent);
    const options = { ...this.#options, onProgress: (status: Status) => this.#reportStatus(status) };
    return addRecord(await new Waiter(new Lookup(this.#ledgers, winner.id), options).run(), this.#intent);
  }

  #reportStatus(status: Status): void {
    if (this.#reported && !isNewer(status, this.#reported)) return;
    this.#reported = addRecord(status, this.#intent);
    this.#options.onProgress?.(this.#reported);
  }
}
