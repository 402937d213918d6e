// Offline signing and decoding of transactions.

import { concatBytes, randomBytes, utf8ToBytes } from "@noble/hashes/utils.js";
import { hex } from "@scure/base";
import { ADDRESS_SIZE, computeHash, decodeWhole, encodeAmount, encodeString, encodeUint, PUBLIC_KEY_SIZE, Reader, requireValid, SIGNATURE_SIZE } from "./codec.ts";
import { RejectionError, toError } from "./errors.ts";
import { formatAddress, getAddress, isValidSignature, parseAddress, type Signer } from "./keys.ts";
import { Memo } from "./memo.ts";
import { type Network, selectRoute } from "./network.ts";
import { derivePaymentId, OPERATION_CANCEL, PAYMENT_ID_SIZE, type PaymentContent } from "./payment-id.ts";
import { checkUnusual, type UnusualOptions } from "./unusual.ts";

export const OPERATION_TRANSFER = 1;
export const OPERATION_SEND = 2;
export const MAX_VALIDITY_MS = 300_000;
export const MAX_SEQUENCED_VALIDITY_MS = 5 * 24 * 3_600_000;
const NONCE_SIZE = 16;
const MAX_MEMO_SIZE = 256;
/** A k-of-n account has its threshold here. */
const SINGLE_KEY_MARKER = 0;
const MAX_CACHED_SIGNATURES = 16_384;

/** Signing, submitting and each query decode the same transaction. The key is its ID and its signature. */
const signatureChecks = new Memo<{ isValid: boolean }>(MAX_CACHED_SIGNATURES);

interface Envelope extends UnusualOptions {
  /** The ledger that pays. */
  ledgerId: string;
  /** The last height of that ledger that can execute the transaction. */
  validUntilHeight: bigint;
  /** The caller's identifier. The ledger executes at most one transaction per sender and id. It needs protocol version 4. */
  id?: string;
  /** At least the denom's minimum fee, or twice that with an id. */
  fee: bigint;
  /** The denom's minimum fee. It is not signed, and serves only to detect an unusual fee. */
  minimumFee?: bigint;
  /** Makes it execute only after the signer's lower numbers, and not below validFromHeight. It needs protocol version 3. */
  sequence?: { number: bigint; validFromHeight: bigint };
  /** 16 bytes, by default random. */
  nonce?: Uint8Array;
}

export interface UnsignedTransaction extends Envelope {
  receiver: string;
  denom: string;
  amount: bigint;
  memo?: string;
  /** Makes it a transfer to the other ledger, which can credit it below timeoutHeight. Otherwise it is a send. */
  transfer?: { channelId: bigint; timeoutHeight: bigint };
}

export interface UnsignedCancel extends Envelope {
  id: string;
  feeDenom: string;
}

export interface SignedTransaction {
  /** The transaction's own hash. */
  id: string;
  ledgerId: string;
  sender: string;
  /** Present if the transaction is signed with an id. See derivePaymentId. */
  paymentId?: string;
  /** What a transaction with a paymentId pays. A cancel has none. */
  content?: PaymentContent;
  /** The heights that can execute the transaction. */
  firstValidHeight: bigint;
  validUntilHeight: bigint;
  /** Present if the transaction is signed with an account sequence. */
  sequence?: { sender: string; number: bigint };
  /** Store these bytes before submitting them. The other fields follow from them. */
  encoded: Uint8Array;
}

/** Without an id, each call makes a new payment: to retry, submit the result again instead of signing again. */
export async function signTransaction(network: Network, signer: Signer, transaction: UnsignedTransaction): Promise<SignedTransaction> {
  const { transfer, amount, memo = "" } = transaction;
  const [source, destination] = selectRoute(network.ledgers, transaction.ledgerId);
  const receiver = parseReceiver(transaction, transfer ? destination.id : source.id);
  checkUnusual(transaction, receiver);
  const operation = concatBytes(
    Uint8Array.of(transfer ? OPERATION_TRANSFER : OPERATION_SEND),
    receiver,
    encodeString(transaction.denom),
    encodeAmount(amount),
    encodeAmount(transaction.fee),
    encodeString(memo),
    ...(transfer ? [encodeUint(transfer.channelId), encodeUint(transfer.timeoutHeight)] : []),
  );
  return signOperation(network, signer, transaction, operation);
}

