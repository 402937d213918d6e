// Follows the payments to one address, from a gateway's index or from every block. Blocks come from an endpoint's API or from
// any archive: a long range of old ones from archives first, and everything else from the API first.

import { equalBytes } from "@noble/curves/utils.js";
import { hex } from "@scure/base";
import { SEGMENT_BLOCKS } from "./archive-files.ts";
import { ADDRESS_SIZE, computeHash, Reader, requireEqual, requireValid } from "./codec.ts";
import type { Endpoint } from "./endpoint.ts";
import { hasCause, isOutOfRange, RejectionError, UnavailableError, UNTRUSTED_SET_HINT, UntrustedSetError, UpstreamFailedError } from "./errors.ts";
import { MAX_EVENTS_SIZE, verifyBlockEvents } from "./events.ts";
import { getCommitTime, type TrustedHeader } from "./header.ts";
import type { HeightRange } from "./history-search.ts";
import { formatAddress } from "./keys.ts";
import type { Ledger } from "./ledger.ts";
import type { ProvenPayment } from "./status.ts";
import { sleep } from "./timers.ts";
import { EVENT, readBatchHeader, readPayment, readTransferProof, skipPayment } from "./transfer-proof.ts";
import { type Fields, parseBytes, parseFields, parseList, parseUint } from "./transport.ts";

const ROWS_PER_PAGE = 100;
const BLOCKS_PER_PAGE = 16;
/** The number of blocks from which on a range is read from archives first. */
const MIN_ARCHIVED_AGE = 2n * SEGMENT_BLOCKS;
/** How long the API comes first after the archives have failed. */
const ARCHIVE_RETRY_INTERVAL_MS = 60_000;
/** A page from an archive ends with its segment, or with the block whose bodies pass this size. */
const MAX_ARCHIVED_PAGE_SIZE = 16 << 20;
const BODIES_PER_REQUEST = 16;
const MAX_POLL_INTERVAL_MS = 1000;
/** Allows for endpoints that lag, together with a local clock that is behind. */
const MAX_TIP_LAG_BLOCKS = 2;
/** The number of hexadecimal digits of the network ID in a cursor. */
const ORIGIN_NETWORK_ID_LENGTH = 16;
/** The number of bytes of a batch header's hash in a deposit's id. */
const BATCH_DIGEST_SIZE = 20;
const DEPOSIT_EVENT_KINDS = [EVENT.batchReceived, EVENT.sendsExecuted];

/** A proven credit of a transfer, or a proven send from another account. */
export interface Deposit {
  /** The permanent key. It names the ledger, and is the same with and without trustIndex, and in every other interface. */
  id: string;
  height: bigint;
  /** When the validators voted for the block. Endpoints hold different votes, so it can differ slightly between them: key nothing by it. */
  time: Date;
  sender: string;
  /** The token's name on the receiver's ledger. */
  denom: string;
  amount: bigint;
  /** The sender's text. Escape it before display. */
  memo: string;
  /** The transaction. A transfer lacks it in a page that is proven complete, since only its source ledger records it. */
  transactionId?: string;
  /** These two identify a transfer. */
  channelId?: bigint;
  sequence?: bigint;
}

/** The deposits of the blocks from the previous page's nextHeight up to, but not including, this one's. */
export interface DepositPage {
  deposits: Deposit[];
  /** Store it with the deposits, and pass it to resume. It names the ledger and the network, and others reject it. */
  cursor: string;
  nextHeight: bigint;
  /** If false, each deposit is proven, but the gateway could have omitted others. */
  isProvenComplete: boolean;
}

type UntimedDeposit = Omit<Deposit, "time">;
type PageContents = Omit<DepositPage, "cursor">;

export interface FollowOptions {
  /** Where to start without a cursor. It must be a block of protocol version 2 or later. */
  firstHeight?: bigint;
  /** That of the last stored page. */
  cursor?: string;
  /** Downloads only the rows that one gateway lists, and not every payment of the ledger. That gateway can omit deposits. */
  trustIndex?: boolean;
  signal?: AbortSignal;
  /** Reports an outage, which the follower outlasts. */
  onFailure?: (error: Error) => void;
}

