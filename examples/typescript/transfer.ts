// Offline signing of a transfer.

import { randomBytes } from "node:crypto";

import { ed25519 } from "@noble/curves/ed25519.js";

import { computeHash, encodeAmount, encodeString, encodeUint, parseAddress } from "./codec.ts";

export const KIND_TRANSFER = 1;
const NONCE_SIZE = 16;

export interface Transfer {
  sourceId: string;
  destinationId: string;
  /** The last source height that can execute the transaction. */
  validUntilHeight: bigint;
  /** A bech32m address of the destination. */
  receiver: string;
  denom: string;
  amount: bigint;
  fee: bigint;
  memo: string;
  channelId: bigint;
  /** The first destination height that can no longer credit the transfer. */
  timeoutHeight: bigint;
}

export interface SignedTransaction {
  id: string;
  encoded: Buffer;
}

/** Each call with a new nonce is a new payment: to retry, resubmit the result instead of signing again. */
export function signTransfer(
  seed: Uint8Array,
  transfer: Transfer,
  nonce: Uint8Array = randomBytes(NONCE_SIZE),
): SignedTransaction {
  const signedBytes = Buffer.concat([
    Buffer.from("PRT1"),
    encodeString(transfer.sourceId),
    ed25519.getPublicKey(seed),
    nonce,
    encodeUint(transfer.validUntilHeight),
    Buffer.of(KIND_TRANSFER),
    parseAddress(transfer.receiver, transfer.destinationId),
    encodeString(transfer.denom),
    encodeAmount(transfer.amount),
    encodeAmount(transfer.fee),
    encodeString(transfer.memo),
    encodeUint(transfer.channelId),
    encodeUint(transfer.timeoutHeight),
  ]);
  return {
    id: computeHash(signedBytes).toString("hex"),
    encoded: Buffer.concat([signedBytes, ed25519.sign(signedBytes, seed)]),
  };
}
