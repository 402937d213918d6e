// The loop of Client.pay and Client.cancelPayment. It stores nothing, and keeps two invariants.
//
//  - Every transaction has the same payment ID, so signing and submitting again are always safe.
//  - It ends only on evidence: the proof of the transaction that used the ID or, after a rejection, a quorum's
//    attestation that the ID is still unused.

import { Backoff, MAX_OUTAGE_BACKOFF_MS } from "./backoff.ts";
import { hasCode, RejectionError, UnavailableError } from "./errors.ts";
import { type Intent, type LedgerPair, PaymentWaiter } from "./payment-wait.ts";
import type { Status } from "./status.ts";
import { sleep } from "./timers.ts";
import type { SignedTransaction } from "./transaction.ts";
import type { WaitOptions } from "./wait.ts";

export interface Payment extends Intent {
  /** The caller chose the fee, so signing again does not raise it. */
  hasFixedFee: boolean;
  signTransaction: () => Promise<SignedTransaction>;
}

export async function completePayment(ledgers: LedgerPair, payment: Payment, options: WaitOptions): Promise<Status> {
  const waiter = new PaymentWaiter(ledgers, payment, options);
  const backoff = new Backoff();
  for (let isRetry = false; ; isRetry = true) {
    if (isRetry) await sleep(backoff.recordFailure(MAX_OUTAGE_BACKOFF_MS), options.signal);
    let transaction: SignedTransaction;
    try {
      transaction = await payment.signTransaction();
    } catch (error) {
      if (error instanceof UnavailableError) continue;
      if (!(error instanceof RejectionError) || hasCode(error, "upgrade_pending")) throw error;
      // An earlier call may have paid before the cause arose, such as a paused denom.
      const found = await waiter.findWinner(0n);
      if (found.state === "unused") throw error;
      return found;
    }
    const status = await waiter.followTransaction(transaction, true, { keepsRejection: true }).catch((error: unknown) => {
      const isStale = hasCode(error, "timeout_passed") || (hasCode(error, "fee_too_low") && !payment.hasFixedFee);
      if (!isStale) throw error;
    });
    if (status?.included) return status;
    if (status && transaction.sequence && ledgers[0].verifiedHeight < transaction.validUntilHeight) {
      throw new RejectionError("wrong_sequence", `another transaction has used sequence ${transaction.sequence.number}`);
    }
  }
}
