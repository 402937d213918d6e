// Proofs of a ledger's state entries and of balances. Keys and positions are built here, never taken from a proof.

import { equalBytes } from "@noble/curves/utils.js";
import { utf8ToBytes } from "@noble/hashes/utils.js";
import { hex } from "@scure/base";
import { ADDRESS_SIZE, computeHash, decodeWhole, encodeBytes, HASH_SIZE, Reader, requireEqual, requireValid } from "./codec.ts";
import { hashLeaf } from "./merkle.ts";
import { Message } from "./protobuf.ts";

export const PARAMETERS_KEY = Uint8Array.of(6);
export const VERSION_KEY = Uint8Array.of(11);
const COMMITMENT_KEY_PREFIX = 1;
const RECEIPT_KEY_PREFIX = 3;
const RECEIVE_STATE_KEY_PREFIX = 4;
const SEQUENCE_KEY_PREFIX = 9;
const FLOW_USAGE_KEY_PREFIX = 12;
export const MAX_DENOMS = 256;
const MAX_STATE_PROOF_SIZE = 80 << 10;
/** Field numbers of ICS-23's CommitmentProof, NonExistenceProof, ExistenceProof and InnerOp. */
const ICS23 = { exist: 1, nonexist: 2, left: 2, right: 3, key: 1, value: 2, path: 4, prefix: 2, suffix: 3 };

interface StateEntry {
  key: Uint8Array;
  value: Uint8Array;
}

export interface Denom {
  name: string;
  minimumFee: bigint;
  /** 10^decimals base units are 1 symbol. It may be empty. Client.getDenoms gives a voucher the values of its home ledger. */
  symbol: string;
  decimals: number;
  paused: boolean;
  flowLimit: { windowSeconds: bigint; maxOutflow: bigint; maxInflow: bigint };
}

function decodeStateProof(proof: Uint8Array, fieldNumber: number): Message {
  requireValid(proof.length <= MAX_STATE_PROOF_SIZE, `proof has ${proof.length} bytes, expected at most ${MAX_STATE_PROOF_SIZE}`);
  return new Message(new Message(proof).getBytes(fieldNumber));
}

/** Returns the position of the entry: from the root down, 0 for each left child and 1 for each right one. */
function verifyExistence(protocolRoot: Uint8Array, { key, value }: StateEntry, existence: Message): string {
  let node = hashLeaf(encodeBytes(key), encodeBytes(computeHash(value)));
  let position = "";
  for (const encodedStep of existence.listBytes(ICS23.path)) {
    const step = new Message(encodedStep);
    const prefix = step.getBytes(ICS23.prefix);
    const suffix = step.getBytes(ICS23.suffix);
    const hasOneSibling = prefix.length + suffix.length === 1 + HASH_SIZE && (prefix.length === 1 || suffix.length === 0);
    requireValid(prefix[0] === 1 && hasOneSibling, "proof step is not an inner node of a binary tree");
    node = computeHash(prefix, node, suffix);
    position = (suffix.length === 0 ? "1" : "0") + position;
  }
  requireEqual("protocol_root", node, protocolRoot);
  return position;
}

export function verifyEntry(protocolRoot: Uint8Array, entry: StateEntry, proof: Uint8Array): void {
  verifyExistence(protocolRoot, entry, decodeStateProof(proof, ICS23.exist));
}

/** Verifies that key lies between two adjacent entries, below the first one or above the last. */
function verifyAbsence(protocolRoot: Uint8Array, key: Uint8Array, proof: Uint8Array): void {
  const absence = decodeStateProof(proof, ICS23.nonexist);
  const verifyNeighbor = (fieldNumber: number) => {
    const existence = new Message(absence.getBytes(fieldNumber));
    const entry = { key: existence.getBytes(ICS23.key), value: existence.getBytes(ICS23.value) };
    return { key: hex.encode(entry.key), position: verifyExistence(protocolRoot, entry, existence) };
  };
  if (absence.getBytes(ICS23.right).length === 0) {
    const last = verifyNeighbor(ICS23.left);
    requireValid(!last.position.includes("0") && last.key < hex.encode(key), "the proof's only neighbor is not the last entry, below the key");
    return;
  }
  const right = verifyNeighbor(ICS23.right);
  if (!right.position.includes("1") && hex.encode(key) < right.key) return;
  const left = verifyNeighbor(ICS23.left);
  // Below their last common node, left is the last leaf of one subtree, and right the first of the other.
  const isAdjacent = left.position.replace(/01*$/, "|") === right.position.replace(/10*$/, "|");
  requireValid(isAdjacent && left.key < hex.encode(key) && hex.encode(key) < right.key, "the proof's neighbors do not enclose the key");
}

function buildStateKey(prefix: number, ...numbers: bigint[]): Uint8Array {
  const key = new DataView(new ArrayBuffer(1 + 8 * numbers.length));
  key.setUint8(0, prefix);
  numbers.forEach((number, index) => key.setBigUint64(1 + 8 * index, number));
  return new Uint8Array(key.buffer);
}

