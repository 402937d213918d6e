// Decodes every form under "Transactions" in docs/encoding.md.

import { utf8ToBytes } from "@noble/hashes/utils.js";
import { hex } from "@scure/base";
import { ADDRESS_SIZE, computeHash, decodeWhole, PUBLIC_KEY_SIZE, Reader, requireValid, SIGNATURE_SIZE } from "./codec.ts";
import { RejectionError, toError } from "./errors.ts";
import { formatAddress, getAddress, isValidSignature } from "./keys.ts";
import { Memo } from "./memo.ts";
import { type Network, selectRoute } from "./network.ts";
import { type Operation, OPERATION, readOperation } from "./operation.ts";
import { PAYMENT_ID_SIZE, type PaymentContent } from "./payment-id.ts";

export const MAX_VALIDITY_MS = 300_000;
export const MAX_SEQUENCED_VALIDITY_MS = 5 * 24 * 3_600_000;
export const NONCE_SIZE = 16;
/** A k-of-n account has its threshold here. */
export const SINGLE_KEY_MARKER = 0;
const FORMATS = ["PRT1", "PRT2", "PRT3", "PRT4", "PRM2"] as const;
const MAX_MULTISIG_KEYS = 20;
const MAX_CACHED_SIGNATURES = 16_384;

/** Signing, submitting and each query decode the same transaction. The key is its ID and its signatures. */
const signatureChecks = new Memo<{ isValid: boolean }>(MAX_CACHED_SIGNATURES);

/** Everything that the signatures of a transaction cover. */
export interface TransactionFields {
  /** The transaction's own hash, which does not depend on the signatures. */
  id: string;
  /** `PRT1` is of protocol version 1, and names no network. */
  format: (typeof FORMATS)[number];
  ledgerId: string;
  sender: string;
  /** The sender's key in hexadecimal, or all keys of a k-of-n account. */
  publicKeys: string[];
  /** Present for a k-of-n account. */
  threshold?: number;
  nonce: Uint8Array;
  operation: Operation;
  /** Present if the transaction is signed with an id. See derivePaymentId. */
  paymentId?: string;
  /** What a transaction with a paymentId pays. A cancel has none. */
  content?: PaymentContent;
  /** The heights that can execute the transaction. */
  firstValidHeight: bigint;
  validUntilHeight: bigint;
  /** Present if the transaction is signed with an account sequence. */
  sequence?: { sender: string; number: bigint };
}

export interface SignedTransaction extends TransactionFields {
  /** Store these bytes before submitting them. The other fields follow from them. */
  encoded: Uint8Array;
}

/** Decodes the message that a Signer gets, so that it can display or refuse the transaction. */
export function decodeSignedBytes(network: Network, signedBytes: Uint8Array): TransactionFields {
  return rejectMalformed(() => decodeWhole(signedBytes, (reader) => readFields(reader, network)));
}

/**
 * Decodes a transaction of network. Damaged bytes have another ID, which is provably not included even if the
 * original was paid, so the signatures must be valid.
 */
export function decodeTransaction(network: Network, encoded: Uint8Array): SignedTransaction {
  return rejectMalformed(() => {
    const reader = new Reader(encoded);
    const fields = readFields(reader, network);
    const signedBytes = encoded.subarray(0, encoded.length - reader.remaining.length);
    const signatures = decodeWhole(reader.remaining, (suffix) => readSignatures(suffix, fields));
    const checkSignatures = () => ({ isValid: signatures.every(({ publicKey, signature }) => isValidSignature(hex.decode(publicKey), signedBytes, signature)) });
    if (signatureChecks.getOrCompute(fields.id + hex.encode(reader.remaining), checkSignatures).isValid) return { ...fields, encoded };
    throw new RejectionError("invalid_signature", "the signature does not match the transaction");
  });
}

/** Reports whether a transaction that decodeTransaction has accepted is a transfer. */
export function isTransfer(encoded: Uint8Array): boolean {
  const reader = new Reader(encoded);
  readEnvelope(reader);
  return reader.readByte() === OPERATION.transfer;
}

function rejectMalformed<Value>(decode: () => Value): Value {
  try {
    return decode();
  } catch (error) {
    throw error instanceof RejectionError ? error : new RejectionError("malformed", `transaction: ${toError(error).message}`);
  }
}

