// Finds the transactions that have used a list of payment IDs of one sender.
//
//  1. Validators sign which IDs are used. An ID is unused once more than a third of the current voting power has signed
//     that at the query's height or later.
//  2. A claim that an ID is used names a height, and is only a hint. Any endpoint or archive with that block can prove it with the
//     event payments_recorded, which names the transaction.
//
// An ID without either result stays undetermined, and the search asks the next endpoint. So a false claim decides nothing.

import { base64, hex } from "@scure/base";
import { decodeWhole } from "./codec.ts";
import type { Endpoint } from "./endpoint.ts";
import { HistoryPrunedError, LagError, toError, UsedInGenesisError } from "./errors.ts";
import { MAX_EVENTS_SIZE, verifyBlockEvents } from "./events.ts";
import { parseAddress } from "./keys.ts";
import type { Ledger } from "./ledger.ts";
import { type PaymentRecord, readPaymentRecord } from "./payment-id.ts";
import { type PaymentQuery, PaymentTally, type UseHeights } from "./payment-tally.ts";
import { EVENT } from "./transfer-proof.ts";
import { MAX_RESPONSE_SIZE, parseFields, parseList } from "./transport.ts";
import { MAX_VALIDATORS, type ValidatorSet } from "./validators.ts";

/** The lookups of MAX_VALIDATORS for this many IDs fit a gateway's answer, and so do the blocks of that many hints. */
export const MAX_SEARCHED_IDS = 256;
/** Bounds one PaymentUse in JSON. */
const MAX_USE_SIZE = 64;
const MAX_EVENT_ELEMENTS = 1024;
/** Lets an endpoint reach a height that may be only moments old. */
const LOOKUP_WAIT_MS = 2000;

/** The proven record of the transaction that used an ID, or the height up to which a quorum attests that none has. */
export type Finding = (PaymentRecord & { height: bigint }) | { unusedHeight: bigint };

export class PaymentSearch {
  readonly #ledger: Ledger;
  readonly #query: PaymentQuery;
  readonly #tally: PaymentTally;
  /** An error is final for this search. */
  readonly #findings = new Map<string, Finding | Error>();
  /** The valid lookups of each endpoint's latest answer. */
  readonly #lookups = new Map<Endpoint, UseHeights[]>();
  /** The endpoints that have answered every request for a proof. */
  readonly #searchedEndpoints = new Set<Endpoint>();
  #validators?: ValidatorSet;

  constructor(ledger: Ledger, query: PaymentQuery) {
    this.#ledger = ledger;
    this.#query = query;
    this.#tally = new PaymentTally(ledger.config, query);
  }

