// Payment IDs. A ledger executes at most one transaction per sender and payment ID, ever.

import { utf8ToBytes } from "@noble/hashes/utils.js";
import { hex } from "@scure/base";
import { ADDRESS_SIZE, computeHash, type Reader } from "./codec.ts";
import { RejectionError } from "./errors.ts";
import { formatAddress } from "./keys.ts";
import { OPERATION } from "./operation.ts";
import type { ProvenCancel, ProvenPayment, Status } from "./status.ts";

export const PAYMENT_ID_SIZE = 16;
const CONTENT_FIELDS = ["receiver", "denom", "amount", "memo", "channelId"] as const;

/** What two transactions must share to be the same payment. A send has no channelId. */
export type PaymentContent = Pick<ProvenPayment, (typeof CONTENT_FIELDS)[number]>;

/** An element of the event payments_recorded. */
export interface PaymentRecord {
  sender: string;
  paymentId: string;
  transactionId: string;
  cancel?: ProvenCancel;
}

/** Returns the hexadecimal payment ID of the caller's identifier. That is exact, so letter case and spaces count. */
export function derivePaymentId(identifier: string): string {
  // TextEncoder would replace an unpaired surrogate, and so give two identifiers one ID.
  if (typeof identifier !== "string" || identifier === "" || /\p{Surrogate}/u.test(identifier)) {
    throw new RejectionError("invalid_field", "id must be a non-empty string without an unpaired surrogate");
  }
  return hex.encode(computeHash(utf8ToBytes(`PRI4${identifier}`)).subarray(0, PAYMENT_ID_SIZE));
}

/** Reports whether winner, which used a payment ID, pays something other than content. That is undefined for a cancel. */
export function isConflict(content: PaymentContent | undefined, { payment }: Status): boolean {
  return !!payment && CONTENT_FIELDS.some((field) => payment[field] !== content?.[field]);
}

/** Reports whether a rejection's code claims that another transaction has used the payment ID, or is about to. */
export function isPaymentIdClaim(code: unknown): boolean {
  return code === "payment_id_used" || code === "payment_id_pending";
}

export function readPaymentRecord(reader: Reader, ledgerId: string): PaymentRecord {
  const sender = formatAddress(ledgerId, reader.readFixed(ADDRESS_SIZE));
  const record = { sender, paymentId: hex.encode(reader.readFixed(PAYMENT_ID_SIZE)), transactionId: hex.encode(reader.readHash()) };
  return reader.readByte() === OPERATION.cancelPayment ? { ...record, cancel: { sender, feeDenom: reader.readString(), fee: reader.readAmount() } } : record;
}

/** Completes the status of the transaction that record names. */
export function addRecord<Proven extends Status>(status: Proven, { paymentId, cancel }: Pick<PaymentRecord, "paymentId" | "cancel">): Proven {
  return { ...status, paymentId, ...(cancel && { cancel }) };
}
