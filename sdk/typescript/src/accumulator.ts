// The two Merkle trees over block hashes that a ledger's state commits to. docs/encoding.md describes them under "Accumulator".

import { concatBytes } from "@noble/hashes/utils.js";
import { hex } from "@scure/base";
import type { ArchiveSource, ArchiveSources } from "./archive-files.ts";
import { decodeWhole, HASH_SIZE, requireEqual, requireValid } from "./codec.ts";
import { MissingDataError } from "./errors.ts";
import { computeBlockHash, type Header } from "./header.ts";
import { hashChildren, hashLeaf } from "./merkle.ts";
import { parseJson, parseList } from "./transport.ts";

export const ACCUMULATOR_KEY = Uint8Array.of(17);
export const SEAL_KEY = Uint8Array.of(18);
const MAX_PEAKS = 64;
/** An archive stores every sixth level of a tree. */
const LEVEL_STRIDE = 6n;
const HASHES_PER_FILE = 16_384n;
const MAX_CACHED_GROUPS = 1024;
const MAX_SEAL_INDEX_SIZE = 1 << 20;

/** peaks are the roots of the perfect subtrees, largest first. */
interface Tree {
  leafCount: bigint;
  peaks: Uint8Array[];
}

export interface Accumulator extends Tree {
  firstHeight: bigint;
}

/** Commits to blocks before the accumulator, whose heights may have gaps. */
export interface Seal {
  leafCount: bigint;
  root: Uint8Array;
}

/** The contents of seal.json. Its peaks are verified, but its ranges are only a hint for a leaf's index. */
interface SealIndex extends Tree {
  root: string;
  ranges: bigint[][];
}

export function decodeAccumulator(encoded: Uint8Array): Accumulator {
  return decodeWhole(encoded, (reader) => ({ firstHeight: reader.readUint(), leafCount: reader.readUint(), peaks: reader.readList(MAX_PEAKS, () => reader.readHash()) }));
}

export function decodeSeal(encoded: Uint8Array): Seal {
  return decodeWhole(encoded, (reader) => ({ leafCount: reader.readUint(), root: reader.readHash() }));
}

export function computeTreeRoot({ peaks }: Tree): Uint8Array {
  return peaks.reduceRight((node, peak) => hashChildren(peak, node));
}

export function hashBlockLeaf(header: Header): Uint8Array {
  const height = new Uint8Array(8);
  new DataView(height.buffer).setBigUint64(0, header.height);
  return hashLeaf(concatBytes(height, computeBlockHash(header)));
}

/** Reads verified leaf hashes from the hashes files of any archive. */
export class TreeReader {
  readonly #sources: ArchiveSources;
  /** The key is a group's root and level, so a cached group is valid under every anchor. */
  readonly #groups = new Map<string, Uint8Array[]>();
  /** The last index with which a block verified. */
  #sealIndex?: SealIndex;

  constructor(sources: ArchiveSources) {
    this.#sources = sources;
  }

  /** Throws InvalidProofError if accumulator, which covers the height of header, has another block there. */
  async verifyAccumulated(accumulator: Accumulator, header: Header, signal?: AbortSignal): Promise<void> {
    const leafHash = await this.#readLeafHash("accumulator", accumulator, header.height - accumulator.firstHeight, signal);
    requireEqual(`the accumulator's leaf of block ${header.height}`, hashBlockLeaf(header), leafHash);
  }