  /** Returns a finding or an error for each ID, so that one undetermined ID does not fail the others. */
  async findPayments(signal: AbortSignal): Promise<Map<string, Finding | Error>> {
    const { pool } = this.#ledger;
    const send = (endpoint: Endpoint, requestSignal: AbortSignal) => this.#askEndpoint(endpoint, requestSignal);
    const selectResult = () => this.#isComplete() || undefined;
    await pool.runQuery({ goal: "proved or attested a payment ID", initialCount: 1, send, selectResult, signal }).catch(async (error: unknown) => {
      for (const [index, paymentId] of this.#query.paymentIds.entries()) {
        if (this.#findings.has(paymentId)) continue;
        const archiveError = await this.#searchArchives(index, signal).catch(toError);
        if (!this.#findings.has(paymentId)) this.#findings.set(paymentId, archiveError ?? toError(error));
      }
    });
    return this.#findings;
  }

  #isComplete(): boolean {
    return this.#query.paymentIds.every((paymentId) => this.#findings.has(paymentId));
  }

  async #askEndpoint(endpoint: Endpoint, signal: AbortSignal): Promise<void> {
    await this.#downloadLookups(endpoint, signal);
    // An honest validator's list has only true hints, so false ones cannot displace them from a response.
    const hintLists = [endpoint, ...this.#lookups.keys()].flatMap((source) => this.#lookups.get(source) ?? []);
    let hasRecentHint = false;
    for (const useHeights of new Map(hintLists.map((list) => [list.join(), list])).values()) {
      const unprovenHeights = await this.#proveHints(endpoint, useHeights, signal);
      hasRecentHint ||= unprovenHeights.some((height) => this.#isRecent(height));
    }
    this.#searchedEndpoints.add(endpoint);
    if (hasRecentHint && !this.#isComplete()) throw new LagError("the endpoint does not serve the payments of a recent block yet");
  }

  /** Reports whether an honest endpoint may still have to index the block at height. */
  #isRecent(height: bigint): boolean {
    return height + 1n >= this.#query.height;
  }

  #buildRequest(paymentIds: string[]) {
    return { sender: base64.encode(parseAddress(this.#query.sender).address), paymentIds: paymentIds.map((paymentId) => base64.encode(hex.decode(paymentId))) };
  }

  async #downloadLookups(endpoint: Endpoint, signal: AbortSignal): Promise<void> {
    const { paymentIds, height } = this.#query;
    const request = { ...this.#buildRequest(paymentIds), minHeight: String(height), waitMs: LOOKUP_WAIT_MS };
    const maxSize = MAX_RESPONSE_SIZE + MAX_VALIDATORS * MAX_USE_SIZE * paymentIds.length;
    const response = await endpoint.callLedger(this.#ledger.id, "GetPayments", request, { signal, maxSize });
    const validators = (this.#validators = await this.#ledger.getCurrentSet(endpoint, signal));
    const lookupsBySigner = new Map(parseList(response.lookups, MAX_VALIDATORS).map((lookup) => [parseFields(lookup).publicKey, parseFields(lookup)]));
    const validLookups = [...lookupsBySigner.values()].flatMap((lookup) => {
      try {
        return [this.#tally.addLookup(lookup, validators)];
      } catch {
        return []; // An honest gateway can forward the lookup of a validator that has just retired.
      }
    });
    this.#lookups.set(endpoint, validLookups);
    for (const [index, paymentId] of paymentIds.entries()) {
      if (this.#findings.has(paymentId)) continue;
      if (this.#tally.isAttested(index, "unused", validators)) this.#findings.set(paymentId, { unusedHeight: height });
      else if (this.#findAgreedHeight(index) === 0n) this.#findings.set(paymentId, new UsedInGenesisError(`the genesis lists payment ID ${paymentId} as used`));
    }
  }

  /** Returns the height of an attested use, if a quorum of endpoints gives it in all their lookups. */
  #findAgreedHeight(index: number): bigint | undefined {
    if (!this.#validators || !this.#tally.isAttested(index, "used", this.#validators)) return undefined;
    const claims = [...this.#lookups].map(([endpoint, lookups]) => {
      const heights = new Set(lookups.map((useHeights) => useHeights[index]));
      return { endpoint, value: heights.size === 1 ? lookups[0][index] : undefined };
    });
    return claims.find(({ value }) => value !== undefined && this.#ledger.pool.isQuorum(claims.filter((other) => other.value === value)))?.value;
  }

  /** Proves an attested use from the archives, or throws the reason that they cannot. */
  async #searchArchives(index: number, signal: AbortSignal): Promise<undefined> {
    const height = this.#findAgreedHeight(index);
    const { id, pool, history } = this.#ledger;
    if (height === undefined || this.#isRecent(height)) return;
    const { events } = await history.readBlock(height, [EVENT.paymentsRecorded], { signal }).catch(async (error: unknown) => {
      if (this.#searchedEndpoints.size < pool.listEndpoints().length || !(await history.mayBePruned(error, height, signal))) throw error;
      throw new HistoryPrunedError(`no endpoint of ${id} serves height ${height}, which used payment ID ${this.#query.paymentIds[index]}`);
    });
    for (const { body } of events) this.#addRecords(body, height);
  }

  /** Requests the blocks of useHeights until endpoint proves no further hint. Returns the heights of the remaining hints. */
  async #proveHints(endpoint: Endpoint, useHeights: UseHeights, signal: AbortSignal): Promise<bigint[]> {
    const allHints = this.#query.paymentIds.map((paymentId, index) => ({ paymentId, height: useHeights[index] ?? 0n }));
    for (let previousCount = Infinity; ; ) {
      const hints = allHints.filter(({ paymentId, height }) => height > 0n && !this.#findings.has(paymentId));
      if (hints.length === 0 || hints.length === previousCount) return hints.map(({ height }) => height);
      previousCount = hints.length;
      const request = { ...this.#buildRequest(hints.map(({ paymentId }) => paymentId)), heights: hints.map(({ height }) => String(height)) };
      const response = await endpoint.callLedger(this.#ledger.id, "GetPaymentEvents", request, { signal, maxSize: MAX_EVENTS_SIZE });
      for (const block of parseList(response.blocks, hints.length)) {
        const { header, events } = await verifyBlockEvents(this.#ledger, endpoint, parseFields(block), signal);
        for (const { kind, body } of events) if (kind === EVENT.paymentsRecorded && body.length > 0) this.#addRecords(body, header.height);
      }
    }
  }

  #addRecords(eventBody: Uint8Array, height: bigint): void {
    const records = decodeWhole(eventBody, (reader) => reader.readList(MAX_EVENT_ELEMENTS, () => readPaymentRecord(reader, this.#ledger.id)));
    for (const record of records) if (record.sender === this.#query.sender) this.#findings.set(record.paymentId, { ...record, height });
  }
}
