import { RejectionError } from "./errors.ts";
import { computeLeastFee } from "./unusual.ts";

/** Its fee, 512 times the least, is never an evident mistake. */
const MAX_FEE_CLASS = 9;

/** The default of maxFeeMultiple. */
const DEFAULT_MAX_FEE_MULTIPLE = 4;

export interface FeeOptions {
  /**
   * Caps a default fee at this many times the least fee, by default 4. A default fee exceeds the least one only while a
   * quorum of endpoints estimates that the next block needs more. With 1, it never does.
   */
  maxFeeMultiple?: number;
}

/** Returns the fee class of an endpoint's tip. An invalid or missing value counts as 0. */
export function parseFeeClass(value: unknown): number {
  return typeof value === "number" && Number.isInteger(value) && value > 0 ? Math.min(value, MAX_FEE_CLASS) : 0;
}

/** Returns the least fee of feeClass, or of the highest class within the cap. */
export function selectDefaultFee(minimumFee: bigint, feeClass: number, request: FeeOptions & { id?: string }): bigint {
  const { maxFeeMultiple = DEFAULT_MAX_FEE_MULTIPLE } = request;
  if (!Number.isInteger(maxFeeMultiple) || maxFeeMultiple < 1) {
    throw new RejectionError("invalid_field", `maxFeeMultiple is ${String(maxFeeMultiple)}, expected an integer of at least 1`);
  }
  return computeLeastFee(minimumFee, request.id !== undefined) << BigInt(Math.min(feeClass, Math.floor(Math.log2(maxFeeMultiple))));
}
