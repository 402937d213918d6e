// Turns an endpoint's report about a transaction into a proven status.

import { equalBytes } from "@noble/curves/utils.js";
import { concatBytes, utf8ToBytes } from "@noble/hashes/utils.js";
import { hex } from "@scure/base";
import { computeHash, encodeString, encodeUint, HASH_SIZE, requireValid } from "./codec.ts";
import type { Endpoint } from "./endpoint.ts";
import type { Answer } from "./endpoints.ts";
import { InvalidProofError, isOutOfRange, LagError, requireUnavailable, UnavailableError, UntrustedSetError } from "./errors.ts";
import { MAX_EVENTS_SIZE, verifyBlockEvents } from "./events.ts";
import { parseTrustedHeader } from "./header.ts";
import { type HeightRange, HistorySearch } from "./history-search.ts";
import { isValidSignature, parseAddress } from "./keys.ts";
import type { Ledger } from "./ledger.ts";
import { HEADER_SLOTS, type Update } from "./socket.ts";
import { buildCommitmentKey, buildReceiptKey } from "./state.ts";
import { hasReached, isNewer, type State, type Status } from "./status.ts";
import type { SignedTransaction } from "./transaction.ts";
import { type PacketLocation, readTransferProof, setDeclineTime } from "./transfer-proof.ts";
import { type Fields, parseBytes, parseFields, parseList, parseUint } from "./transport.ts";
import { describeInclusion, type Inclusion, queryOutcome } from "./validator-lookup.ts";
import { MAX_VALIDATORS } from "./validators.ts";

const MAX_SEARCHED_RANGES = 4096;

/** Returns the name of a TransactionState. */
export function formatState(state: string): string {
  return `TRANSACTION_STATE_${state.toUpperCase()}`;
}

/** One transaction of the ledger source. */
export class Lookup {
  readonly source: Ledger;
  readonly destination: Ledger;
  readonly id: string;
  /** The time of the block that included the transaction, once that is proven. */
  includedTime = Infinity;
  /** The sender's next account sequence, once that is proven to be above the transaction's. */
  accountSequence = 0n;
  /** Whether an endpoint has reported on the transaction with a header from before the network file's validator set. */
  hasUntrustedHeader = false;
  /** The height of the block that included the transaction, if its payment record is proven. */
  recordedHeight?: bigint;
  /** The heights that can execute the transaction. They are known only from bytes that hash to id. */
  #window?: HeightRange;
  /** The account sequence of the transaction, until it is known to be used. */
  #sequence: SignedTransaction["sequence"];
  /** Set once the inclusion is proven, so that polling does not need its block again. */
  #inclusion?: Inclusion;
  readonly #search: HistorySearch;
  /** The height at which the transfer is proven to be settled. */
  #settledHeight?: bigint;
  /** Whether the latest query found that the missing blocks precede protocol version 4, and that no mirror has them. */
  #mayBePruned = false;
  /** Whether an answer has shown the transfer as saved without a search of all blocks that can have credited it. */
  #mayLackCredit = false;
  /** Whether the latest answer of each endpoint said that pruning prevents a further state. */
  readonly #pruningClaims = new Map<Endpoint, boolean>();
  /** The endpoints whose latest answer did not cover every height that can have executed the transaction. */
  readonly #incompleteEndpoints = new Set<Endpoint>();

  readonly #isBulk: boolean;

  /** transaction is an ID, or a result of decodeTransaction. With isBulk, queries save requests at the cost of latency. */
  constructor([source, destination]: [Ledger, Ledger], transaction: string | SignedTransaction, isBulk = false) {
    this.#isBulk = isBulk;
    this.source = source;
    this.destination = destination;
    this.id = typeof transaction === "string" ? transaction : transaction.id;
    this.#search = new HistorySearch(source, this.id);
    if (typeof transaction !== "string") {
      this.#window = { firstHeight: transaction.firstValidHeight, lastHeight: transaction.validUntilHeight };
      this.#sequence = transaction.sequence;
    }
  }

