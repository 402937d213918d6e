// ICS-23 proofs under a verified protocol_root. Keys and expected values are built here, never taken
// from a proof.

import { ics23, tendermintSpec, verifyMembership, verifyNonMembership } from "@confio/ics23";

import { computeHash, encodeString, encodeUint, HASH_SIZE } from "./codec.ts";

const KEY_COMMITMENT = 1;
const KEY_RECEIPT = 3;

export interface BatchId {
  channelId: bigint;
  batchIndex: bigint;
}

export interface BatchHeader extends BatchId {
  ordered: boolean;
  sourceHeight: bigint;
  firstSequence: bigint;
  packetCount: bigint;
  packetsRoot: Buffer;
}

export function buildCommitmentKey(batch: BatchId): Buffer {
  return buildBatchKey(KEY_COMMITMENT, batch);
}

export function buildReceiptKey(batch: BatchId): Buffer {
  return buildBatchKey(KEY_RECEIPT, batch);
}

function buildBatchKey(prefix: number, batch: BatchId): Buffer {
  const key = Buffer.alloc(17);
  key.writeUInt8(prefix);
  key.writeBigUInt64BE(batch.channelId, 1);
  key.writeBigUInt64BE(batch.batchIndex, 9);
  return key;
}

export function computeCommitment(route: { sourceId: string; destinationId: string }, batch: BatchHeader): Buffer {
  return computeHash(
    Buffer.from("PRB1"),
    encodeString(route.sourceId),
    encodeString(route.destinationId),
    encodeUint(batch.channelId),
    encodeUint(batch.batchIndex),
    Buffer.of(Number(batch.ordered)),
    encodeUint(batch.sourceHeight),
    encodeUint(batch.firstSequence),
    encodeUint(batch.packetCount),
    batch.packetsRoot,
  );
}

/** A claim about the protocol tree: key has value, or is absent if value is null. */
export interface StateClaim {
  key: Buffer;
  value: Buffer | null;
}

/** Throws unless encodedProof proves claim under protocolRoot. */
export function verifyStateProof(protocolRoot: Buffer, { key, value }: StateClaim, encodedProof: Buffer): void {
  if (protocolRoot.every((byte) => byte === 0)) throw new Error("protocol_root is all zero");
  // Batched and compressed proofs are dropped here, because they would bypass requireExactShape.
  const { exist, nonexist } = ics23.CommitmentProof.decode(encodedProof);
  for (const existence of [exist, nonexist?.left, nonexist?.right]) {
    if (existence) requireExactShape(existence);
  }
  const proven = value
    ? verifyMembership({ exist }, tendermintSpec, protocolRoot, key, value)
    : verifyNonMembership({ nonexist }, tendermintSpec, protocolRoot, key);
  if (!proven) {
    throw new Error(`${value ? "membership" : "non-membership"} proof of key ${key.toString("hex")} is invalid`);
  }
}

/** ICS-23 allows longer prefixes than the tree has, with which the end of one key can pass as another key. */
function requireExactShape(existence: ics23.IExistenceProof): void {
  const leafPrefixSize = existence.leaf?.prefix?.length ?? 0;
  if (leafPrefixSize !== 1) throw new Error(`leaf prefix has ${leafPrefixSize} bytes, expected 1`);
  for (const step of existence.path ?? []) {
    const prefixSize = step.prefix?.length ?? 0;
    const suffixSize = step.suffix?.length ?? 0;
    const isLeftChild = prefixSize === 1 && suffixSize === HASH_SIZE;
    const isRightChild = prefixSize === 1 + HASH_SIZE && suffixSize === 0;
    if (!isLeftChild && !isRightChild) {
      throw new Error(`proof step has a prefix of ${prefixSize} bytes and a suffix of ${suffixSize}`);
    }
  }
}
