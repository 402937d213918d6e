// An archive has no index. Where the endpoints' indexes lack the blocks that decide a status, the client reads those blocks
// itself. A complete scan also proves absence, with no attestation. A search that has failed resumes where it stopped.

import type { Ledger } from "./ledger.ts";
import type { Status } from "./status.ts";
import { EVENT, type PacketLocation, type Route } from "./transfer-proof.ts";
import { describeInclusion, findOutcome, type Inclusion, listsTransaction } from "./validator-lookup.ts";

/** Both heights are inclusive. */
export interface HeightRange {
  firstHeight: bigint;
  lastHeight: bigint;
}

/** The search for one transaction of ledger. */
export class HistorySearch {
  /** The height of the latest block that the search has requested. */
  height = 0n;
  readonly #ledger: Ledger;
  readonly #id: string;
  /** The scanned heights. The window of a sequenced transaction can move. */
  #scanned?: HeightRange;
  #settlementHeight = 0n;

  constructor(ledger: Ledger, id: string) {
    this.#ledger = ledger;
    this.#id = id;
  }

  /** Returns the inclusion of the transaction in window, or `absent` if no block of it has one, or undefined if a later block still can. */
  async scanWindow(window: HeightRange, route: Route, signal?: AbortSignal): Promise<(Inclusion & { commitTime: number }) | "absent" | undefined> {
    const { history } = this.#ledger;
    const { header: tip } = await history.getAnchor(window.lastHeight, signal);
    const lastHeight = tip.height < window.lastHeight ? tip.height : window.lastHeight;
    if (this.#scanned?.firstHeight !== window.firstHeight) {
      // A block of protocol version 1 executes no transaction of this client.
      const startHeight = window.firstHeight > tip.trailer.activationHeight ? window.firstHeight : tip.trailer.activationHeight;
      this.#scanned = { firstHeight: window.firstHeight, lastHeight: startHeight - 1n };
    }
    // A concurrent scan of another window replaces #scanned.
    const scanned = this.#scanned;
    for (let height = scanned.lastHeight + 1n; height <= lastHeight; scanned.lastHeight = height++) {
      this.height = height;
      if (!listsTransaction((await history.readBlock(height, [EVENT.transactionsIncluded], { lastHeight, signal })).events, this.#id)) continue;
      const { header, events } = await history.readBlock(height, [EVENT.transactionsIncluded, EVENT.sendsExecuted, EVENT.batchSent], { signal });
      return { ...describeInclusion(events, this.#id, height, route), commitTime: await history.readCommitTime(header, signal) };
    }
    return lastHeight === window.lastHeight ? "absent" : undefined;
  }

  /** Returns the settlement of the packet at location, if a block of range has it. */
  async scanSettlements(location: PacketLocation, { firstHeight, lastHeight }: HeightRange, signal?: AbortSignal): Promise<Partial<Status>> {
    for (let height = firstHeight > this.#settlementHeight ? firstHeight : this.#settlementHeight; height <= lastHeight; height++) {
      this.height = this.#settlementHeight = height;
      const { events } = await this.#ledger.history.readBlock(height, [EVENT.batchSettled], { lastHeight, signal });
      const state = findOutcome(events, EVENT.batchSettled, location);
      if (state) return { state, outcome: { ledgerId: this.#ledger.id, height } };
    }
    return {};
  }
}
