// Confirms the hash of a block without its signatures. Either a quorum serves that hash, or parent hashes lead to it
// from a later block that a quorum serves.

import { hex } from "@scure/base";
import { requireValid } from "./codec.ts";
import type { Endpoint } from "./endpoint.ts";
import type { EndpointPool } from "./endpoints.ts";
import { MAX_EVENTS_SIZE } from "./events.ts";
import { computeBlockHash, decodeHeader, getParentHash } from "./header.ts";
import { onAbort, sleep } from "./timers.ts";
import { parseBytes, parseFields, parseList } from "./transport.ts";

const HEADERS_PER_PAGE = 256;
/** How long a quorum is asked for a hash before parent hashes are followed too. */
const HEDGE_DELAY_MS = 1000;

/** The confirmed hash of a block. */
interface HashLink {
  height: bigint;
  hash: string;
}

export class BlockHashes {
  readonly #ledgerId: string;
  readonly #pool: EndpointPool;
  /** One hash per page that has been passed, so that later calls continue there. */
  readonly #links = new Map<bigint, string>();
  /** The confirmed hashes of the last downloaded page, because a follower needs each of them in turn. */
  #pageHashes = new Map<bigint, string>();

  constructor(ledgerId: string, pool: EndpointPool) {
    this.#ledgerId = ledgerId;
    this.#pool = pool;
  }

  /** archive has supplied the block at height. A quorum has recently claimed confirmedHeight. */
  async confirmHash(archive: Endpoint, height: bigint, confirmedHeight: bigint, signal?: AbortSignal): Promise<string> {
    const pageHash = this.#pageHashes.get(height);
    if (pageHash) return pageHash;
    const controller = new AbortController();
    const removeListener = onAbort(signal, (reason) => controller.abort(reason));
    const queried = this.#queryLink(height, controller.signal);
    // A silent endpoint delays the failure of each query by its whole timeout.
    const linked = Promise.race([queried.catch(() => undefined), sleep(HEDGE_DELAY_MS, controller.signal)]).then(
      async (link) => link ?? (await this.#followLinks(archive, height, confirmedHeight, controller.signal)) ?? queried,
    );
    try {
      return (await Promise.any([queried, linked])).hash;
    } catch {
      return (await linked).hash;
    } finally {
      removeListener();
      controller.abort();
    }
  }

  /** Returns undefined if a quorum has no later block. */
  async #followLinks(archive: Endpoint, height: bigint, confirmedHeight: bigint, signal: AbortSignal): Promise<HashLink | undefined> {
    let link = this.#findLowestLink(height) ?? (await this.#queryLinkAbove(height, confirmedHeight, signal));
    if (!link) return undefined;
    for (; link.height > height; link = await this.#downloadLowerLink(archive, link, height, signal)) this.#links.set(link.height, link.hash);
    return link;
  }

  #findLowestLink(minHeight: bigint): HashLink | undefined {
    let lowest: HashLink | undefined;
    for (const [height, hash] of this.#links) {
      if (height >= minHeight && (!lowest || height < lowest.height)) lowest = { height, hash };
    }
    return lowest;
  }

  async #queryLink(height: bigint, signal?: AbortSignal): Promise<HashLink> {
    const requestHash = async (endpoint: Endpoint, requestSignal: AbortSignal) => {
      const response = await endpoint.callLedger(this.#ledgerId, "GetHeader", { height: String(height) }, { signal: requestSignal });
      return hex.encode(computeBlockHash(decodeHeader(parseBytes(response.header))));
    };
    return { height, hash: await this.#pool.findAgreement(`confirm block ${height}, which a retired set signed`, requestHash, signal) };
  }

  /** Prefers the oldest block of a quorum. A false claim or a pruning step can make that one unusable. */
  async #queryLinkAbove(height: bigint, confirmedHeight: bigint, signal?: AbortSignal): Promise<HashLink | undefined> {
    if (confirmedHeight <= height) return undefined;
    const earliestHeight = await this.#pool.runQuery({
      goal: "reported its oldest block",
      initialCount: this.#pool.quorumSize,
      send: (endpoint, requestSignal) => endpoint.getEarliestHeight(this.#ledgerId, requestSignal),
      selectResult: (answers) => (this.#pool.isQuorum(answers) ? answers.reduce((highest, { value }) => (value > highest ? value : highest), 0n) : undefined),
      signal,
    });
    const oldest = earliestHeight > height ? await this.#queryLink(earliestHeight, signal).catch(() => undefined) : undefined;
    return oldest ?? this.#queryLink(confirmedHeight, signal);
  }

  /** Returns the link that is one page below link, or that of minHeight. */
  async #downloadLowerLink(archive: Endpoint, link: HashLink, minHeight: bigint, signal?: AbortSignal): Promise<HashLink> {
    const blocks: { hash: string; parentHash: string }[] = [];
    for (let maxBlocks = Math.min(HEADERS_PER_PAGE, Number(link.height - minHeight)); maxBlocks > 0; ) {
      const request = { firstHeight: String(link.height - BigInt(maxBlocks - 1)), maxBlocks };
      const response = await archive.callLedger(this.#ledgerId, "GetBlockEvents", request, { signal, maxSize: MAX_EVENTS_SIZE });
      const headers = parseList(response.blocks, maxBlocks).map((block) => decodeHeader(parseBytes(parseFields(block).header)));
      requireValid(headers.length > 0, `response lacks height ${request.firstHeight}`);
      blocks.push(...headers.map((header) => ({ hash: hex.encode(computeBlockHash(header)), parentHash: hex.encode(getParentHash(header)) })));
      maxBlocks -= headers.length;
    }
    const pageHashes = new Map<bigint, string>();
    const lowerLink = blocks.reduceRight((expected, { hash, parentHash }) => {
      requireValid(hash === expected.hash, `block ${expected.height} has hash ${hash}, expected ${expected.hash}`);
      pageHashes.set(expected.height, hash);
      return { height: expected.height - 1n, hash: parentHash };
    }, link);
    this.#pageHashes = pageHashes;
    return lowerLink;
  }
}
