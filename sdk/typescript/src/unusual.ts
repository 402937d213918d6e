// The evident mistakes that signing refuses unless the caller confirms them.

import { RejectionError } from "./errors.ts";

const MAX_USUAL_FEE_MULTIPLE = 1000n;

export interface UnusualOptions {
  /** Signs also for the all-zero receiver, and with a fee above both the amount and 1,000 times the least fee that is needed. */
  confirmUnusual?: boolean;
}

/** Returns the least fee of a transaction with one signature. A payment ID costs one more minimumFee. */
export function computeLeastFee(minimumFee: bigint, hasPaymentId: boolean): bigint {
  return hasPaymentId ? 2n * minimumFee : minimumFee;
}

/** A cancel has no receiver, and its amount is 0. Without minimumFee, any fee passes. */
export function checkUnusual(fields: UnusualOptions & { id?: string; amount: bigint; fee: bigint; minimumFee?: bigint }, receiver?: Uint8Array): void {
  const { id, amount, fee, minimumFee } = fields;
  if (fields.confirmUnusual === true) return;
  const createError = (reason: string) => new RejectionError("invalid_field", `${reason}; set confirmUnusual if that is intended`);
  if (receiver?.every((byte) => byte === 0)) throw createError("receiver is the all-zero address, from which nobody can spend");
  if (minimumFee === undefined) return;
  const leastFee = computeLeastFee(minimumFee > 0n ? minimumFee : 1n, id !== undefined);
  if (fee > amount && fee > MAX_USUAL_FEE_MULTIPLE * leastFee) {
    throw createError(`fee ${fee} is above both the amount ${amount} and ${MAX_USUAL_FEE_MULTIPLE} times the least fee of ${leastFee}`);
  }
}
