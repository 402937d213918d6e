// The unverified requests to one gateway or validator.

import { base64 } from "@scure/base";
import type { ArchiveLocation } from "./archive-files.ts";
import { MAX_HEADER_SIZE } from "./codec.ts";
import { bindCredentials } from "./credentials.ts";
import { LagError, OverloadError, UnknownFieldError } from "./errors.ts";
import { NoSocketError, type Update, WalletSocket, type WebSocketClass } from "./socket.ts";
import { PARAMETERS_KEY } from "./state.ts";
import { runWithTimeout } from "./timers.ts";
import { callStream, callUnary, type Fields, parseFields, parseList, parseUint, REQUEST_TIMEOUT_MS, type RequestOptions } from "./transport.ts";
import type { Party } from "./trust.ts";

/** How long HTTP replaces a socket that did not open. */
const NO_SOCKET_LIFETIME_MS = 60_000;
/** For how long a gateway that has refused a field gets only those of release 0.3.0. The operators of a network upgrade one by one. */
const OLD_RELEASE_LIFETIME_MS = 600_000;
/** How long an endpoint may take to index a block that another one has just proven. */
const INDEX_WAIT_MS = 3000;
/** The longest with which a wallet leaves a silent gateway within 5 s of a slot. */
const PING_TIMEOUT_MS = 3000;
/** Lets the waits of one block share a ping. */
const MAX_PING_AGE_MS = 1000;
const MAX_CHANGES_PER_PAGE = 64;

export interface Transports {
  fetch: typeof fetch;
  WebSocket?: WebSocketClass;
}

/** An unverified GetTipsResponse. */
export interface TipsAnswer {
  requestTime: number;
  response: Promise<Fields>;
}

let rankChangeCount = 0;

/** A gateway, which serves both ledgers, or a validator of one. */
export class Endpoint {
  /** Has no credentials, so that no message can repeat them. */
  readonly url: string;
  readonly isGateway: boolean;
  /** What its answers count as in a quorum. The processes of one gateway operator share it. */
  readonly party: Party;
  /** The endpoints of one kind are asked by ascending rank. A random start spreads the wallets over them. */
  rank = Math.random();
  readonly #fetch: typeof fetch;
  /** The WebSocket API takes credentials only in its URL. */
  readonly #socketUrl: string;
  readonly #WebSocket?: WebSocketClass;
  #socket?: WalletSocket;
  #noSocketUntil = -Infinity;
  #oldReleaseUntil = -Infinity;
  /** The latest answers with proofs, and with confirmations in their place. */
  readonly #tips: { proven?: TipsAnswer; confirmed?: TipsAnswer } = {};
  #ping?: { startTime: number; hasResponded: Promise<boolean> };