  /** Whether no final state can be proven any more. */
  get isHistoryPruned(): boolean {
    return this.#mayBePruned && this.#isPrunedAtEndpoints;
  }

  /** Whether a quorum, and no other one, says that it lacks the deciding blocks. An endpoint that has failed may retain them. */
  get #isPrunedAtEndpoints(): boolean {
    const claims = [...this.#pruningClaims].map(([endpoint, value]) => ({ endpoint, value }));
    const hasQuorum = (isPruned: boolean) => this.source.pool.isQuorum(claims.filter(({ value }) => value === isPruned));
    return hasQuorum(true) && !hasQuorum(false) && claims.length === this.source.pool.listEndpoints().length;
  }

  /** Whether the transaction's account sequence, if any, is used, and no quorum has searched every block that can have executed it. */
  get mayHaveExecuted(): boolean {
    return !this.#sequence && !this.#hasCompleteSearch;
  }

  get #hasCompleteSearch(): boolean {
    return this.#isUnprunedQuorum([...this.#pruningClaims].map(([endpoint, value]) => ({ endpoint, value })));
  }

  /**
   * Reports whether the transfer of includedHeight is proven to be settled, and every endpoint says that it lacks blocks
   * that may have settled it. Each endpoint is then past the settlement, so a later query finds that if an endpoint or an archive has it.
   */
  async maySettlementBePruned(includedHeight: bigint, signal: AbortSignal): Promise<boolean> {
    const { source } = this;
    const location = this.#inclusion?.location;
    if (!location) return false;
    const endpoints = source.pool.listEndpoints();
    for (const endpoint of endpoints) {
      if ((await endpoint.getEarliestHeight(source.id, signal).catch(() => 0n)) <= includedHeight + 1n) return false;
    }
    const height = await this.#findSettledHeight(location, signal);
    if (!height) return false;
    return (await Promise.all(endpoints.map((endpoint) => endpoint.waitForHeight(source.id, height, signal).catch(() => false)))).every(Boolean);
  }

  /** The source deletes the commitment of a batch once all its packets are settled. */
  async #findSettledHeight(location: PacketLocation, signal?: AbortSignal): Promise<bigint | undefined> {
    if (this.#settledHeight) return this.#settledHeight;
    const { height, value: commitment } = await this.source.getStateEntry(buildCommitmentKey(location), signal);
    return (this.#settledHeight = commitment ? undefined : height);
  }

  /** The account sequence of the transaction, until it is known to be used. */
  get sequence(): SignedTransaction["sequence"] {
    return this.#sequence;
  }

  /** The packet of a transfer, once its inclusion is proven. */
  get location(): PacketLocation | undefined {
    return this.#inclusion?.location;
  }

  /** The last height that can execute the transaction, if that is known. */
  get lastValidHeight(): bigint | undefined {
    return this.#window?.lastHeight;
  }

  buildRequest(): Fields {
    const window = this.#window && { firstValidHeight: String(this.#window.firstHeight), validUntilHeight: String(this.#window.lastHeight) };
    return { ledgerId: this.source.id, id: this.id, ...window };
  }

  /** Returns the most advanced status that several endpoints prove, or an archive if they lack the blocks. With until `saved`, it may miss a credit. */
  getStatus(signal?: AbortSignal, until?: State): Promise<Status> {
    return this.searchWithReceipt(() => this.#searchBlocks(signal), signal, until);
  }

  /**
   * Returns the result of searchBlocks, unless the destination's state proves a credit whose block that lacks. If that state is
   * unavailable, the result stands and onFailure is called.
   */
  async searchWithReceipt(searchBlocks: () => Promise<Status>, signal?: AbortSignal, until?: State, onFailure?: () => void): Promise<Status> {
    const status = await searchBlocks();
    const location = this.#inclusion?.location;
    if (status.state !== "saved" || status.declined || !location || !this.#mayLackCredit || until === "saved") return status;
    const isCredited = await this.#queryReceipt(location, signal).catch(requireUnavailable);
    if (isCredited === undefined) onFailure?.();
    if (!isCredited) return status;
    // The credit's block can be newer than the first search.
    const latest = await searchBlocks().catch(requireUnavailable);
    return latest && hasReached(latest.state, "credited") ? latest : { ...status, state: "credited" };
  }

  /** Reports whether the destination's state proves the credit of a packet. It keeps the receipt until the batch is settled. */
  async #queryReceipt(location: PacketLocation, signal?: AbortSignal): Promise<boolean> {
    const { source, destination } = this;
    const { value: receipt } = await destination.getStateEntry(buildReceiptKey(location), signal);
    const commitment = computeHash(utf8ToBytes("PRB2"), hex.decode(source.config.networkId), encodeString(source.id), encodeString(destination.id), location.batchHeader);
    // After a fork, the receipt can be that of another batch with the same ID.
    if (!receipt || !equalBytes(receipt.subarray(0, HASH_SIZE), commitment)) return false;
    return ((receipt[HASH_SIZE + (location.packetIndex >> 3)] >> location.packetIndex % 8) & 1) === 1;
  }

  async #searchBlocks(signal?: AbortSignal): Promise<Status> {
    const status = await this.#queryIndexes(signal);
    const lacksBlocks = (this.#incompleteEndpoints.size > 0 || [...this.#pruningClaims.values()].includes(true)) && !this.#hasCompleteSearch;
    if (hasReached(status.state) || !(lacksBlocks || this.#settledHeight)) return status;
    this.#mayBePruned = false;
    try {
      const archived = await this.#searchArchives(signal);
      if (!archived || !isNewer(archived, status)) return status;
      this.#mayLackCredit = true;
      return archived;
    } catch (error) {
      if (!(error instanceof UnavailableError)) throw error;
      this.#mayBePruned = await this.source.history.mayBePruned(error, this.#search.height, signal);
      const known = this.#inclusion && isNewer(this.#inclusion.status, status) ? this.#inclusion.status : status;
      // A wait takes a state without progress for a pruned settlement, so a block that may return must be an error.
      if (!this.#mayBePruned && (this.#settledHeight || (!known.included && this.#isPrunedAtEndpoints))) throw error;
      return known;
    }
  }

  /** Returns what the blocks of the window and those up to the settlement show, if anything. */
  async #searchArchives(signal?: AbortSignal): Promise<Status | undefined> {
    const { source, recordedHeight } = this;
    if (!this.#inclusion) {
      const range = recordedHeight ? { firstHeight: recordedHeight, lastHeight: recordedHeight } : this.#window;
      if (!range) {
        this.#mayBePruned = await source.history.isBeforeAccumulator(1n, signal);
        return undefined;
      }
      const found = await this.#search.scanWindow(range, { sourceId: source.id, destinationId: this.destination.id }, signal);
      if (typeof found !== "object") return found && !recordedHeight ? { id: this.id, state: "not_included" } : undefined;
      this.#inclusion = found;
      this.includedTime = found.commitTime;
    }
    const { status, location } = this.#inclusion;
    const lastHeight = location && (await this.#findSettledHeight(location, signal));
    if (!location || !lastHeight || !status.included) return status;
    return { ...status, ...(await this.#search.scanSettlements(location, { firstHeight: status.included.height + 1n, lastHeight }, signal)) };
  }

  async #queryIndexes(signal?: AbortSignal): Promise<Status> {
    const queriedWindow = this.#window;
    const status = await this.#queryEndpoints(signal);
    if (this.#inclusion || hasReached(status.state, "saved")) return status;
    await this.checkSequence(signal);
    // A concurrent checkSequence can also have ended the window.
    return this.#window === queriedWindow ? status : this.#queryEndpoints(signal, this.#window?.lastHeight);
  }

  /**
   * Ends the window once the account has used the transaction's sequence, since no later block can execute it. An
   * earlier one may have, so those still need attestations.
   */
  async checkSequence(signal?: AbortSignal): Promise<void> {
    if (!this.#sequence || !this.#window) return;
    const { sender, number } = this.#sequence;
    const { firstHeight, lastHeight } = this.#window;
    const { height, value } = await this.source.getAccountSequence(parseAddress(sender).address, signal);
    if (value <= number) return;
    this.#sequence = undefined;
    this.accountSequence = value;
    this.#window = { firstHeight: height < firstHeight ? height : firstHeight, lastHeight: height < lastHeight ? height : lastHeight };
  }

  async #queryEndpoints(signal?: AbortSignal, minHeight?: bigint): Promise<Status> {
    const hasValidators = this.source.pool.roster.validatorCount > 0;
    const answer = await this.#queryGateways(signal, minHeight).catch((error: unknown) => {
      if (!(error instanceof UnavailableError) || !hasValidators) throw error;
    });
    if (!answer) return this.queryValidators(signal);
    const { status, hasQuorum } = answer;
    if (!hasValidators || hasReached(status.state, "saved") || hasQuorum || (this.#isPrunedAtEndpoints && !this.#inclusion)) return status;
    const hasPruningClaim = status.state === "unknown" && [...this.#pruningClaims.values()].includes(true);
    const confirmed = await this.queryValidators(signal).catch((error: unknown) => {
      if (!(error instanceof UnavailableError) || hasPruningClaim) throw error;
    });
    return confirmed && isNewer(confirmed, status) ? confirmed : status;
  }

  /**
   * Records which heights an answer without the transaction covers, given its HeightRange list. It throws if the endpoint
   * is below verifiedHeight, since it may then lack a block that this client has seen.
   */
  #recordSearch(endpoint: Endpoint, encodedRanges: unknown, verifiedHeight: bigint): void {
    this.#incompleteEndpoints.delete(endpoint);
    const ranges = parseList(encodedRanges, MAX_SEARCHED_RANGES).map((range) => parseFields(range));
    if (ranges.length === 0) return;
    const { firstHeight, lastHeight } = this.#window ?? { firstHeight: 1n, lastHeight: verifiedHeight };
    const latestHeight = parseUint(ranges[ranges.length - 1].lastHeight);
    if (latestHeight < verifiedHeight && latestHeight < lastHeight) {
      throw new LagError(`height is ${latestHeight}, expected at least the verified ${verifiedHeight}`);
    }
    const coversWindow = (range: Fields) =>
      parseUint(range.firstHeight) <= firstHeight && (range === ranges.at(-1) || (!!this.#window && parseUint(range.lastHeight) >= lastHeight));
    if (!ranges.some(coversWindow)) this.#incompleteEndpoints.add(endpoint);
  }

  /**
   * Returns the status that validators prove. It never has `declined`. With until `saved`, the destination is not queried.
   * With until `credited`, a proven credit stands while the source is unreachable.
   */
  async queryValidators(signal?: AbortSignal, until?: State): Promise<Status> {
    const absence = this.#inclusion ? "unknown" : await this.#queryInclusion(signal);
    if (!this.#inclusion) return { id: this.id, state: absence };
    const { status, location } = this.#inclusion;
    if (!location) return status;
    const settlement = await queryOutcome(this.source, location, false, signal).catch(async (error: unknown) => {
      if (until !== "credited" || !(error instanceof UnavailableError)) throw error;
      const credit = await queryOutcome(this.destination, location, true, signal);
      if (!credit.state) throw error;
      return credit;
    });
    if (settlement.state || until === "saved") return { ...status, ...settlement };
    return { ...status, ...(await queryOutcome(this.destination, location, true, signal, () => (this.#mayLackCredit = true))) };
  }

  /** Sets #inclusion, or else returns the state of a transaction that no validator has shown in a block. */
  #queryInclusion(signal?: AbortSignal): Promise<State> {
    const { source, destination, id } = this;
    const { verifiedHeight } = source;
    const signers: string[] = [];
    const send = async (validator: Endpoint, requestSignal: AbortSignal): Promise<State> => {
      this.#pruningClaims.delete(validator);
      const request = { ...this.buildRequest(), ledgerId: undefined };
      const response = await validator.callLedger(source.id, "GetTransaction", request, { signal: requestSignal, maxSize: MAX_EVENTS_SIZE });
      const window = this.#window;
      const lacksWindow = window && parseUint(response.firstHeight) > window.firstHeight && parseUint(response.lastHeight) >= window.lastHeight;
      this.#pruningClaims.set(validator, !response.block && !!lacksWindow);
      if (response.block) {
        const { header, events, commitTime } = await verifyBlockEvents(source, validator, parseFields(response.block), requestSignal).catch((error: unknown) =>
          this.#recordFailure(validator, error),
        );
        this.#inclusion = describeInclusion(events, id, header.height, { sourceId: source.id, destinationId: destination.id });
        this.includedTime = commitTime;
        return this.#inclusion.status.state;
      }
      this.#recordSearch(validator, response.searchedRanges, verifiedHeight);
      if (!response.nonInclusion) return response.pooled ? "pending" : "unknown";
      signers.push(this.#verifyAttestation({ ...response, signature: response.nonInclusion }));
      const { header } = await validator.getTip(source.id, 0);
      return (await this.#provesNonInclusion(validator, signers, header, requestSignal)) ? "not_included" : "unknown";
    };
    const selectResult = (answers: Answer<State>[], isLast: boolean) => {
      const { value } = answers.reduce((first, second) => (hasReached(first.value, second.value) ? first : second));
      // The attestations of a quorum of hosts may lack a third of the voting power.
      return hasReached(value, "saved") || (this.#isUnprunedQuorum(answers) && signers.length === 0) || isLast ? value : undefined;
    };
    return source.pool.runQuery({ goal: `reported on transaction ${id}`, initialCount: 1, send, selectResult, signal }, source.pool.listValidators());
  }

  /** Rethrows the failure to verify the answer of endpoint. Unless that answer is invalid, a retry may verify it. */
  #recordFailure(endpoint: Endpoint, error: unknown): never {
    this.hasUntrustedHeader ||= error instanceof UntrustedSetError;
    if (!(error instanceof InvalidProofError)) this.#pruningClaims.delete(endpoint);
    throw error;
  }

  #isUnprunedQuorum(answers: Answer<unknown>[]): boolean {
    return this.source.pool.isQuorum(answers.filter(({ endpoint }) => !this.#pruningClaims.get(endpoint) && !this.#incompleteEndpoints.has(endpoint)));
  }

  /** Returns undefined if gateway says that it has pruned the deciding blocks. */
  #requestProof(gateway: Endpoint, signal: AbortSignal): Promise<Fields | undefined> {
    return gateway.callGateway("GetTransferProof", this.buildRequest(), signal).catch((error: unknown) => {
      if (!isOutOfRange(error)) throw error;
      return undefined;
    });
  }

  /** hasQuorum means that a quorum has searched every height that can have executed the transaction. */
  #queryGateways(signal?: AbortSignal, minHeight?: bigint): Promise<{ status: Status; hasQuorum: boolean }> {
    const { pool, verifiedHeight } = this.source;
    const send = async (gateway: Endpoint, requestSignal: AbortSignal) => {
      this.#pruningClaims.delete(gateway);
      if (minHeight !== undefined) await gateway.waitForHeight(this.source.id, minHeight, requestSignal);
      // A watch has no coverage, so only a proof replaces the request.
      const update = this.#isBulk ? await gateway.peekTransaction(this.buildRequest(), requestSignal) : {};
      const response: Fields | undefined = update.proof ? { status: update } : await this.#requestProof(gateway, requestSignal);
      this.#pruningClaims.set(gateway, !response);
      const status = await this.verifyUpdate(gateway, parseFields(response?.status), requestSignal).catch((error: unknown) => this.#recordFailure(gateway, error));
      if (!hasReached(status.state, "saved")) this.#recordSearch(gateway, parseFields(parseList(response?.coverage, 1).at(0)).ranges, verifiedHeight);
      return status;
    };
    return pool.runQuery(
      {
        goal: `reported on transaction ${this.id}`,
        initialCount: this.#isBulk ? 1 : pool.quorumSize,
        send,
        selectResult: (answers, isLast) => {
          const { value } = answers.reduce((first, second) => (isNewer(second.value, first.value) ? second : first));
          const hasQuorum = this.#isUnprunedQuorum(answers);
          return hasReached(value.state) || hasQuorum || isLast ? { status: value, hasQuorum } : undefined;
        },
        signal,
      },
      pool.listGateways(),
    );
  }

  /** Returns what a WatchTransactionResponse proves, whatever state it claims. */
  async verifyUpdate(gateway: Endpoint, update: Update, signal?: AbortSignal): Promise<Status> {
    const { source, destination, id } = this;
    if (update.proof) {
      const route = { sourceId: source.id, destinationId: destination.id, destinationIntervalMs: destination.config.blockIntervalMs };
      const { status, headers, location } = readTransferProof(concatBytes(parseBytes(update.proof), parseBytes(update.declineProof)), route, update[HEADER_SLOTS]);
      requireValid(status.id === id, `proof is of transaction ${status.id}, expected ${id}`);
      const commitTimes: number[] = [];
      for (const { ledgerId, header } of headers) {
        const commitTime = await (ledgerId === source.id ? source : destination).authenticateHeader(gateway, header, signal);
        if (ledgerId === destination.id) setDeclineTime(status, header.height, commitTime, route.destinationIntervalMs);
        commitTimes.push(commitTime);
      }
      this.includedTime = commitTimes[0];
      if (location) this.#inclusion ??= { status: { id, state: "saved", included: status.included, payment: status.payment }, location };
      return status;
    }
    if (update.state === formatState("not_included")) {
      const signers = parseList(update.statements, MAX_VALIDATORS).map((attestation) => this.#verifyAttestation(parseFields(attestation)));
      requireValid(signers.length > 0, "the state has no attestation, expected more than a third of the current voting power");
      const isProven = await this.#provesNonInclusion(gateway, signers, update.header, signal);
      requireValid(isProven, "the non-inclusion attestations do not have more than a third of the current voting power");
      return { id, state: "not_included" };
    }
    if (update.state === formatState("pending")) return { id, state: "pending" };
    requireValid(!update.state || update.state === formatState("unknown"), "the state has no proof; a version 1 block has none");
    return { id, state: "unknown" };
  }

  /** A third of a retired set's keys can sign attestations but no header, so stale claims do not suffice for a forgery. */
  async #provesNonInclusion(endpoint: Endpoint, signers: string[], encodedHeader: unknown, signal?: AbortSignal): Promise<boolean> {
    const header = parseTrustedHeader(encodedHeader);
    requireValid(this.#window && header.height >= this.#window.lastHeight, `header ${header.height} is below the end of the validity window`);
    await this.source.authenticateHeader(endpoint, header, signal);
    return this.source.includesHonestValidator(endpoint, signers, signal);
  }

  /** Returns the public key that signed an attestation about the whole validity window. */
  #verifyAttestation(attestation: Fields): string {
    const firstHeight = parseUint(attestation.firstHeight);
    const lastHeight = parseUint(attestation.lastHeight);
    const coversWindow = this.#window && firstHeight <= this.#window.firstHeight && lastHeight >= this.#window.lastHeight;
    requireValid(coversWindow, `heights ${firstHeight} to ${lastHeight} of an attestation do not cover the validity window`);
    const { publicKey, signature } = parseFields(attestation.signature);
    requireValid(typeof publicKey === "string" && /^[0-9a-f]{64}$/.test(publicKey), "attestation has no public key");
    const signedBytes = concatBytes(
      utf8ToBytes("PRN2"),
      encodeString(this.source.id),
      hex.decode(this.source.config.networkId),
      hex.decode(this.id),
      encodeUint(firstHeight),
      encodeUint(lastHeight),
    );
    requireValid(isValidSignature(hex.decode(publicKey), signedBytes, parseBytes(signature)), "attestation has an invalid signature");
    return publicKey;
  }
}
