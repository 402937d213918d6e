// Verifies past blocks under an anchor, which is a recent header with the accumulator and the seal of its state:
//
//   anchor -> accumulator or seal -> block hash -> header -> event hashes -> event bodies
//
// A block's own votes then decide nothing, so neither a network file that pins a later set nor leaked keys of a retired one
// change the result. Where no archive has the hashes of a tree, a block's hash comes from the parent hashes above it.
//
// Invariants:
//  - An anchor is authenticated without another anchor.
//  - A body is decompressed only after its header and its hash are verified, and only up to its stated size.
//  - What a source lacks or gets wrong only selects the next source. After the last one the result is ArchiveUnavailableError.

import { type Accumulator, ACCUMULATOR_KEY, decodeAccumulator, decodeSeal, type Seal, SEAL_KEY, TreeReader } from "./accumulator.ts";
import { type ArchiveLocation, ArchiveSources, SEGMENT_BLOCKS, type StoredRecord } from "./archive-files.ts";
import { requireEqual } from "./codec.ts";
import { ArchiveUnavailableError, MissingDataError, UnavailableError } from "./errors.ts";
import { computeBlockHash, getCommitTime, getConsensusTime, getParentHash, type Header, requireVersion2, type TrustedHeader, verifyContent } from "./header.ts";
import type { Ledger } from "./ledger.ts";
import { computeMerkleRoot } from "./merkle.ts";
import { SharedTask } from "./shared-task.ts";
import { CONFIRMATION_LIFETIME_MS } from "./trust.ts";

/** The parent hashes that are kept besides those of the ends of segments. */
const MAX_RECENT_LINKS = 4096;

export interface Anchor {
  header: TrustedHeader;
  /** Is absent before protocol version 4. */
  accumulator?: Accumulator;
  seal?: Seal;
  fetchTime: number;
}

export interface ArchivedBlock {
  header: TrustedHeader;
  /** Every event of the requested kinds. */
  events: { kind: number; body: Uint8Array }[];
}

function precedesAccumulator({ accumulator }: Anchor, height: bigint): boolean {
  return !accumulator || height < accumulator.firstHeight;
}

/** The past blocks of one ledger. */
export class History {
  readonly #ledger: Ledger;
  readonly #sources: ArchiveSources;
  readonly #mirrorUrls: string[];
  readonly #trees: TreeReader;
  /** Verified block hashes by height, from the parent hashes of later blocks. */
  readonly #recentLinks = new Map<bigint, Uint8Array>();
  readonly #segmentLinks = new Map<bigint, Uint8Array>();
  #anchor?: Anchor;
  #anchorTask?: SharedTask<Anchor>;

  constructor(ledger: Ledger, mirrors: ArchiveLocation[]) {
    this.#ledger = ledger;
    this.#mirrorUrls = mirrors.map(({ url }) => url);
    this.#sources = new ArchiveSources([...mirrors, ...ledger.pool.listEndpoints().map((endpoint) => endpoint.locateArchive(ledger.id))]);
    this.#trees = new TreeReader(this.#sources);
  }

  get hasMirrors(): boolean {
    return this.#mirrorUrls.length > 0;
  }