export function buildCommitmentKey({ streamId, batchIndex }: { streamId: bigint; batchIndex: bigint }): Uint8Array {
  return buildStateKey(COMMITMENT_KEY_PREFIX, streamId, batchIndex);
}

export function buildReceiptKey({ streamId, batchIndex }: { streamId: bigint; batchIndex: bigint }): Uint8Array {
  return buildStateKey(RECEIPT_KEY_PREFIX, streamId, batchIndex);
}

export function buildReceiveStateKey({ streamId }: { streamId: bigint }): Uint8Array {
  return buildStateKey(RECEIVE_STATE_KEY_PREFIX, streamId);
}

export function buildFlowUsageKey(pageIndex: number): Uint8Array {
  return buildStateKey(FLOW_USAGE_KEY_PREFIX, BigInt(pageIndex));
}

export function buildSequenceKey(address: Uint8Array): Uint8Array {
  return Uint8Array.of(SEQUENCE_KEY_PREFIX, ...address);
}

/** Is verifyEntry, except that an empty value needs a proof that the key is absent. */
export function verifyOptionalEntry(protocolRoot: Uint8Array, entry: StateEntry, proof: Uint8Array): void {
  if (entry.value.length === 0) verifyAbsence(protocolRoot, entry.key, proof);
  else verifyEntry(protocolRoot, entry, proof);
}

/** Returns the next account sequence of address. value is empty while that is 0. */
export function verifySequence(protocolRoot: Uint8Array, address: Uint8Array, value: Uint8Array, proof: Uint8Array): bigint {
  verifyOptionalEntry(protocolRoot, { key: buildSequenceKey(address), value }, proof);
  return value.length === 0 ? 0n : decodeWhole(value, (reader) => reader.readUint());
}

/** A ledger's protocol version. Both fields are 0 before version 3. */
export interface ActiveVersion {
  version: bigint;
  firstHeight: bigint;
}

export function verifyVersion(protocolRoot: Uint8Array, value: Uint8Array, proof: Uint8Array): ActiveVersion {
  verifyOptionalEntry(protocolRoot, { key: VERSION_KEY, value }, proof);
  if (value.length === 0) return { version: 0n, firstHeight: 0n };
  return decodeWhole(value, (reader) => ({ version: reader.readUint(), firstHeight: reader.readUint() }));
}

/** Returns the denoms of the encoded parameters, in the order of their indexes. */
export function verifyDenoms(protocolRoot: Uint8Array, parameters: Uint8Array, proof: Uint8Array): Denom[] {
  verifyEntry(protocolRoot, { key: PARAMETERS_KEY, value: parameters }, proof);
  return decodeDenoms(parameters);
}

export function decodeDenoms(parameters: Uint8Array): Denom[] {
  return decodeWhole(parameters, readDenoms);
}

function readDenoms(reader: Reader): Denom[] {
  reader.readUint(); // max_transactions_per_second
  reader.readUint(); // channel_deposit_multiplier
  return reader.readList(MAX_DENOMS, () => readDenom(reader));
}

export function readDenom(reader: Reader): Denom {
  return {
    name: reader.readString(),
    minimumFee: reader.readAmount(),
    symbol: reader.readString(),
    decimals: reader.readByte(),
    paused: reader.readBool(),
    flowLimit: { windowSeconds: reader.readUint(), maxOutflow: reader.readAmount(), maxInflow: reader.readAmount() },
  };
}

/** Returns every nonzero balance of address, by denom index. */
export function verifyBalances(balancesRoot: Uint8Array, address: Uint8Array, proof: Uint8Array): Map<number, bigint> {
  const reader = new Reader(proof);
  const depth = reader.readByte();
  requireValid(depth <= 8 * ADDRESS_SIZE, `balance proof has depth ${depth}, expected at most ${8 * ADDRESS_SIZE}`);
  const siblings = Array.from({ length: depth }, () => reader.readHash());
  const root = siblings.reduceRight((node, sibling, level) => {
    const isRightChild = (address[level >> 3] & (0x80 >> level % 8)) !== 0;
    return computeHash(utf8ToBytes("proofrelay/balance-node/v1"), ...(isRightChild ? [sibling, node] : [node, sibling]));
  }, computeHash(utf8ToBytes("proofrelay/balance-leaf/v1"), reader.remaining));
  requireEqual("balances_root", root, balancesRoot);

  const balances = new Map<number, bigint>();
  while (reader.remaining.length > 0) {
    const isOwnRecord = equalBytes(reader.readFixed(ADDRESS_SIZE), address);
    const record = new Reader(reader.readFixed((reader.readByte() << 8) | reader.readByte()));
    while (isOwnRecord && record.remaining.length > 0) balances.set(record.readByte(), record.readAmount());
  }
  return balances;
}
