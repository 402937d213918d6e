// Offline signing and decoding of transactions.

import { equalBytes } from "@noble/curves/utils.js";
import { concatBytes, randomBytes, utf8ToBytes } from "@noble/hashes/utils.js";
import { hex } from "@scure/base";
import { computeHash, encodeAmount, encodeString, encodeUint, PUBLIC_KEY_SIZE, Reader, SIGNATURE_SIZE } from "./codec.ts";
import { RejectionError, toError } from "./errors.ts";
import { getAddress, isValidSignature, parseAddress, type Signer } from "./keys.ts";
import { type Network, selectRoute } from "./network.ts";

export const OPERATION_TRANSFER = 1;
export const OPERATION_SEND = 2;
export const MAX_VALIDITY_MS = 300_000;
export const MAX_SEQUENCED_VALIDITY_MS = 5 * 24 * 3_600_000;
const NONCE_SIZE = 16;
const MAX_MEMO_SIZE = 256;

export interface UnsignedTransaction {
  /** The ledger that pays. */
  ledgerId: string;
  /** The last height of that ledger that can execute the transaction. */
  validUntilHeight: bigint;
  receiver: string;
  denom: string;
  amount: bigint;
  fee: bigint;
  memo?: string;
  /** Makes it a transfer to the other ledger, which can credit it below timeoutHeight. Otherwise it is a send. */
  transfer?: { channelId: bigint; timeoutHeight: bigint };
  /** Makes it execute only after the signer's lower numbers, and not below validFromHeight. It needs protocol version 3. */
  sequence?: { number: bigint; validFromHeight: bigint };
  /** 16 bytes, by default random. */
  nonce?: Uint8Array;
}

export interface SignedTransaction {
  id: string;
  ledgerId: string;
  /** The heights that can execute the transaction. */
  firstValidHeight: bigint;
  validUntilHeight: bigint;
  /** Present if the transaction is signed with an account sequence. */
  sequence?: { sender: string; number: bigint };
  /** Store these bytes before submitting them. The other fields follow from them. */
  encoded: Uint8Array;
}

/** Each call makes a new payment. To retry, submit the result again instead of signing again. */
export async function signTransaction(network: Network, signer: Signer, transaction: UnsignedTransaction): Promise<SignedTransaction> {
  const { ledgerId, transfer, sequence, amount, memo = "", nonce = randomBytes(NONCE_SIZE) } = transaction;
  const [source, destination] = selectRoute(network.ledgers, ledgerId);
  const receiver = parseAddress(transaction.receiver);
  const receiverLedgerId = transfer ? destination.id : source.id;
  if (receiver.ledgerId !== receiverLedgerId) {
    throw new RejectionError("wrong_ledger", `receiver has prefix ${receiver.ledgerId}, expected ${receiverLedgerId}`);
  }
  requireField(typeof amount === "bigint" && amount > 0n, `amount is ${amount}, expected a positive bigint`);
  requireField(nonce.length === NONCE_SIZE, `nonce has ${nonce.length} bytes, expected ${NONCE_SIZE}`);
  // TextEncoder would silently replace an unpaired surrogate.
  const isMemoValid = utf8ToBytes(memo).length <= MAX_MEMO_SIZE && !memo.includes("\0") && !/\p{Surrogate}/u.test(memo);
  requireField(isMemoValid, `memo must be at most ${MAX_MEMO_SIZE} bytes of UTF-8 without U+0000`);

  const signedBytes = concatBytes(
    utf8ToBytes(sequence ? "PRT3" : "PRT2"),
    encodeString(ledgerId),
    signer.publicKey,
    hex.decode(source.networkId),
    ...(sequence ? [encodeUint(sequence.number), encodeUint(sequence.validFromHeight)] : []),
    nonce,
    encodeUint(transaction.validUntilHeight),
    Uint8Array.of(transfer ? OPERATION_TRANSFER : OPERATION_SEND),
    receiver.address,
    encodeString(transaction.denom),
    encodeAmount(amount),
    encodeAmount(transaction.fee),
    encodeString(memo),
    ...(transfer ? [encodeUint(transfer.channelId), encodeUint(transfer.timeoutHeight)] : []),
  );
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
  const { ledgerId, publicKey, networkId, sequence, validUntilHeight } = readSignedFields(new Reader(signedBytes));
  if (!isValidSignature(publicKey, signedBytes, encoded.subarray(-SIGNATURE_SIZE))) {
    throw new RejectionError("invalid_signature", "the signature does not match the transaction");
  }
  const [source] = selectRoute(network.ledgers, ledgerId);
  if (networkId !== source.networkId) {
    throw new RejectionError("wrong_network", `network_id is ${networkId}, expected ${source.networkId}`);
  }
  const windowBlocks = BigInt(Math.floor((sequence ? MAX_SEQUENCED_VALIDITY_MS : MAX_VALIDITY_MS) / source.blockIntervalMs));
  const lowerBounds = [1n, sequence?.validFromHeight ?? 0n, validUntilHeight - windowBlocks];
  const firstValidHeight = lowerBounds.reduce((first, second) => (second > first ? second : first));
  const decoded = { id: hex.encode(computeHash(signedBytes)), ledgerId, firstValidHeight, validUntilHeight, encoded };
  return sequence ? { ...decoded, sequence: { sender: getAddress(ledgerId, publicKey), number: sequence.number } } : decoded;
}

function readSignedFields(reader: Reader) {
  try {
    const isSequenced = equalBytes(reader.remaining.subarray(0, 4), utf8ToBytes("PRT3"));
    reader.readFormat(isSequenced ? "PRT3" : "PRT2");
    return {
      ledgerId: reader.readString(),
      publicKey: reader.readFixed(PUBLIC_KEY_SIZE),
      networkId: hex.encode(reader.readHash()),
      sequence: isSequenced ? { number: reader.readUint(), validFromHeight: reader.readUint() } : undefined,
      nonce: reader.readFixed(NONCE_SIZE),
      validUntilHeight: reader.readUint(),
    };
  } catch (error) {
    throw new RejectionError("malformed", `transaction: ${toError(error).message}`);
  }
}