/** Signs a transaction that uses a payment ID and pays nobody. */
export async function signCancel(network: Network, signer: Signer, cancel: UnsignedCancel): Promise<SignedTransaction> {
  derivePaymentId(cancel.id);
  checkUnusual({ ...cancel, amount: 0n });
  return signOperation(network, signer, cancel, concatBytes(Uint8Array.of(OPERATION_CANCEL), encodeString(cancel.feeDenom), encodeAmount(cancel.fee)));
}

/** Returns the address of payment's receiver. It throws if payment is invalid whatever the state of the ledgers. */
export function parseReceiver(payment: Pick<UnsignedTransaction, "receiver" | "amount" | "memo">, receiverLedgerId: string): Uint8Array {
  const { amount, memo = "" } = payment;
  const { ledgerId, address } = parseAddress(payment.receiver);
  if (ledgerId !== receiverLedgerId) throw new RejectionError("wrong_ledger", `receiver has prefix ${ledgerId}, expected ${receiverLedgerId}`);
  requireField(typeof amount === "bigint" && amount > 0n, `amount is ${amount}, expected a positive bigint`);
  // TextEncoder would silently replace an unpaired surrogate.
  const isMemoValid = utf8ToBytes(memo).length <= MAX_MEMO_SIZE && !memo.includes("\0") && !/\p{Surrogate}/u.test(memo);
  requireField(isMemoValid, `memo must be at most ${MAX_MEMO_SIZE} bytes of UTF-8 without U+0000`);
  return address;
}

async function signOperation(network: Network, signer: Signer, envelope: Envelope, operation: Uint8Array): Promise<SignedTransaction> {
  const { ledgerId, id, sequence, nonce = randomBytes(NONCE_SIZE) } = envelope;
  requireField(nonce.length === NONCE_SIZE, `nonce has ${nonce.length} bytes, expected ${NONCE_SIZE}`);
  const identity = [signer.publicKey, hex.decode(selectRoute(network.ledgers, ledgerId)[0].networkId)];
  const sequenceFields = sequence ? [encodeUint(sequence.number), encodeUint(sequence.validFromHeight)] : [];
  const prefix =
    id === undefined
      ? [utf8ToBytes(sequence ? "PRT3" : "PRT2"), encodeString(ledgerId), ...identity, ...sequenceFields]
      : [utf8ToBytes("PRT4"), encodeString(ledgerId), Uint8Array.of(SINGLE_KEY_MARKER), ...identity, Uint8Array.of(sequence ? 1 : 0), ...sequenceFields, hex.decode(derivePaymentId(id))];
  const signedBytes = concatBytes(...prefix, nonce, encodeUint(envelope.validUntilHeight), operation);
  return decodeTransaction(network, concatBytes(signedBytes, await signer.sign(Uint8Array.from(signedBytes))));
}

function requireField(isValid: boolean, message: string): void {
  if (!isValid) throw new RejectionError("invalid_field", message);
}

/**
 * Decodes a single-key transaction of network. Damaged bytes have another ID, which is provably not included
 * even if the original was paid, so the signature must be valid.
 */