export class DepositFollower {
  readonly #ledger: Ledger;
  readonly #counterparty: Ledger;
  readonly #address: Uint8Array;
  readonly #addressText: string;
  readonly #origin: string;
  #archiveFailureTime = -Infinity;

  constructor([ledger, counterparty]: [Ledger, Ledger], address: Uint8Array) {
    this.#ledger = ledger;
    this.#counterparty = counterparty;
    this.#address = address;
    this.#addressText = formatAddress(ledger.id, address);
    this.#origin = `${ledger.id}/${ledger.config.networkId.slice(0, ORIGIN_NETWORK_ID_LENGTH)}`;
  }

  async *followPages({ firstHeight, cursor, trustIndex, signal, onFailure }: FollowOptions): AsyncGenerator<DepositPage, never> {
    if (cursor !== undefined) firstHeight = this.#parseCursor(cursor);
    if (typeof firstHeight !== "bigint" || firstHeight < 1n) throw new RejectionError("invalid_field", "firstHeight must be a positive bigint");
    for (let nextHeight = firstHeight, tipHeight = 0n; ; ) {
      let permanentError: Error | undefined;
      try {
        if (nextHeight > tipHeight) {
          const tip = await this.#ledger.getTip({ signal });
          tipHeight = tip.height;
          if (nextHeight === firstHeight) this.#checkFirstHeight(firstHeight, tip.header);
        }
        if (nextHeight <= tipHeight) {
          const page = await this.#readPage({ firstHeight: nextHeight, lastHeight: tipHeight }, !!trustIndex, signal);
          if (page instanceof Error) throw (permanentError = page);
          nextHeight = page.nextHeight;
          yield { ...page, cursor: `${nextHeight}:0@${this.#origin}` };
          continue;
        }
      } catch (error) {
        if (!(error instanceof UnavailableError) || permanentError) throw error;
        onFailure?.(error);
      }
      await sleep(Math.min(MAX_POLL_INTERVAL_MS, this.#ledger.config.blockIntervalMs), signal);
    }
  }

  /** Returns the deposits of the first one or more blocks of range, or an error that no retry changes. It throws any other. */
  async #readPage(range: HeightRange, trustIndex: boolean, signal?: AbortSignal): Promise<PageContents | UnavailableError> {
    const { pool, history } = this.#ledger;
    const isOld = !trustIndex && range.lastHeight - range.firstHeight > MIN_ARCHIVED_AGE;
    const prefersArchives = isOld && Math.abs(Date.now() - this.#archiveFailureTime) > ARCHIVE_RETRY_INTERVAL_MS;
    let archived = prefersArchives ? await this.#readArchive(range, signal).catch(keepUnavailable) : undefined;
    if (archived && !(archived instanceof Error)) return archived;
    const send = (endpoint: Endpoint, requestSignal: AbortSignal) =>
      trustIndex && endpoint.isGateway ? this.#readIndex(endpoint, range, requestSignal) : this.#readBlocks(endpoint, range, requestSignal);
    const goal = `served the deposits from height ${range.firstHeight}`;
    const served = await pool.runQuery({ goal, initialCount: 1, send, selectResult: ([{ value }]) => value, signal }).catch(keepUnavailable);
    if (!(served instanceof Error)) return served;
    // A gateway gives `unavailable` for a block that its archive lacks too, so only a mirror can help then.
    if (!history.hasMirrors && !served.errors.some(isUnprovable)) throw served;
    archived ??= await this.#readArchive(range, signal).catch(keepUnavailable);
    if (!(archived instanceof Error)) return archived;
    const { errors } = served;
    const isMissing = errors.length > 0 && errors.every(isMissingBlock);
    const needsEarlierSet = errors.length === pool.listEndpoints().length && errors.every(isUnprovable);
    if (!(isMissing || needsEarlierSet) || !(await history.mayBePruned(archived, range.firstHeight, signal))) throw archived;
    return isMissing ? served : new UnavailableError(errors, served.message + UNTRUSTED_SET_HINT);
  }

  /** Ends the page before the first block that no archive serves, unless that is its first. */
  async #readArchive({ firstHeight, lastHeight }: HeightRange, signal?: AbortSignal): Promise<PageContents> {
    const { history } = this.#ledger;
    const page: PageContents = { deposits: [], nextHeight: firstHeight, isProvenComplete: true };
    try {
      let bodySize = 0;
      do {
        const { header, events } = await history.readBlock(page.nextHeight, DEPOSIT_EVENT_KINDS, { lastHeight, signal });
        const deposits = this.#listDeposits(events, header.height);
        if (deposits.length > 0) appendDeposits(page, deposits, await history.readCommitTime(header, signal));
        bodySize += events.reduce((sum, { body }) => sum + body.length, 0);
      } while (page.nextHeight++ % SEGMENT_BLOCKS !== 0n && page.nextHeight <= lastHeight && bodySize < MAX_ARCHIVED_PAGE_SIZE);
    } catch (error) {
      this.#archiveFailureTime = Date.now();
      if (!(error instanceof UnavailableError) || page.nextHeight === firstHeight) throw error;
    }
    return page;
  }

  #listDeposits(events: { kind: number; body: Uint8Array }[], height: bigint): UntimedDeposit[] {
    return events.flatMap(({ kind, body }) => [...(kind === EVENT.batchReceived ? this.#readCredits(new Reader(body), height) : this.#readSends(new Reader(body), height))]);
  }

  #parseCursor(cursor: string): bigint {
    const match = /^\s*(\d{1,19}):0@(\S+)\s*$/.exec(cursor);
    if (!match) throw new RejectionError("invalid_field", "cursor must be that of a page: HEIGHT:0@ORIGIN");
    if (match[2].toLowerCase() === this.#origin) return BigInt(match[1]);
    throw new RejectionError("invalid_field", `cursor belongs to another ledger or network; expected origin ${this.#origin}`);
  }

  /** Rejects a height whose previous block cannot be finalized yet, because a start there would skip deposits. */
  #checkFirstHeight(firstHeight: bigint, tip: TrustedHeader): void {
    const elapsedBlockCount = Math.floor(Math.max(Date.now() - getCommitTime(tip), 0) / this.#ledger.config.blockIntervalMs);
    if (firstHeight <= tip.height + BigInt(1 + elapsedBlockCount + MAX_TIP_LAG_BLOCKS)) return;
    const reason = `is above height ${tip.height}, the latest of ledger ${this.#ledger.id}; it may belong to another ledger or network`;
    throw new RejectionError("invalid_field", `firstHeight ${firstHeight} ${reason}`);
  }

  /** Ends the page before a block whose rows are cut off or lack a proof. If that is the first, it reads the whole block. */
  async #readIndex(gateway: Endpoint, { firstHeight, lastHeight }: HeightRange, signal: AbortSignal): Promise<PageContents> {
    const request = { address: this.#addressText, firstHeight: String(firstHeight), lastHeight: String(lastHeight), limit: ROWS_PER_PAGE, includeProofs: true };
    const response = await gateway.callGateway("GetStatement", request, signal, MAX_EVENTS_SIZE).catch((error: unknown) => {
      if (!isOutOfRange(error)) throw error;
    });
    // An index can refuse a range whose blocks the gateway has.
    if (!response) return this.#readBlocks(gateway, { firstHeight, lastHeight }, signal);
    const rows = parseList(response.rows, ROWS_PER_PAGE).map((row) => parseFields(row));
    const endRow = rows.find((row) => row.kind === "deposit" && !row.proof) ?? (response.nextCursor ? rows.at(-1) : undefined);
    const nextHeight = endRow ? parseUint(endRow.height) : lastHeight + 1n;
    requireValid(nextHeight <= lastHeight + 1n, `row has height ${nextHeight}, expected at most ${lastHeight}`);
    if (nextHeight <= firstHeight) return this.#readBlocks(gateway, { firstHeight, lastHeight: firstHeight }, signal);

    const deposits = new Map<string, Deposit>();
    const commitTimes = new Map<string, number>();
    for (const row of rows.filter(({ kind, height }) => kind === "deposit" && parseUint(height) < nextHeight)) {
      const isSend = row.transactionLedgerId === this.#ledger.id;
      const [source, destination] = isSend ? [this.#ledger, this.#counterparty] : [this.#counterparty, this.#ledger];
      const route = { sourceId: source.id, destinationId: destination.id, destinationIntervalMs: destination.config.blockIntervalMs };
      const { status, headers, location } = readTransferProof(parseBytes(row.proof), route);
      const { payment, state, id } = status;
      const height = (status.outcome ?? status.included)?.height ?? 0n;
      const isDeposit = payment?.receiver === this.#addressText && state === (isSend ? "executed" : "credited");
      requireValid(isDeposit && height >= firstHeight && height < nextHeight, `transaction ${id} is not a deposit of this page`);
      let time = new Date(0);
      for (const { ledgerId, header } of headers) {
        // A proof uses only these parts of a header.
        const key = `${ledgerId} ${header.height} ${hex.encode(header.trailer.entriesRoot)}`;
        const commitTime = commitTimes.get(key) ?? (await (ledgerId === source.id ? source : destination).authenticateHeader(gateway, header, signal));
        commitTimes.set(key, commitTime);
        if (ledgerId === this.#ledger.id && header.height === height) time = new Date(commitTime);
      }
      const depositId = location ? this.#formatTransferId(location.batchHeader, location.packetIndex) : this.#formatSendId(id);
      if (payment.sender !== this.#addressText) deposits.set(depositId, { ...this.#convertPayment(depositId, payment, height), time, transactionId: id });
    }
    return { deposits: [...deposits.values()].sort((first, second) => Number(first.height - second.height)), nextHeight, isProvenComplete: false };
  }

  async #readBlocks(endpoint: Endpoint, { firstHeight, lastHeight }: HeightRange, signal: AbortSignal): Promise<PageContents> {
    const maxBlocks = Math.min(BLOCKS_PER_PAGE, Number(lastHeight - firstHeight) + 1);
    const request = { firstHeight: String(firstHeight), maxBlocks, kinds: DEPOSIT_EVENT_KINDS, omitLargeBodies: true, waitMs: MAX_POLL_INTERVAL_MS };
    const response = await endpoint.callLedger(this.#ledger.id, "GetBlockEvents", request, { signal, maxSize: MAX_EVENTS_SIZE });
    const page: PageContents = { deposits: [], nextHeight: firstHeight, isProvenComplete: true };
    for (const block of parseList(response.blocks, maxBlocks)) {
      const height = page.nextHeight++;
      const { events, commitTime } = await this.#verifyEvents(endpoint, parseFields(block), height, signal);
      appendDeposits(page, this.#listDeposits(events, height), commitTime);
    }
    requireValid(page.nextHeight > firstHeight, `response lacks height ${firstHeight}`);
    return page;
  }

  /** Returns every event of DEPOSIT_EVENT_KINDS in block. */
  async #verifyEvents(endpoint: Endpoint, block: Fields, height: bigint, signal: AbortSignal) {
    const { header, events, commitTime } = await verifyBlockEvents(this.#ledger, endpoint, block, signal);
    requireValid(header.height === height, `block has height ${header.height}, expected ${height}`);
    const selected = events.filter(({ kind }) => DEPOSIT_EVENT_KINDS.includes(kind));
    for (const missing = selected.filter(({ body }) => body.length === 0); missing.length > 0; ) {
      const requested = missing.splice(0, BODIES_PER_REQUEST);
      const request = { height: String(height), eventIndexes: requested.map(({ index }) => index) };
      const response = await endpoint.callLedger(this.#ledger.id, "GetEventBodies", request, { signal, maxSize: MAX_EVENTS_SIZE });
      const bodies = parseList(response.bodies, requested.length);
      for (const [index, event] of requested.entries()) {
        event.body = parseBytes(bodies[index]);
        requireEqual("hash of an event", computeHash(event.body), event.leaf.subarray(1));
      }
    }
    return { events: selected, commitTime };
  }

  *#readSends(reader: Reader, height: bigint): Generator<UntimedDeposit> {
    for (let remainingCount = reader.readUint(); remainingCount > 0n; remainingCount--) {
      const transactionId = hex.encode(reader.readHash());
      const payment = this.#readOwnPayment(reader, this.#ledger.id);
      if (payment && payment.sender !== this.#addressText) {
        yield { ...this.#convertPayment(this.#formatSendId(transactionId), payment, height), transactionId };
      }
    }
  }

  *#readCredits(reader: Reader, height: bigint): Generator<UntimedDeposit> {
    const { streamId, firstSequence, packetCount, encoded } = readBatchHeader(reader);
    reader.readUint(); // proof_height
    reader.readFixed(ADDRESS_SIZE); // fee_receiver
    const credited = reader.readBytes();
    const packets = new Reader(reader.readBytes());
    for (let index = 0; index < packetCount; index++) {
      const payment = this.#readOwnPayment(packets, this.#counterparty.id);
      // A packet that was sent under protocol version 1 ends with its timeout_height, which is never 0.
      const position = packets.readUint() === 0n
        ? { timeoutHeight: packets.readUint(), channelId: packets.readUint(), sequence: packets.readUint() }
        : { channelId: streamId, sequence: firstSequence + BigInt(index) };
      if (payment?.amount && (credited[index >> 3] >> index % 8) & 1) {
        yield this.#convertPayment(this.#formatTransferId(encoded, index), { ...payment, ...position }, height);
      }
    }
  }

  /** Skips a payment to another address, since formatting its addresses would take most of a block's time. */
  #readOwnPayment(reader: Reader, sourceId: string): ProvenPayment | undefined {
    if (equalBytes(reader.remaining.subarray(ADDRESS_SIZE, 2 * ADDRESS_SIZE), this.#address)) {
      return readPayment(reader, { sourceId, destinationId: this.#ledger.id });
    }
    skipPayment(reader);
    return undefined;
  }

  #formatSendId(transactionId: string): string {
    return `${this.#ledger.id}:${transactionId}`;
  }

  #formatTransferId(batchHeader: Uint8Array, packetIndex: number): string {
    return `${this.#ledger.id}:${hex.encode(computeHash(batchHeader).subarray(0, BATCH_DIGEST_SIZE))}:${packetIndex}`;
  }

  #convertPayment(id: string, { sender, denom, amount, memo, channelId, sequence }: ProvenPayment, height: bigint): UntimedDeposit {
    if (channelId === undefined) return { id, height, sender, denom, amount, memo };
    const ownPrefix = `${this.#ledger.id}/`;
    const localDenom = denom.startsWith(ownPrefix) ? denom.slice(ownPrefix.length) : `${this.#counterparty.id}/${denom}`;
    return { id, height, sender, denom: localDenom, amount, memo, channelId, sequence };
  }
}

function appendDeposits(page: PageContents, deposits: UntimedDeposit[], commitTime: number): void {
  for (const deposit of deposits) page.deposits.push({ ...deposit, time: new Date(commitTime) });
}

function keepUnavailable(error: unknown): UnavailableError {
  if (!(error instanceof UnavailableError)) throw error;
  return error;
}

/** Reports whether an endpoint has pruned a block, or has it without a trailer. */
function isMissingBlock(failure: unknown): boolean {
  return /out_of_range|version 1/.test(String(failure)) && !hasCause(failure, UpstreamFailedError);
}

/** Reports whether an endpoint lacks a block, or has it from before the network file's validator set. */
function isUnprovable(failure: Error): boolean {
  return isMissingBlock(failure) || failure.cause instanceof UntrustedSetError;
}
