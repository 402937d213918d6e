// Makes each confirmed payment at most once, whenever a tab closes and however many are open.
//
//  1. A review gives the payment a random ID, and notes how many payments the store has.
//  2. The confirmation signs one transaction with that ID, and stores it durably. The store refuses it if another tab has
//     added a payment since the review.
//  3. Only then is it submitted. Every tab that finds it unfinished submits the same bytes, which needs no password.
//
// Invariants:
//  - Nothing is submitted that is not stored, and nothing is signed again.
//  - A payment is finished only by a proof. A rejection or a timeout is only shown as a reason.

import { type Balances, type Client, type Denom, formatAmount, getAddress, type Network, parseAmount, type Quote, RejectionError, type SignedTransaction, type Signer, type Status, validateAddress } from "@proofrelay/client";
import { type Intent, isFinished, type Payment, type Store } from "./store.ts";

export const REQUEST_TIMEOUT_MS = 20_000;
const RETRY_DELAY_MS = 5000;
const REPEAT_WARNING_AGE_MS = 24 * 3_600_000;

/** The contents of the form. */
export interface Draft {
  ledgerId: string;
  denom: Denom;
  receiver: string;
  /** A decimal number, or `all` for the balance less the fee. */
  amount: string;
  memo: string;
}

export interface Review {
  intent: Intent;
  sender: string;
  /** Is undefined if the latest quote has failed. */
  arrival?: Omit<Quote, "fee">;
  /** The number of stored payments that the review has considered. */
  paymentCount: number;
  /** A recent payment to the same receiver that this one may repeat by mistake. */
  similar?: Payment;
}

export class Payments {
  readonly #network: Network;
  readonly #client: Client;
  readonly #store: Store;
  /** The indexes of the payments that this tab has begun to follow. */
  readonly #followedIndexes = new Set<number>();

  constructor(network: Network, client: Client, store: Store) {
    this.#network = network;
    this.#client = client;
    this.#store = store;
  }

  async reviewDraft(publicKey: Uint8Array, draft: Draft): Promise<Review> {
    const { ledgerId, denom, memo } = draft;
    const sender = getAddress(ledgerId, publicKey);
    const receiver = validateAddress(this.#network, draft.receiver).address;
    const requestedAmount = draft.amount.trim().toLowerCase() === "all" ? undefined : parseAmount(draft.amount, denom);
    if (requestedAmount === 0n) throw new Error("the amount must be above 0");
    const id = crypto.randomUUID();
    const options = { signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) };
    const payments = await this.#store.listPayments();
    const [{ fee, ...arrival }, balances] = await Promise.all([
      this.#client.quotePayment({ ledgerId, receiver, denom: denom.name, id }, options),
      this.#client.getBalances(sender, options),
    ]);
    const pending = payments.filter((payment) => payment.state === "pending" && payment.sender === sender && payment.unit.name === denom.name);
    const balance = await this.#computeAvailable(balances, denom, pending, options.signal);
    const amount = requestedAmount ?? balance - fee;
    if (amount <= 0n || amount + fee > balance) {
      const note = pending.length > 0 ? " after pending payments" : "";
      throw new Error(`your balance of ${formatAmount(balance, denom)}${note} does not cover the amount and the fee of ${formatAmount(fee, denom)}`);
    }
    const intent = { id, ledgerId, receiver, unit: { name: denom.name, symbol: denom.symbol, decimals: denom.decimals }, amount, fee, memo };
    await this.#checkIntent(publicKey, intent, options.signal);
    const similar = payments.findLast((payment) => payment.sender === sender && isSimilar(payment, intent));
    return { intent, sender, arrival, paymentCount: payments.length, similar };
  }

