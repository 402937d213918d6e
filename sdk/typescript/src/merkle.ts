// RFC 6962 Merkle trees.

import { computeHash, type Reader, requireValid } from "./codec.ts";

export const MAX_PATH_LENGTH = 32;

export interface MerklePath {
  index: bigint;
  leafCount: bigint;
  siblings: Uint8Array[];
}

export function hashLeaf(...parts: Uint8Array[]): Uint8Array {
  return computeHash(Uint8Array.of(0), ...parts);
}

export function hashChildren(left: Uint8Array, right: Uint8Array): Uint8Array {
  return computeHash(Uint8Array.of(1), left, right);
}

export function computeMerkleRoot(leaves: Uint8Array[]): Uint8Array {
  if (leaves.length === 0) return computeHash();
  if (leaves.length === 1) return hashLeaf(leaves[0]);
  const leftCount = 2 ** (31 - Math.clz32(leaves.length - 1));
  return hashChildren(computeMerkleRoot(leaves.slice(0, leftCount)), computeMerkleRoot(leaves.slice(leftCount)));
}

export function readPath(reader: Reader): MerklePath {
  return { index: reader.readUint(), leafCount: reader.readUint(), siblings: reader.readList(MAX_PATH_LENGTH, () => reader.readHash()) };
}

/** Returns the root to which path leads from leafHash, as in RFC 9162, section 2.1.3.2. */
export function computePathRoot(leafHash: Uint8Array, { index, leafCount, siblings }: MerklePath): Uint8Array {
  requireValid(index < leafCount, `path has index ${index}, expected below ${leafCount}`);
  let lastIndex = leafCount - 1n;
  let node = leafHash;
  for (const sibling of siblings) {
    requireValid(lastIndex > 0n, `path has too many siblings for ${leafCount} leaves`);
    // The last node of a level has no right sibling, and moves up unchanged.
    for (; index === lastIndex && index % 2n === 0n; index >>= 1n) lastIndex >>= 1n;
    node = index % 2n === 1n ? hashChildren(sibling, node) : hashChildren(node, sibling);
    index >>= 1n;
    lastIndex >>= 1n;
  }
  requireValid(lastIndex === 0n, `path has too few siblings for ${leafCount} leaves`);
  return node;
}
