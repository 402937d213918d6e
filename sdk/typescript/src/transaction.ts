// Offline signing of transactions.

import { concatBytes, randomBytes, utf8ToBytes } from "@noble/hashes/utils.js";
import { hex } from "@scure/base";
import { encodeAmount, encodeString, encodeUint } from "./codec.ts";
import { RejectionError } from "./errors.ts";
import { parseAddress, type Signer } from "./keys.ts";
import { type Network, selectRoute } from "./network.ts";
import { OPERATION } from "./operation.ts";
import { derivePaymentId } from "./payment-id.ts";
import { decodeTransaction, NONCE_SIZE, type SignedTransaction, SINGLE_KEY_MARKER } from "./transaction-decoder.ts";
import { checkUnusual, type UnusualOptions } from "./unusual.ts";

export { decodeTransaction, isTransfer, MAX_SEQUENCED_VALIDITY_MS, MAX_VALIDITY_MS, type SignedTransaction } from "./transaction-decoder.ts";

const MAX_MEMO_SIZE = 256;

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

/** Without an id, each call makes a new payment: to retry, submit the result again instead of signing again. */
export async function signTransaction(network: Network, signer: Signer, transaction: UnsignedTransaction): Promise<SignedTransaction> {
  const { transfer, amount, memo = "" } = transaction;
  const [source, destination] = selectRoute(network.ledgers, transaction.ledgerId);
  const receiver = parseReceiver(transaction, transfer ? destination.id : source.id);
  checkUnusual(transaction, receiver);
  const operation = concatBytes(
    Uint8Array.of(transfer ? OPERATION.transfer : OPERATION.send),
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
  return signOperation(network, signer, cancel, concatBytes(Uint8Array.of(OPERATION.cancelPayment), encodeString(cancel.feeDenom), encodeAmount(cancel.fee)));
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
