// Reads the static files of docs/archive-format.md from untrusted sources. It checks only bounds and body hashes: history.ts verifies the rest.

import { concatBytes } from "@noble/hashes/utils.js";
import { computeHash, decodeWhole, Reader, requireEqual, requireValid } from "./codec.ts";
import { ArchiveUnavailableError, MissingDataError, toError } from "./errors.ts";
import { decodeHeader, type Header } from "./header.ts";
import { readPrefix, readRange } from "./transport.ts";

export const SEGMENT_BLOCKS = 128n;
const DIRECTORY_HEIGHTS = 1_000_000n;
const PREAMBLE_SIZE = 16;
const ENTRY_SIZE = 16;
const TABLE_SIZE = PREAMBLE_SIZE + Number(SEGMENT_BLOCKS) * ENTRY_SIZE;
const MAX_HEAD_SIZE = 64 << 20;
const MAX_BODY_SIZE = 2 << 20;
/** A kind, two hashes and four integers. */
const MIN_EVENT_SIZE = 69;
const CHECKSUM_SIZE = 4;
/** A record up to this size is fetched whole, together with its neighbors. */
const MAX_PREFETCHED_RECORD_SIZE = 256 << 10;
const MAX_REQUEST_SIZE = 1 << 20;
/** A source that takes longer for one result moves to the end of the list. */
const SLOW_SOURCE_MS = 3000;

/** The directory that has archive.json. Its url has no credentials. */
export interface ArchiveLocation {
  url: string;
  fetch: typeof fetch;
}

/** An event as the head of a record lists it. leaf is its kind and body hash, as under events_root. */
export interface StoredEvent {
  leaf: Uint8Array;
  bodySize: number;
  offset: number;
  storedSize: number;
}

/** An unverified block. */
export interface StoredRecord {
  header: Header;
  events: StoredEvent[];
  /** Returns the bodies of selected, which are among events and in their order, if they have the hashes of their leaves. */
  readBodies(selected: StoredEvent[]): Promise<Uint8Array[]>;
}

/** The sources of one ledger's archive, with the most useful one first. */
export class ArchiveSources {
  #sources: ArchiveSource[];

  constructor(locations: ArchiveLocation[]) {
    this.#sources = locations.map((location) => new ArchiveSource(location));
  }

  /** Returns the result of read for the first source at which it succeeds. subject completes "no archive serves ...". */
  async readFromAny<Value>(subject: string, read: (source: ArchiveSource) => Promise<Value>, signal?: AbortSignal): Promise<Value> {
    const failures: Error[] = [];
    for (const source of this.#sources) {
      const startTime = Date.now();
      try {
        const value = await read(source);
        if (Date.now() - startTime > SLOW_SOURCE_MS) this.#demoteSource(source);
        return value;
      } catch (error) {
        signal?.throwIfAborted();
        // A nested read has tried every source, so no other copy of this block could verify.
        if (error instanceof ArchiveUnavailableError) throw error;
        // The cause is dropped, because a failed mirror must not count as an overload of the gateways.
        failures.push(new (error instanceof MissingDataError ? MissingDataError : Error)(`${source.url}: ${toError(error).message}`));
        this.#demoteSource(source);
      }
    }
    const causes = failures.slice(0, 3).map(({ message }) => `; ${message}`);
    throw new ArchiveUnavailableError(failures, `no archive serves ${subject}; list one that does under \`archives\` in the network file${causes.join("")}`);
  }

  #demoteSource(source: ArchiveSource): void {
    this.#sources = [...this.#sources.filter((other) => other !== source), source];
  }
}

export class ArchiveSource {
  readonly url: string;
  readonly #fetch: typeof fetch;
  /** The segment of the latest read, since a scan needs its blocks in turn. */
  #segment?: Segment;

  constructor({ url, fetch }: ArchiveLocation) {
    this.url = url;
    this.#fetch = fetch;
  }