  /** Returns an anchor at height or above, or the latest one if the ledger has not reached height. */
  async getAnchor(height: bigint, signal?: AbortSignal): Promise<Anchor> {
    const cached = this.#anchor;
    // An anchor stays valid, but a later one can have a seal or an accumulator that it lacks.
    const isCurrent = cached && (!precedesAccumulator(cached, height) || Math.abs(Date.now() - cached.fetchTime) < CONFIRMATION_LIFETIME_MS);
    if (isCurrent && height <= cached.header.height) return cached;
    if (!this.#anchorTask || this.#anchorTask.isFinished) this.#anchorTask = new SharedTask((taskSignal) => this.#fetchAnchor(taskSignal));
    return this.#anchorTask.getResult(signal);
  }

  async #fetchAnchor(signal: AbortSignal): Promise<Anchor> {
    const fetchTime = Date.now();
    const { header, value } = await this.#ledger.getStateEntry(ACCUMULATOR_KEY, signal);
    const accumulator = value && decodeAccumulator(value);
    const seal = accumulator && accumulator.firstHeight > 1n ? (await this.#ledger.getStateEntry(SEAL_KEY, signal)).value : undefined;
    return (this.#anchor = { header, accumulator, seal: seal && decodeSeal(seal), fetchTime });
  }

  /** Reports whether height is from before protocol version 4. Only the releases of that time deleted the last copy of a block by default. */
  async isBeforeAccumulator(height: bigint, signal?: AbortSignal): Promise<boolean> {
    return precedesAccumulator(await this.getAnchor(height, signal), height);
  }

  /**
   * Reports whether error, the failure to read a block from height on, leaves that block pruned if the endpoints say so: it
   * precedes the accumulator, and no mirror has failed that may have it.
   */
  async mayBePruned(error: unknown, height: bigint, signal?: AbortSignal): Promise<boolean> {
    if (!(error instanceof ArchiveUnavailableError)) return false;
    const isMirrorFault = (failure: Error) => !(failure instanceof MissingDataError) && this.#mirrorUrls.some((url) => failure.message.startsWith(`${url}: `));
    return !error.errors.some(isMirrorFault) && this.isBeforeAccumulator(height, signal);
  }

  /** Throws unless the ledger has finalized header, whatever its votes. */
  async verifyHeader(header: Header, signal?: AbortSignal): Promise<void> {
    await this.#verifyHash(await this.#getCoveringAnchor(header.height, signal), header, false, signal);
  }

  /** Is verifyHeader for a caller with another means: it returns false for a block before the accumulator, and if a file or the anchor is unavailable. */
  async isAccumulated(header: Header, signal?: AbortSignal): Promise<boolean> {
    const isBefore = this.isBeforeAccumulator(header.height, signal);
    return (await isAvailable(isBefore)) && !(await isBefore) && isAvailable(this.verifyHeader(header, signal));
  }

  /** Returns the block at height, with its events of kinds. A scan passes its lastHeight, so that one request fetches many blocks. */
  async readBlock(height: bigint, kinds: number[], { lastHeight = height, signal }: { lastHeight?: bigint; signal?: AbortSignal }): Promise<ArchivedBlock> {
    const anchor = await this.#getCoveringAnchor(height, signal);
    const verifyRecord = async (record: StoredRecord) => {
      const { header } = record;
      await this.#verifyHash(anchor, header, true, signal);
      requireVersion2(header);
      requireEqual("events_root", computeMerkleRoot(record.events.map(({ leaf }) => leaf)), header.trailer.eventsRoot);
      const selected = record.events.filter(({ leaf }) => kinds.includes(leaf[0]));
      return { header, events: (await record.readBodies(selected)).map((body, index) => ({ kind: selected[index].leaf[0], body })) };
    };
    return this.#readRecord(height, lastHeight, verifyRecord, signal);
  }

  /** Returns the commit time of a verified header without its votes. That is the time of the next header, or else its own. */
  async readCommitTime(header: Header, signal?: AbortSignal): Promise<number> {
    try {
      const anchor = await this.getAnchor(header.height, signal);
      if (header.height === anchor.header.height) return getCommitTime(anchor.header);
      return getConsensusTime((await this.readBlock(header.height + 1n, [], { signal })).header);
    } catch (error) {
      if (!(error instanceof UnavailableError)) throw error;
      return getConsensusTime(header);
    }
  }

  async #getCoveringAnchor(height: bigint, signal?: AbortSignal): Promise<Anchor> {
    const anchor = await this.getAnchor(height, signal);
    if (height <= anchor.header.height) return anchor;
    throw new ArchiveUnavailableError([], `no archive serves height ${height} of ${this.#ledger.id} yet: the verified header has height ${anchor.header.height}`);
  }

  #readRecord<Value>(height: bigint, endHeight: bigint, verify: (record: StoredRecord) => Promise<Value>, signal?: AbortSignal): Promise<Value> {
    return this.#sources.readFromAny(`height ${height} of ${this.#ledger.id}`, (source) => source.readRecord(height, endHeight, verify, signal), signal);
  }

  /** With acceptsCommit, a block before the accumulator may also verify by its votes, which saves following parent hashes down to it. */
  async #verifyHash(anchor: Anchor, header: Header, acceptsCommit: boolean, signal?: AbortSignal): Promise<void> {
    const { height } = header;
    verifyContent(header, this.#ledger.config);
    let expectedHash = this.#findLink(anchor, height);
    if (!expectedHash) {
      const { accumulator, seal } = anchor;
      if (accumulator && height >= accumulator.firstHeight) {
        if (await isAvailable(this.#trees.verifyAccumulated(accumulator, header, signal))) return;
      } else {
        if (seal && (await isAvailable(this.#trees.verifySealed(seal, header, signal)))) return;
        if (acceptsCommit && (await this.#ledger.hasTrustedCommit(header, signal))) return;
      }
      expectedHash = await this.#followParentHashes(anchor, height, signal);
    }
    requireEqual(`the hash of block ${height}`, computeBlockHash(header), expectedHash);
  }

  #findLink(anchor: Anchor, height: bigint): Uint8Array | undefined {
    if (height === anchor.header.height) return computeBlockHash(anchor.header);
    if (height + 1n === anchor.header.height) return getParentHash(anchor.header);
    return this.#recentLinks.get(height) ?? this.#segmentLinks.get(height);
  }

  /** Returns the hash of the block at height. It descends from the nearest known hash, or from the accumulator's first block. */
  async #followParentHashes(anchor: Anchor, height: bigint, signal?: AbortSignal): Promise<Uint8Array> {
    let startHeight = anchor.accumulator && height < anchor.accumulator.firstHeight ? anchor.accumulator.firstHeight : anchor.header.height - 1n;
    for (const knownHeight of [...this.#segmentLinks.keys(), ...this.#recentLinks.keys()]) if (knownHeight > height && knownHeight < startHeight) startHeight = knownHeight;
    let hash: Uint8Array | undefined;
    const verifyRecord = async ({ header }: StoredRecord) => {
      if (hash) requireEqual(`the hash of block ${header.height}`, computeBlockHash(header), hash);
      else await this.#verifyHash(anchor, header, false, signal);
      // A copy keeps the prefetched part of the segment from staying in memory.
      return getParentHash(header).slice();
    };
    for (let parentHeight = startHeight - 1n; ; parentHeight--) {
      hash = await this.#readRecord(parentHeight + 1n, height + 1n, verifyRecord, signal);
      if (this.#recentLinks.size >= MAX_RECENT_LINKS) this.#recentLinks.delete(this.#recentLinks.keys().next().value ?? 0n);
      (parentHeight % SEGMENT_BLOCKS === 0n ? this.#segmentLinks : this.#recentLinks).set(parentHeight, hash);
      if (parentHeight <= height) return hash;
    }
  }
}

/** Reports whether verification succeeded, as opposed to lacking its files. It rethrows any other error. */
async function isAvailable(verification: Promise<unknown>): Promise<boolean> {
  try {
    await verification;
    return true;
  } catch (error) {
    if (!(error instanceof UnavailableError)) throw error;
    return false;
  }
}