  constructor(url: string, party: Party, transports: Transports) {
    ({ url: this.url, fetch: this.#fetch } = bindCredentials(url, transports.fetch));
    this.#socketUrl = url;
    this.party = party;
    this.isGateway = party.isOperator;
    this.#WebSocket = this.isGateway ? transports.WebSocket : undefined;
  }

  /** Whether a request to a gateway may need a new connection. fetch does not reveal its own. */
  get needsDial(): boolean {
    return this.isGateway && !this.#socket?.isOpen;
  }

  demote(): void {
    this.rank = ++rankChangeCount;
  }

  /** Makes later requests use the connection of an endpoint that has proven useful. */
  prefer(): void {
    this.rank = -++rankChangeCount;
  }

  #getLedgerUrl(ledgerId: string): string {
    return this.isGateway ? `${this.url}/${ledgerId}` : this.url;
  }

  locateArchive(ledgerId: string): ArchiveLocation {
    return { url: `${this.#getLedgerUrl(ledgerId)}/archive`, fetch: this.#fetch };
  }

  callLedger(ledgerId: string, method: string, request: Fields, options: Omit<RequestOptions, "fetch"> = {}): Promise<Fields> {
    return callUnary(`${this.#getLedgerUrl(ledgerId)}/proofrelay.v1.LedgerService/${method}`, request, { ...options, fetch: this.#fetch });
  }

  callGateway(method: string, request: Fields, signal?: AbortSignal, maxSize?: number): Promise<Fields> {
    return callUnary(`${this.url}/proofrelay.v1.GatewayService/${method}`, request, { fetch: this.#fetch, signal, maxSize });
  }

  /** Yields the updates of a watch, which has no timeout. */
  async *watchTransaction(request: Fields, signal: AbortSignal): AsyncGenerator<Update> {
    try {
      if (!this.#hasOldRelease) {
        yield* this.#streamUpdates(request, signal);
        return;
      }
    } catch (error) {
      this.#recordOldRelease(error);
    }
    yield* this.#streamUpdates({ ...request, explainAfterMs: undefined }, signal);
  }

  get #hasOldRelease(): boolean {
    return Date.now() < this.#oldReleaseUntil;
  }

  /** Rethrows error unless it is an UnknownFieldError. */
  #recordOldRelease(error: unknown): void {
    if (!(error instanceof UnknownFieldError)) throw error;
    this.#oldReleaseUntil = Date.now() + OLD_RELEASE_LIFETIME_MS;
  }

  /** Calls callCurrent, and callOld instead if the gateway does not know that request. */
  async #callByRelease(callCurrent: () => Promise<Fields>, callOld: () => Promise<Fields>): Promise<Fields> {
    try {
      if (!this.#hasOldRelease) return await callCurrent();
    } catch (error) {
      this.#recordOldRelease(error);
    }
    return callOld();
  }

  async *#streamUpdates(request: Fields, signal: AbortSignal): AsyncGenerator<Update, void> {
    try {
      for await (const { update } of this.#getSocket().streamResponses({ watch: request }, signal)) yield parseFields(update);
    } catch (error) {
      if (!(error instanceof NoSocketError)) throw error;
      const url = `${this.url}/proofrelay.v1.GatewayService/WatchTransaction`;
      yield* callStream(url, request, { fetch: this.#fetch, signal });
    }
  }

  getBalances(ledgerId: string, request: Fields, signal: AbortSignal): Promise<Fields> {
    return this.#callSocket({ getBalances: request }, "balances", () => this.callLedger(ledgerId, "GetBalances", request, { signal }), signal);
  }

  /** Returns a SubmitResult. transaction is in base64. */
  submitTransaction(ledgerId: string, transaction: string | undefined, signal: AbortSignal): Promise<Fields> {
    const callHttp = async () => {
      const { results } = await this.callLedger(ledgerId, "SubmitTransactions", { transactions: [transaction] }, { signal });
      return parseFields(parseList(results, 1).at(0) ?? null);
    };
    return this.#callSocket({ submit: { ledgerId, transaction } }, "submitResult", callHttp, signal);
  }

  /** Returns the current state from a watch on the socket, which costs less than an HTTP request. It is empty if that fails. */
  async peekTransaction(request: Fields, signal: AbortSignal): Promise<Update> {
    if (this.#hasOldRelease) return {};
    try {
      return await runWithTimeout(REQUEST_TIMEOUT_MS, signal, async (requestSignal) => {
        const watch = { ...request, until: "TRANSACTION_STATE_SAVED", explainAfterMs: 0 };
        // Such a watch ends at once if it has a proof, but may send the credit before the acknowledgement.
        for await (const { update, hasMore } of this.#getSocket().streamResponses({ watch }, requestSignal)) {
          if (!hasMore || !parseFields(update).proof) return parseFields(update);
        }
        return {};
      });
    } catch (error) {
      if (error instanceof NoSocketError) this.#suspendSocket();
      else if (error instanceof UnknownFieldError) this.#recordOldRelease(error);
      else if (signal.aborted || error instanceof OverloadError) throw error;
      return {};
    }
  }

  /** Reports whether a gateway responds in any way within PING_TIMEOUT_MS. */
  ping(): Promise<boolean> {
    if (!this.#ping || Math.abs(Date.now() - this.#ping.startTime) >= MAX_PING_AGE_MS) {
      const sendPing = (signal: AbortSignal) => this.getTips({ omitProofs: true }, signal).then(() => true, () => !signal.aborted);
      this.#ping = { startTime: Date.now(), hasResponded: runWithTimeout(PING_TIMEOUT_MS, undefined, sendPing) };
    }
    return this.#ping.hasResponded;
  }

  /** Opens the socket of a gateway or tests it, and then keeps it open for durationMs. It throws if either fails. */
  async holdSocket(durationMs: number, signal: AbortSignal): Promise<void> {
    await this.getTips({ omitProofs: true }, signal);
    await this.#getSocket().holdOpen(durationMs, signal);
  }

  /** Returns the GetTipsResponse to a challenge without a transaction. */
  sendChallenge(challenge: Uint8Array, timeoutMs: number): Promise<Fields> {
    return runWithTimeout(timeoutMs, undefined, (signal) => this.getTips({ omitProofs: true, challenge: base64.encode(challenge) }, signal));
  }

  /** Returns the next page of unverified set changes, in base64. The last page is empty. */
  async listSetChanges(ledgerId: string, height: bigint, signal: AbortSignal): Promise<unknown[]> {
    const afterHeight = String(height);
    const callHttp = () => this.callLedger(ledgerId, "ListValidatorSetChanges", { afterHeight }, { signal, maxSize: 1.5 * MAX_CHANGES_PER_PAGE * MAX_HEADER_SIZE });
    const callSocket = () => this.#callSocket({ listSetChanges: { ledgerId, afterHeight } }, "setChanges", callHttp, signal);
    // A client without an open socket already has an HTTP connection.
    const page = await (this.#socket?.isOpen ? this.#callByRelease(callSocket, callHttp) : callHttp());
    return parseList(page.headers, MAX_CHANGES_PER_PAGE);
  }

  /** Reports whether the endpoint claims to have the block of height, at once or after INDEX_WAIT_MS. */
  async waitForHeight(ledgerId: string, height: bigint, signal: AbortSignal): Promise<boolean> {
    const response = await this.callLedger(ledgerId, "WaitForBlock", { afterHeight: String(height - 1n), waitMs: INDEX_WAIT_MS }, { signal });
    return parseUint(response.height) >= height;
  }

  /** Returns the height from which the endpoint claims to have every block. */
  async getEarliestHeight(ledgerId: string, signal: AbortSignal): Promise<bigint> {
    return parseUint((await this.callLedger(ledgerId, "GetStatus", {}, { signal })).earliestHeight);
  }

  getTips(request: Fields, signal?: AbortSignal): Promise<Fields> {
    const send = (query: Fields) => this.#callSocket({ getTips: query }, "tips", () => this.callGateway("GetTips", query, signal), signal);
    return this.#callByRelease(() => send(request), () => send({ omitProofs: request.omitProofs }));
  }

  #getSocket(): WalletSocket {
    if (!this.#WebSocket || Date.now() < this.#noSocketUntil) throw new NoSocketError();
    if (!this.#socket || this.#socket.isClosed) this.#socket = new WalletSocket(this.#socketUrl, this.#WebSocket);
    return this.#socket;
  }

  /** Returns one field of the WalletResponse to request. A proxy or a page's policy may allow only callHttp. */
  async #callSocket(request: Fields, field: string, callHttp: () => Promise<Fields>, signal?: AbortSignal): Promise<Fields> {
    try {
      return await runWithTimeout(REQUEST_TIMEOUT_MS, signal, async (requestSignal) => {
        let last: unknown;
        for await (const response of this.#getSocket().streamResponses(request, requestSignal)) last = response[field];
        return parseFields(last ?? null);
      });
    } catch (error) {
      if (!(error instanceof NoSocketError)) throw error;
    }
    const response = await callHttp();
    // Only now is it clear that the gateway is neither down nor overloaded.
    this.#suspendSocket();
    return response;
  }

  #suspendSocket(): void {
    if (Date.now() >= this.#noSocketUntil) this.#noSocketUntil = Date.now() + NO_SOCKET_LIFETIME_MS;
  }

  /** Returns an unverified LedgerTip that was requested at most maxAgeMs ago. One request to a gateway serves both ledgers. */
  async getTip(ledgerId: string, maxAgeMs: number): Promise<Fields & { requestTimeMs: number }> {
    const request = () => (this.isGateway ? this.getTips({}) : this.callLedger(ledgerId, "GetStateProof", { key: base64.encode(PARAMETERS_KEY) }));
    const answer = this.#shareTips("proven", maxAgeMs, request);
    const requestTimeMs = answer.requestTime;
    const response = await answer.response;
    if (!this.isGateway) return { header: response.header, parameters: response.value, parametersProof: response.proof, feeClass: response.feeClass, requestTimeMs };
    try {
      return { ...findTip(response, ledgerId), requestTimeMs };
    } catch (error) {
      this.#tips.proven = undefined;
      throw error;
    }
  }

  /** Returns a gateway's answer of at most maxAgeMs ago, in which other operators' confirmations may replace the proofs. */
  getConfirmedTips(maxAgeMs: number): TipsAnswer {
    return this.#shareTips("confirmed", maxAgeMs, () => this.getTips({ acceptConfirmations: true }));
  }

  #shareTips(kind: "proven" | "confirmed", maxAgeMs: number, request: () => Promise<Fields>): TipsAnswer {
    const known = this.#tips[kind];
    // Unlike performance.now, Date.now advances while the device is suspended.
    if (known && Math.abs(Date.now() - known.requestTime) < maxAgeMs) return known;
    const answer = { requestTime: Date.now(), response: request() };
    answer.response.catch(() => (this.#tips[kind] = undefined));
    return (this.#tips[kind] = answer);
  }
}

export function findTip(response: Fields, ledgerId: string): Fields {
  const tip = parseList(response.tips, 2).map((entry) => parseFields(entry)).find((entry) => entry.ledgerId === ledgerId);
  if (tip) return tip;
  throw new LagError(`the gateway is not current on ${ledgerId}`);
}