function readFields(reader: Reader, network: Network): TransactionFields {
  const start = reader.remaining;
  const { format, ledgerId, account, networkId, sequence, paymentId, nonce, validUntilHeight } = readEnvelope(reader);
  const [source, destination] = selectRoute(network.ledgers, ledgerId);
  if (networkId === undefined ? source.genesisVersion !== 1 : networkId !== source.networkId) {
    throw new RejectionError("wrong_network", `network_id is ${networkId ?? "absent"}, expected ${source.networkId}`);
  }
  const operation = readOperation(reader, source.id, destination.id);
  const isPayment = operation.kind === "transfer" || operation.kind === "send";
  requireValid(isPayment || !!paymentId === (operation.kind === "cancel_payment"), `operation ${operation.kind} ${paymentId ? "cannot have" : "needs"} a payment ID`);
  requireValid(!/^0+$/.test(paymentId ?? ""), "payment_id is zero");
  const windowBlocks = BigInt(Math.floor((sequence ? MAX_SEQUENCED_VALIDITY_MS : MAX_VALIDITY_MS) / source.blockIntervalMs));
  const lowerBounds = [1n, sequence?.validFromHeight ?? 0n, validUntilHeight - windowBlocks];
  const firstValidHeight = lowerBounds.reduce((first, second) => (second > first ? second : first));
  const id = hex.encode(computeHash(start.subarray(0, start.length - reader.remaining.length)));
  const fields: TransactionFields = { id, format, ledgerId, ...account, nonce, operation, firstValidHeight, validUntilHeight };
  if (sequence) fields.sequence = { sender: account.sender, number: sequence.number };
  if (paymentId) fields.paymentId = paymentId;
  if (paymentId && isPayment) {
    const { receiver, denom, amount, memo } = operation;
    fields.content = { receiver, denom, amount, memo, ...(operation.kind === "transfer" && { channelId: operation.channelId }) };
  }
  return fields;
}

/** Reads the fields that precede the operation. */
function readEnvelope(reader: Reader) {
  const prefix = String.fromCharCode(...reader.readFixed(4));
  const format = FORMATS.find((known) => known === prefix);
  requireValid(format, `input does not start with one of ${FORMATS.join(", ")}`);
  const ledgerId = reader.readString();
  const hasThreshold = format === "PRT4" || format === "PRM2";
  const threshold = hasThreshold ? reader.readByte() : SINGLE_KEY_MARKER;
  return {
    format,
    ledgerId,
    account: format === "PRM2" || threshold !== SINGLE_KEY_MARKER ? readMultisigAccount(reader, ledgerId, threshold) : readSingleKey(reader, ledgerId),
    networkId: format === "PRT1" ? undefined : hex.encode(reader.readHash()),
    sequence: (hasThreshold ? reader.readBool() : format === "PRT3") ? { number: reader.readUint(), validFromHeight: reader.readUint() } : undefined,
    paymentId: format === "PRT4" ? hex.encode(reader.readFixed(PAYMENT_ID_SIZE)) : undefined,
    nonce: reader.readFixed(NONCE_SIZE),
    validUntilHeight: reader.readUint(),
  };
}

function readSingleKey(reader: Reader, ledgerId: string) {
  const publicKey = reader.readFixed(PUBLIC_KEY_SIZE);
  return { sender: getAddress(ledgerId, publicKey), publicKeys: [hex.encode(publicKey)] };
}

function readMultisigAccount(reader: Reader, ledgerId: string, threshold: number) {
  const keys = reader.readList(MAX_MULTISIG_KEYS, () => reader.readFixed(PUBLIC_KEY_SIZE));
  const publicKeys = keys.map((key) => hex.encode(key));
  requireValid(threshold >= 1 && threshold <= keys.length, `threshold is ${threshold}, expected 1 to ${keys.length}`);
  requireValid(publicKeys.every((key, index) => index === 0 || publicKeys[index - 1] < key), "the keys of the account are repeated or not in ascending order");
  const address = computeHash(utf8ToBytes("PRM2"), Uint8Array.of(threshold, keys.length), ...keys).subarray(0, ADDRESS_SIZE);
  return { sender: formatAddress(ledgerId, address), publicKeys, threshold };
}

/** The key indexes of a k-of-n account must ascend, so that no key counts twice. */
function readSignatures(reader: Reader, { publicKeys, threshold }: TransactionFields) {
  let previousIndex = -1;
  return Array.from({ length: threshold ?? 1 }, () => {
    const keyIndex = threshold ? reader.readByte() : 0;
    requireValid(keyIndex > previousIndex && keyIndex < publicKeys.length, `key_index is ${keyIndex}, expected ${previousIndex + 1} to ${publicKeys.length - 1}`);
    previousIndex = keyIndex;
    return { publicKey: publicKeys[keyIndex], signature: reader.readFixed(SIGNATURE_SIZE) };
  });
}
