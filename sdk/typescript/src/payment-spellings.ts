// Pays, cancels and finds an ID that has two spellings. It follows decideText, and leaves each single payment ID to completePayment.

import { Backoff, MAX_OUTAGE_BACKOFF_MS } from "./backoff.ts";
import { PaymentConflictError, toError, UnavailableError } from "./errors.ts";
import { completePayment, type Payment } from "./pay.ts";
import { derivePaymentId } from "./payment-id.ts";
import { decideText, describeUse, formatClaimMemo, isClaim, normalizeId, type Spelling, type Verdict } from "./payment-text.ts";
import { findPayment, type LedgerPair, PaymentWaiter } from "./payment-wait.ts";
import type { Status, UnusedId } from "./status.ts";
import { sleep } from "./timers.ts";
import { MAX_VALIDITY_MS } from "./transaction.ts";
import type { WaitOptions } from "./wait.ts";

/** The age from which the spellings are looked up again between signing and submitting. */
const MAX_EVIDENCE_AGE_MS = 1000;

/** Returns the payment or the cancel of one spelling. */
export type PaymentFactory = (id: string) => Payment;

/** Ends the payment of a spelling that a later lookup no longer selects. */
class SelectionChangedError extends Error {}

/** Its winner has the normalized spelling, and may be the payment of this ID or of another. */
export class AmbiguousIdError extends PaymentConflictError {
  constructor(winner: Status) {
    super(winner);
    this.message = `transaction ${winner.id} has used the normalized spelling of the id, under which payout and the custody service pay it; if ids that differ only in spelling are different payments, set exactId`;
  }
}

/** Also returns false for an invalid id, which derivePaymentId refuses. */
export function hasTwoSpellings(id: string): boolean {
  return typeof id === "string" && normalizeId(id) !== id;
}

export class SpelledPayment {
  readonly #ledgers: LedgerPair;
  readonly #sender: string;
  readonly #ids: Record<Spelling, string>;
  readonly #options: WaitOptions;
  #lookupTime = 0;

  constructor(ledgers: LedgerPair, sender: string, id: string, options: WaitOptions) {
    this.#ledgers = ledgers;
    this.#sender = sender;
    this.#ids = { exact: id, normalized: normalizeId(id) };
    this.#options = options;
  }

  /** Returns the result of Client.findPayment. */
  async findStatus(): Promise<Status | UnusedId> {
    const { verdict, found } = await this.#lookUpSpellings();
    if (found instanceof Error) throw found;
    if (found.state === "unused") return found;
    requireOwnPayment(verdict, found, false);
    return verdict.state === "closing" ? { id: found.id, state: "unknown", paymentId: found.paymentId } : found;
  }

  /** Makes the payment of createPayment or, without that, cancels the ID. */
  async completeText(createCancel: PaymentFactory, createPayment?: PaymentFactory): Promise<Status> {
    await this.#ledgers[0].payments.checkActivation(this.#options.signal).catch(ignoreOutage);
    // The cancel or the refund of one spelling is no result yet.
    const { onProgress } = this.#options;
    const reportStatus = (status: Status) => {
      if (!hasEnded(status)) onProgress?.(status);
    };
    const options = { ...this.#options, onProgress: onProgress && reportStatus };
    for (const backoff = new Backoff(); ; ) {
      const { verdict, found } = await this.#lookUpSpellings();
      const id = this.#ids[verdict.spelling];
      if (found instanceof Error) {
        ignoreOutage(found);
        await sleep(backoff.recordFailure(MAX_OUTAGE_BACKOFF_MS), options.signal);
        continue;
      }
      if (found.state !== "unused") requireOwnPayment(verdict, found, !!createPayment);
      if (verdict.state === "closing" || (verdict.state === "open" && !createPayment)) {
        await this.#cancelSpellings(verdict.open, createCancel);
        continue;
      }
      const payment = (createPayment ?? createCancel)(id);
      const isEnded = verdict.state === "cancelled" || verdict.state === "refunded";
      const status = await (verdict.state === "open"
        ? completePayment(this.#ledgers, this.#addConfirmation(payment, verdict), options)
        : new PaymentWaiter(this.#ledgers, payment, isEnded ? this.#options : options).findWinner(0n)
      ).catch((error: unknown) => {
        if (!(error instanceof SelectionChangedError || (error instanceof PaymentConflictError && isClaim(error.winner)))) throw error;
      });
      if (status && status.state !== "unused" && (isEnded || !hasEnded(status))) return status;
    }
  }

  /** Both cancels are submitted at once, since each races a payment. The next lookup shows who has won. */
  async #cancelSpellings(spellings: Spelling[], createCancel: PaymentFactory): Promise<void> {
    const options = { signal: this.#options.signal, until: "saved" } as const;
    const results = await Promise.allSettled(spellings.map((spelling) => completePayment(this.#ledgers, createCancel(this.#ids[spelling]), options)));
    const errors = results.flatMap((result) => (result.status === "rejected" ? [toError(result.reason)] : []));
    // A cancel that has replaced a payment frees the funds that the other may have lacked, so that one is tried again.
    if (errors.length === spellings.length && !errors.some((error) => error instanceof PaymentConflictError)) throw errors[0];
  }

  #addConfirmation(payment: Payment, selected: Verdict): Payment {
    const signTransaction = async () => {
      const transaction = await payment.signTransaction();
      if (Date.now() - this.#lookupTime < MAX_EVIDENCE_AGE_MS) return transaction;
      const { verdict } = await this.#lookUpSpellings();
      if (verdict.state !== "open" || verdict.spelling !== selected.spelling) throw new SelectionChangedError();
      return transaction;
    };
    return { ...payment, signTransaction };
  }

  /** found is the result for verdict.spelling. */
  async #lookUpSpellings(): Promise<{ verdict: Verdict; found: Status | UnusedId | Error }> {
    const { signal } = this.#options;
    const [{ id: ledgerId, config }] = this.#ledgers;
    const findSpelling = (id: string) => findPayment(this.#ledgers, { sender: this.#sender, paymentId: derivePaymentId(id) }, signal).catch(toError);
    const [exact, normalized] = await Promise.all([findSpelling(this.#ids.exact), findSpelling(this.#ids.normalized)]);
    signal?.throwIfAborted();
    this.#lookupTime = Date.now();
    const claimMemo = formatClaimMemo(ledgerId, derivePaymentId(this.#ids.normalized));
    const uses = { exact: describeUse(exact, claimMemo), normalized: describeUse(normalized, claimMemo) };
    const verdict = decideText(uses, BigInt(Math.floor(MAX_VALIDITY_MS / config.blockIntervalMs)));
    return { verdict, found: { exact, normalized }[verdict.spelling] };
  }
}

/** A payer must not adopt the cancel of what may be another ID. */
function requireOwnPayment(verdict: Verdict, found: Status, isPayer: boolean): void {
  if (verdict.state === "reserved") throw new PaymentConflictError(found);
  if (verdict.isAmbiguous && (isPayer || found.state !== "cancelled")) throw new AmbiguousIdError(found);
}

function hasEnded({ state }: Status): boolean {
  return state === "cancelled" || state === "refunded";
}

function ignoreOutage(error: unknown): void {
  if (!(error instanceof UnavailableError)) throw error;
}