  /** Throws unless seal includes header. The seal does not bind the ranges of an index, so every source's is tried. */
  async verifySealed(seal: Seal, header: Header, signal?: AbortSignal): Promise<void> {
    const verifyWithIndex = async (index: SealIndex) => {
      const leafHash = await this.#readLeafHash(`seals/${index.root}`, index, findLeafIndex(index, header.height), signal);
      requireEqual(`the seal's leaf of block ${header.height}`, hashBlockLeaf(header), leafHash);
      this.#sealIndex = index;
    };
    if (this.#sealIndex?.root === hex.encode(seal.root) && (await verifyWithIndex(this.#sealIndex).then(() => true, () => false))) return;
    await this.#sources.readFromAny(`a seal of height ${header.height}`, async (source) => verifyWithIndex(await readSealIndex(source, seal, signal)), signal);
  }

  /** Descends from the peak above leafIndex. Each group of nodes is verified by itself, so each may come from another source. */
  async #readLeafHash(directory: string, { leafCount, peaks }: Tree, leafIndex: bigint, signal?: AbortSignal): Promise<Uint8Array> {
    requireValid(leafIndex >= 0n && leafIndex < leafCount, `leaf index is ${leafIndex}, expected below ${leafCount}`);
    let rootLevel = BigInt((leafIndex ^ leafCount).toString(2).length - 1);
    let root = peaks[countOneBits(leafCount >> rootLevel) - 1];
    while (rootLevel > 0n) {
      const level = ((rootLevel - 1n) / LEVEL_STRIDE) * LEVEL_STRIDE;
      const nodeCount = 1n << (rootLevel - level);
      const nodeIndex = leafIndex >> level;
      const firstIndex = nodeIndex - (nodeIndex % nodeCount);
      const name = `${directory}/${level}/${String(firstIndex / HASHES_PER_FILE).padStart(6, "0")}.hashes`;
      const group = await this.#readGroup({ name, offset: Number(firstIndex % HASHES_PER_FILE) * HASH_SIZE, nodeCount: Number(nodeCount), root }, level, signal);
      [root, rootLevel] = [group[Number(nodeIndex % nodeCount)], level];
    }
    return root;
  }

  async #readGroup({ name, offset, nodeCount, root }: { name: string; offset: number; nodeCount: number; root: Uint8Array }, level: bigint, signal?: AbortSignal) {
    const readFromSource = async (source: ArchiveSource) => {
      const encoded = await source.readFile(name, offset, nodeCount * HASH_SIZE, signal);
      const nodes = decodeWhole(encoded, (reader) => Array.from({ length: nodeCount }, () => reader.readHash()));
      requireEqual(`the root of ${nodeCount} hashes at offset ${offset} of ${name}`, computePerfectRoot(nodes), root);
      return nodes;
    };
    const key = `${hex.encode(root)} ${level}`;
    const group = this.#groups.get(key) ?? (await this.#sources.readFromAny(`the block hashes in ${name}`, readFromSource, signal));
    if (this.#groups.size >= MAX_CACHED_GROUPS) this.#groups.clear();
    this.#groups.set(key, group);
    return group;
  }
}

function computePerfectRoot(nodes: Uint8Array[]): Uint8Array {
  const halfCount = nodes.length / 2;
  return nodes.length === 1 ? nodes[0] : hashChildren(computePerfectRoot(nodes.slice(0, halfCount)), computePerfectRoot(nodes.slice(halfCount)));
}

function countOneBits(value: bigint): number {
  return value.toString(2).replaceAll("0", "").length;
}

async function readSealIndex(source: ArchiveSource, { leafCount, root }: Seal, signal?: AbortSignal): Promise<SealIndex> {
  const fields = parseJson(new TextDecoder().decode(await source.readFile(`seals/${hex.encode(root)}/seal.json`, 0, MAX_SEAL_INDEX_SIZE, signal)));
  const peaks = parseList(fields.peaks, MAX_PEAKS).map((peak) => decodeWhole(hex.decode(String(peak)), (reader) => reader.readHash()));
  requireValid(peaks.length === countOneBits(leafCount), `seal.json has ${peaks.length} peaks, expected those of ${leafCount} leaves`);
  requireEqual("the root of the peaks in seal.json", computeTreeRoot({ leafCount, peaks }), root);
  const ranges = parseList(fields.blocks, Infinity).map((range) => parseList(range, 2).map((height) => BigInt(Number(height))));
  return { root: hex.encode(root), leafCount, peaks, ranges };
}

function findLeafIndex({ ranges }: SealIndex, height: bigint): bigint {
  let leafIndex = 0n;
  for (const [firstHeight, lastHeight] of ranges) {
    if (firstHeight <= height && height <= lastHeight) return leafIndex + height - firstHeight;
    leafIndex += lastHeight - firstHeight + 1n;
  }
  throw new MissingDataError(`the seal omits height ${height}`);
}