export function decodeTransaction(network: Network, encoded: Uint8Array): SignedTransaction {
  const signedBytes = encoded.subarray(0, -SIGNATURE_SIZE);
  const { ledgerId, publicKey, networkId, sequence, paymentId, content, validUntilHeight } = readSignedFields(new Reader(signedBytes), network);
  const signature = encoded.subarray(-SIGNATURE_SIZE);
  const id = hex.encode(computeHash(signedBytes));
  if (!signatureChecks.getOrCompute(id + hex.encode(signature), () => ({ isValid: isValidSignature(publicKey, signedBytes, signature) })).isValid) {
    throw new RejectionError("invalid_signature", "the signature does not match the transaction");
  }
  const [source] = selectRoute(network.ledgers, ledgerId);
  if (networkId !== source.networkId) {
    throw new RejectionError("wrong_network", `network_id is ${networkId}, expected ${source.networkId}`);
  }
  const windowBlocks = BigInt(Math.floor((sequence ? MAX_SEQUENCED_VALIDITY_MS : MAX_VALIDITY_MS) / source.blockIntervalMs));
  const lowerBounds = [1n, sequence?.validFromHeight ?? 0n, validUntilHeight - windowBlocks];
  const firstValidHeight = lowerBounds.reduce((first, second) => (second > first ? second : first));
  const sender = getAddress(ledgerId, publicKey);
  const decoded = { id, ledgerId, sender, firstValidHeight, validUntilHeight, encoded };
  return { ...decoded, ...(sequence && { sequence: { sender, number: sequence.number } }), ...(paymentId && { paymentId }), ...(content && { content }) };
}

/** Reports whether a transaction that decodeTransaction has accepted is a transfer. */
export function isTransfer(encoded: Uint8Array): boolean {
  const reader = new Reader(encoded);
  readEnvelope(reader);
  return reader.readByte() === OPERATION_TRANSFER;
}

/** Reads the fields that precede the operation. */
function readEnvelope(reader: Reader) {
  const format = new TextDecoder().decode(reader.readFixed(4));
  requireValid(["PRT2", "PRT3", "PRT4"].includes(format), "input does not start with PRT2, PRT3 or PRT4");
  const hasPaymentId = format === "PRT4";
  const ledgerId = reader.readString();
  requireValid(!hasPaymentId || reader.readByte() === SINGLE_KEY_MARKER, "the sender is not a single key");
  return {
    ledgerId,
    publicKey: reader.readFixed(PUBLIC_KEY_SIZE),
    networkId: hex.encode(reader.readHash()),
    sequence: (hasPaymentId ? reader.readBool() : format === "PRT3") ? { number: reader.readUint(), validFromHeight: reader.readUint() } : undefined,
    paymentId: hasPaymentId ? hex.encode(reader.readFixed(PAYMENT_ID_SIZE)) : undefined,
    nonce: reader.readFixed(NONCE_SIZE),
    validUntilHeight: reader.readUint(),
  };
}

function readSignedFields(reader: Reader, network: Network) {
  try {
    const fields = readEnvelope(reader);
    requireValid(!/^0+$/.test(fields.paymentId ?? ""), "payment_id is zero");
    return { ...fields, content: fields.paymentId ? decodeWhole(reader.remaining, (operation) => readContent(operation, network, fields.ledgerId)) : undefined };
  } catch (error) {
    throw error instanceof RejectionError ? error : new RejectionError("malformed", `transaction: ${toError(error).message}`);
  }
}

/** Reads the operation of a transaction with a payment ID. Returns undefined for a cancel. */
function readContent(reader: Reader, network: Network, ledgerId: string): PaymentContent | undefined {
  const kind = reader.readByte();
  if (kind === OPERATION_CANCEL) {
    reader.readString(); // fee_denom
    reader.readAmount(); // fee
    return undefined;
  }
  requireValid(kind === OPERATION_TRANSFER || kind === OPERATION_SEND, `operation ${kind} cannot have a payment ID`);
  const receiverLedger = selectRoute(network.ledgers, ledgerId)[kind === OPERATION_TRANSFER ? 1 : 0];
  const payment = { receiver: formatAddress(receiverLedger.id, reader.readFixed(ADDRESS_SIZE)), denom: reader.readString(), amount: reader.readAmount() };
  reader.readAmount(); // fee
  const content = { ...payment, memo: reader.readString() };
  if (kind === OPERATION_SEND) return content;
  const channelId = reader.readUint();
  reader.readUint(); // timeout_height
  return { ...content, channelId };
}