  /** Returns up to size bytes from offset of the file name. */
  readFile(name: string, offset: number, size: number, signal?: AbortSignal): Promise<Uint8Array> {
    return readRange(`${this.url}/${name}`, offset, size, { fetch: this.#fetch, signal });
  }

  /** Returns the result of verify for the record of height. It prefetches toward endHeight, which may be lower. */
  async readRecord<Value>(height: bigint, endHeight: bigint, verify: (record: StoredRecord) => Promise<Value>, signal?: AbortSignal): Promise<Value> {
    const firstHeight = height - ((height - 1n) % SEGMENT_BLOCKS);
    for (;;) {
      const cached = this.#segment?.firstHeight === firstHeight ? this.#segment : undefined;
      try {
        const segment = (this.#segment = cached ?? (await this.#openSegment(firstHeight, signal)));
        return await verify(await segment.readRecord(height, endHeight, signal));
      } catch (error) {
        // A partial segment grows and is then renamed, so its cached table can be outdated.
        this.#segment = undefined;
        if (!cached || signal?.aborted || error instanceof ArchiveUnavailableError) throw error;
      }
    }
  }

  async #openSegment(firstHeight: bigint, signal?: AbortSignal): Promise<Segment> {
    const stem = `segments/${String(firstHeight / DIRECTORY_HEIGHTS).padStart(6, "0")}/${String(firstHeight).padStart(12, "0")}`;
    // The node may seal the segment between the first two requests.
    for (const name of [`${stem}.segment`, `${stem}.partial`, `${stem}.segment`]) {
      try {
        return new Segment(this, name, firstHeight, await this.readFile(name, 0, TABLE_SIZE, signal));
      } catch (error) {
        if (!(error instanceof MissingDataError)) throw error;
      }
    }
    throw new MissingDataError(`${stem}.segment is missing`);
  }
}

class Segment {
  readonly firstHeight: bigint;
  readonly #source: ArchiveSource;
  readonly #name: string;
  readonly #table: DataView;
  #prefetched: { offset: number; content: Uint8Array } = { offset: 0, content: new Uint8Array() };

  constructor(source: ArchiveSource, name: string, firstHeight: bigint, table: Uint8Array) {
    this.firstHeight = firstHeight;
    this.#source = source;
    this.#name = name;
    this.#table = new DataView(table.buffer, table.byteOffset, table.length);
    requireValid(table.length === TABLE_SIZE, `${name} ends within its offset table`);
    new Reader(table).readFormat("PRA1");
    const isExpected = this.#table.getUint32(4) === Number(SEGMENT_BLOCKS) && this.#table.getBigUint64(8) === firstHeight;
    requireValid(isExpected, `${name} is not a segment of ${SEGMENT_BLOCKS} blocks from height ${firstHeight}`);
  }

  async readRecord(height: bigint, endHeight: bigint, signal?: AbortSignal): Promise<StoredRecord> {
    const extent = this.#findExtent(height);
    if (!extent) throw new MissingDataError(`${this.#name} lacks height ${height}`);
    await this.#prefetchRecords(extent, height, endHeight, signal);
    // The checksum is ignored, since hashes cover every field that is used.
    const head = (await this.#readBytes(extent.offset, extent.headSize, signal)).subarray(0, -CHECKSUM_SIZE);
    return decodeWhole(head, (reader) => {
      const recordHeight = reader.readUint();
      const header = decodeHeader(reader.readBytes());
      requireValid(recordHeight === height && header.height === height, `${this.#name} has block ${header.height}, expected ${height}`);
      let offset = extent.offset + extent.headSize;
      const events = reader.readList(head.length / MIN_EVENT_SIZE, () => {
        const event = readStoredEvent(reader, offset);
        offset += event.storedSize;
        return event;
      });
      return { header, events, readBodies: (selected) => this.#readBodies(selected, signal) };
    });
  }

  #findExtent(height: bigint) {
    if (height < this.firstHeight || height >= this.firstHeight + SEGMENT_BLOCKS) return undefined;
    const entryOffset = PREAMBLE_SIZE + Number(height - this.firstHeight) * ENTRY_SIZE;
    const offset = Number(this.#table.getBigUint64(entryOffset));
    const headSize = this.#table.getUint32(entryOffset + 8);
    const end = offset + headSize + this.#table.getUint32(entryOffset + 12);
    return headSize > 0 && headSize <= MAX_HEAD_SIZE && Number.isSafeInteger(end) ? { offset, headSize, end } : undefined;
  }

  /** Fetches the record of height if it is small, with the small records that adjoin it toward endHeight. */
  async #prefetchRecords({ offset, end }: { offset: number; end: number }, height: bigint, endHeight: bigint, signal?: AbortSignal): Promise<void> {
    if (end - offset > MAX_PREFETCHED_RECORD_SIZE || this.#findPrefetched(offset, end - offset)) return;
    while (height !== endHeight) {
      const next = this.#findExtent((height += endHeight > height ? 1n : -1n));
      if (!next || (next.offset !== end && next.end !== offset)) break;
      if (next.end - next.offset > Math.min(MAX_PREFETCHED_RECORD_SIZE, MAX_REQUEST_SIZE - (end - offset))) break;
      [offset, end] = [Math.min(offset, next.offset), Math.max(end, next.end)];
    }
    this.#prefetched = { offset, content: await this.#source.readFile(this.#name, offset, end - offset, signal) };
  }

  #findPrefetched(offset: number, size: number): Uint8Array | undefined {
    const start = offset - this.#prefetched.offset;
    return start >= 0 && start + size <= this.#prefetched.content.length ? this.#prefetched.content.subarray(start, start + size) : undefined;
  }

  async #readBytes(offset: number, size: number, signal?: AbortSignal): Promise<Uint8Array> {
    const content = this.#findPrefetched(offset, size) ?? (await this.#source.readFile(this.#name, offset, size, signal));
    requireValid(content.length === size, `${this.#name} ends before offset ${offset + size}`);
    return content;
  }

  /** Adjacent bodies share a request. */
  async #readBodies(selected: StoredEvent[], signal?: AbortSignal): Promise<Uint8Array[]> {
    const bodies: Uint8Array[] = [];
    while (bodies.length < selected.length) {
      const { offset } = selected[bodies.length];
      let endIndex = bodies.length;
      let size = 0;
      for (; selected.at(endIndex)?.offset === offset + size && size < MAX_REQUEST_SIZE; endIndex++) size += selected[endIndex].storedSize;
      const reader = new Reader(await this.#readBytes(offset, size, signal));
      for (const event of selected.slice(bodies.length, endIndex)) bodies.push(await decodeBody(reader.readFixed(event.storedSize), event));
    }
    return bodies;
  }
}

function readStoredEvent(reader: Reader, offset: number): StoredEvent {
  const leaf = concatBytes(reader.readFixed(1), reader.readHash());
  reader.readHash(); // entries_hash
  const [bodySize, storedSize] = [Number(reader.readUint()), Number(reader.readUint())];
  requireValid(storedSize > 0 && storedSize <= bodySize && bodySize <= MAX_BODY_SIZE, `body_size is ${bodySize} with stored_size ${storedSize}`);
  reader.readUint(); // stream_id
  reader.readUint(); // batch_index
  return { leaf, bodySize, offset, storedSize };
}

async function decodeBody(stored: Uint8Array, { leaf, bodySize }: StoredEvent): Promise<Uint8Array> {
  const body = stored.length === bodySize ? stored : await readPrefix(new Blob([stored.slice()]).stream().pipeThrough(new DecompressionStream("deflate-raw")), bodySize);
  requireEqual("hash of an event", computeHash(body), leaf.subarray(1));
  return body;
}