  /** Returns the balance of denom less those of pending that a block above its height has executed or can execute. */
  async #computeAvailable({ height, amounts }: Balances, denom: Denom, pending: Payment[], signal: AbortSignal): Promise<bigint> {
    // The stored state can be behind the balance, so the statuses are queried after it.
    const statuses = await this.#client.getStatuses(pending, { signal });
    return pending.reduce((available, { amount, fee }, index) => {
      const { state, included } = statuses[index];
      const isOutstanding = included ? included.height > height && state !== "cancelled" : state === "unknown" || state === "pending";
      // The ledger refuses a payment that the balance does not cover.
      return isOutstanding && amount + fee <= available ? available - amount - fee : available;
    }, amounts.get(denom.name) ?? 0n);
  }

  /** The next block of each ledger decides the arrival, so a quote is outdated within seconds. */
  quoteArrival({ id, ledgerId, receiver, unit }: Intent, signal: AbortSignal): Promise<Quote> {
    return this.#client.quotePayment({ id, ledgerId, receiver, denom: unit.name }, { signal });
  }

  /** Signs and stores the payment, unless signal aborts first. The store's announcement then makes each tab call followUnfinished. */
  async confirmReview(signer: Signer, { intent, sender, paymentCount }: Review, signal: AbortSignal): Promise<void> {
    const { id, encoded } = await this.#signIntent(signer, intent, signal);
    signal.throwIfAborted();
    await this.#store.addPayment({ ...intent, index: paymentCount, sender, confirmationTime: new Date(), encoded, transactionId: id, state: "pending" });
  }

  followUnfinished(payments: Payment[]): void {
    for (const payment of payments) {
      if (isFinished(payment) || this.#followedIndexes.has(payment.index)) continue;
      this.#followedIndexes.add(payment.index);
      void this.#followPayment(payment);
    }
  }

  /** Runs every check of signing, and stops before the signature. So the user learns of a refusal before entering the password. */
  async #checkIntent(publicKey: Uint8Array, intent: Intent, signal: AbortSignal): Promise<void> {
    const stopError = new Error("the checks have passed");
    await this.#signIntent({ publicKey, sign: () => Promise.reject(stopError) }, intent, signal).catch((error: unknown) => {
      if (error !== stopError) throw error;
    });
  }

  #signIntent(signer: Signer, intent: Intent, signal: AbortSignal): Promise<SignedTransaction> {
    const request = { ...intent, denom: intent.unit.name };
    const isSend = validateAddress(this.#network, intent.receiver).ledgerId === intent.ledgerId;
    return isSend ? this.#client.signSend(signer, request, { signal }) : this.#client.signTransfer(signer, request, { signal });
  }

  async #followPayment({ index, encoded }: Payment): Promise<void> {
    const storeStatus = ({ state, declined }: Status) => {
      const reason = declined && `The receiving ledger declined it (${declined.cause.replaceAll("_", " ")}).`;
      return state === "unknown" || state === "pending" ? undefined : this.#store.updatePayment(index, state, reason, declined?.refundTime);
    };
    const options = { until: "credited", onProgress: (status: Status) => void storeStatus(status) } as const;
    for (let isRejected = false; ; ) {
      try {
        await storeStatus(await (isRejected ? this.#client.wait({ encoded }, options) : this.#client.submitAndWait({ encoded }, options)));
        return;
      } catch (error) {
        // A rejected transaction can still execute until it expires, so the wait continues.
        isRejected ||= error instanceof RejectionError;
        const reason = error instanceof RejectionError ? `The ledger refused it (${error.code.replaceAll("_", " ")}).` : (error as Error).message;
        await this.#store.updatePayment(index, "pending", reason).catch(() => undefined);
        await new Promise((resolve) => setTimeout(resolve, RETRY_DELAY_MS));
      }
    }
  }
}

/** An unfinished payment is similar whatever its amount, since `all` gives another one each time. */
function isSimilar(payment: Payment, { receiver, unit, amount }: Intent): boolean {
  if (payment.receiver !== receiver || payment.unit.name !== unit.name) return false;
  const hasPaid = ["credited", "acknowledged", "executed"].includes(payment.state);
  return !isFinished(payment) || (hasPaid && payment.amount === amount && Date.now() - payment.confirmationTime.getTime() < REPEAT_WARNING_AGE_MS);
}
