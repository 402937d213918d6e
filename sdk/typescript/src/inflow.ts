// The used part of a ledger's inflow limits.

import { base64 } from "@scure/base";
import { decodeWhole, type Reader } from "./codec.ts";
import type { Endpoint } from "./endpoint.ts";
import { LagError } from "./errors.ts";
import { parseTrustedHeader } from "./header.ts";
import type { Ledger } from "./ledger.ts";
import { SharedTask } from "./shared-task.ts";
import { buildFlowUsageKey, verifyOptionalEntry } from "./state.ts";
import { parseBytes } from "./transport.ts";

/** The number of denoms in one state entry. */
const PAGE_LENGTH = 8;
const MAX_FLOW_ENTRIES = 32;

interface PageQuery {
  minHeight: bigint;
  task: SharedTask<bigint[]>;
  usedAmounts?: bigint[];
}

/** Queries each page at most once per block, however many transfers are signed. */
export class InflowUsage {
  readonly #ledger: Ledger;
  readonly #queriesByPage = new Map<number, PageQuery>();

  constructor(ledger: Ledger) {
    this.#ledger = ledger;
  }

  /** Returns the proven used quota of a denom at minHeight or later. It is 0 before protocol version 3, which cannot prove it. */
  async getUsedAmount(denomIndex: number, minHeight: bigint, signal?: AbortSignal): Promise<bigint> {
    const pageIndex = Math.floor(denomIndex / PAGE_LENGTH);
    let query = this.#queriesByPage.get(pageIndex);
    if (!query || query.minHeight < minHeight || (query.task.isFinished && !query.usedAmounts)) {
      query = { minHeight, task: new SharedTask((taskSignal) => this.#queryPage(pageIndex, minHeight, taskSignal)) };
      this.#queriesByPage.set(pageIndex, query);
    }
    query.usedAmounts ??= await query.task.getResult(signal);
    return query.usedAmounts.at(denomIndex % PAGE_LENGTH) ?? 0n;
  }

  /** One endpoint suffices, since a quorum has given minHeight. */
  #queryPage(pageIndex: number, minHeight: bigint, signal: AbortSignal): Promise<bigint[]> {
    const ledger = this.#ledger;
    const key = buildFlowUsageKey(pageIndex);
    const send = async (endpoint: Endpoint, requestSignal: AbortSignal) => {
      const response = await endpoint.callLedger(ledger.id, "GetStateProof", { key: base64.encode(key) }, { signal: requestSignal });
      const header = parseTrustedHeader(response.header);
      if (header.height < minHeight) throw new LagError(`height of ${ledger.id} is ${header.height}, expected at least ${minHeight}`);
      const value = parseBytes(response.value);
      verifyOptionalEntry(header.trailer.protocolRoot, { key, value }, parseBytes(response.proof));
      await ledger.authenticateHeader(endpoint, header, requestSignal);
      return value.length === 0 ? [] : decodeWhole(value, (reader) => reader.readList(PAGE_LENGTH, () => readUsedInflow(reader)));
    };
    return ledger.pool.runQuery({ goal: "proved its used inflow quota", initialCount: 1, send, selectResult: ([{ value }]) => value, signal });
  }
}

function readUsedInflow(reader: Reader): bigint {
  const readEntry = () => ({ firstHeight: reader.readUint(), lastHeight: reader.readUint(), amount: reader.readAmount(), offset: reader.readAmount() });
  reader.readList(MAX_FLOW_ENTRIES, readEntry); // outflow
  return reader.readList(MAX_FLOW_ENTRIES, readEntry).reduce((sum, { amount }) => sum + amount, 0n);
}
