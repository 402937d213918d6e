// A header is trusted after two steps.
//
//  1. Two thirds of a set signed it, and that set follows from the network file's. This holds however many
//     endpoints lie, but anyone with the keys of a retired set passes it, at any height.
//  2. A quorum of endpoints names the current set, and more than a third of that set is among the signers. Failing
//     that, a quorum must serve the same block, or a later one whose parent hashes lead to it.
//
// A past header that the current set did not sign is trusted instead if a trusted header's accumulator has it. See history.ts.

import { base64, hex } from "@scure/base";
import type { ArchiveLocation } from "./archive-files.ts";
import { type RetryOptions, retryQuery } from "./backoff.ts";
import { BlockHashes } from "./block-hash.ts";
import { computeHash, requireValid } from "./codec.ts";
import { type Endpoint, findTip } from "./endpoint.ts";
import type { Answer, EndpointPool } from "./endpoints.ts";
import { isCertainOverload, LagError, UnavailableError, UntrustedSetError } from "./errors.ts";
import { parseFeeClass } from "./fee.ts";
import { computeBlockHash, decodeHeader, getCommitTime, type Header, parseTrustedHeader, type TrustedHeader, verifyHeader } from "./header.ts";
import { History } from "./history.ts";
import { InflowUsage } from "./inflow.ts";
import { Memo } from "./memo.ts";
import { getNextSlotTime, type LedgerCheckpoint, type LedgerConfig } from "./network.ts";
import { type Operators, parseTip } from "./operators.ts";
import { findActivationError, PaymentFinder } from "./payment-finder.ts";
import { KnownSets } from "./set-chain.ts";
import { SetDownloader } from "./set-download.ts";
import { type ActiveVersion, buildSequenceKey, decodeDenoms, type Denom, verifyDenoms, verifyOptionalEntry, verifySequence, verifyVersion, VERSION_KEY } from "./state.ts";
import { runWithTimeout } from "./timers.ts";
import { type Fields, parseBytes, parseFields, parseList } from "./transport.ts";
import { type Claim, ClaimTracker, CONFIRMATION_LIFETIME_MS } from "./trust.ts";
import type { ValidatorSet } from "./validators.ts";
import { OVERDUE_DELAY_MS } from "./wait-schedule.ts";
import { SequencedWaits } from "./wait-sequence.ts";

/** Lets a burst of signing share one request. */
const MAX_TIP_AGE_MS = 500;
const MAX_CACHED_HEADERS = 1024;
/** A gateway is busiest just after it has pushed a block's credits. */
const WATCHED_GATEWAY_TIMEOUT_MS = 3000;

/** A tip that suffices to sign a transaction. */
interface SigningTip {
  height: bigint;
  value: Denom[];
  feeClass: number;
  /** Is set to the time of its block if the tip is the last one of a halted ledger. No quorum has confirmed its signers. */
  haltTime?: number;
}

/** The verified view of one ledger. */
export class Ledger {
  readonly id: string;
  readonly config: LedgerConfig;
  readonly pool: EndpointPool;
  /** Is set if one gateway can relay a quorum of operators. */
  readonly operators?: Operators;
  readonly sequencedWaits: SequencedWaits;
  readonly history: History;
  readonly payments = new PaymentFinder(this);
  readonly inflowUsage = new InflowUsage(this);
  /** The latest proven list. Denoms are only appended, so its names stay valid. */
  denoms: Denom[] = [];
  /** Where the latest wait ended, until a query has used it. */
  watchedGateway?: Endpoint;
  readonly #sets: KnownSets;
  readonly #setDownloader: SetDownloader;
  readonly #blockHashes: BlockHashes;
  readonly #claims: ClaimTracker;
  /** The signers of recently verified headers, by the hash of all their bytes. Concurrent calls get the same few headers. */
  readonly #votersByHash = new Memo<string[]>(MAX_CACHED_HEADERS);
  /** The same for the results of parseTrustedHeader, which then need no hashing. */
  readonly #votersByHeader = new WeakMap<Header, string[]>();
  /** The height of the latest tip that was used for signing. */
  #signingHeight = 0n;
  #verifiedHeight = 0n;
  /** When #verifiedHeight last rose. */
  #verifiedTime = -Infinity;
  /** The latest endpoint whose header passed the first step, unless it has failed to give a tip since. */
  #reachableEndpoint?: Endpoint;

  constructor(config: LedgerConfig, pool: EndpointPool, operators?: Operators, mirrors: ArchiveLocation[] = []) {
    this.id = config.id;
    this.config = config;
    this.pool = pool;
    this.sequencedWaits = new SequencedWaits(config.id, pool);
    this.history = new History(this, mirrors);
    this.#sets = new KnownSets(config);
    this.#setDownloader = new SetDownloader(this.#sets);
    this.#blockHashes = new BlockHashes(config.id, pool);
    this.#claims = new ClaimTracker(pool.roster, this.#sets.changeHeights);
    this.operators = operators;
    operators?.trackers.set(config.id, this.#claims);
  }

  get verifiedHeight(): bigint {
    return this.#verifiedHeight;
  }

  /** The highest height that the client has verified or signed for. */
  get knownHeight(): bigint {
    return this.#signingHeight > this.#verifiedHeight ? this.#signingHeight : this.#verifiedHeight;
  }

  /** Checks the first step, and returns the signers. */
  async verifySignatures(endpoint: Endpoint, header: Header, signal?: AbortSignal): Promise<string[]> {
    const signers = await this.#setDownloader.resolveSet(endpoint, header.validatorsHash, signal);
    const voters = this.#votersByHeader.get(header) ?? this.#votersByHash.getOrCompute(hex.encode(computeHash(header.encoded)), () => verifyHeader(header, this.config, signers));
    this.#votersByHeader.set(header, voters);
    this.#sets.recordChange(header);
    this.#reachableEndpoint = endpoint;
    return voters;
  }

  /**
   * Throws unless the ledger has finalized header, which may be of any age, and returns its commit time in Unix milliseconds.
   * Unknown set changes are downloaded from endpoint, which supplied header.
   */
  async authenticateHeader(endpoint: Endpoint, header: TrustedHeader, signal?: AbortSignal): Promise<number> {
    try {
      await this.#authenticateSigned(endpoint, header, true, signal);
      return getCommitTime(header);
    } catch (error) {
      if (!(error instanceof UntrustedSetError)) throw error;
      const anchor = await this.history.getAnchor(header.height + 1n, signal).catch(() => undefined);
      if (!anchor || header.height >= anchor.header.height) throw error;
      await this.history.verifyHeader(header, signal).catch(async (archiveError: unknown) => {
        throw (await this.history.mayBePruned(archiveError, header.height, signal)) ? error : archiveError;
      });
      return this.history.readCommitTime(header, signal);
    }
  }

  /** Reports whether the votes of a header from an archive pass both steps. */
  async hasTrustedCommit(header: Header, signal?: AbortSignal): Promise<boolean> {
    const endpoint = this.#reachableEndpoint ?? this.pool.listEndpoints()[0];
    return this.#authenticateSigned(endpoint, header, false, signal).then(() => true, () => false);
  }

  /** Checks both steps. With mayUseAnchor, the accumulator can replace the quorum that confirms a block of a retired set. */
  async #authenticateSigned(endpoint: Endpoint, header: Header, mayUseAnchor: boolean, signal?: AbortSignal): Promise<void> {
    const voters = await this.verifySignatures(endpoint, header, signal);
    if (!(await this.includesHonestValidator(endpoint, voters, signal))) {
      const { height: confirmedHeight } = await this.confirmCurrentSet(signal);
      if (!(mayUseAnchor && header.height < confirmedHeight && (await this.history.isAccumulated(header, signal)))) {
        const blockHash = await this.#blockHashes.confirmHash(endpoint, header.height, confirmedHeight, signal);
        requireValid(blockHash === hex.encode(computeBlockHash(header)), `a retired set of ${this.id} forged block ${header.height}`);
      }
    }
    if (header.height <= this.#verifiedHeight) return;
    this.#verifiedHeight = header.height;
    this.#verifiedTime = Date.now();
  }

  /** Reports whether publicKeys hold more than a third of the set that a quorum of endpoints calls current. */
  async includesHonestValidator(endpoint: Endpoint, publicKeys: string[], signal?: AbortSignal): Promise<boolean> {
    return (await this.getCurrentSet(endpoint, signal)).exceedsThirds(1n, publicKeys);
  }

  /** Is includesHonestValidator for a set that a quorum named up to maxAgeMs ago. It asks only gateway, and decides no result. */
  async includesRecentValidator(gateway: Endpoint, publicKeys: string[], maxAgeMs: number, signal?: AbortSignal): Promise<boolean> {
    if (!this.#claims.findConfirmed(Date.now(), maxAgeMs)) await this.operators?.confirmThroughGateway(gateway);
    const recent = this.#claims.findConfirmed(Date.now(), maxAgeMs);
    return !!recent && (await this.#setDownloader.resolveSet(gateway, recent.validatorsHash, signal)).exceedsThirds(1n, publicKeys);
  }

  /** Returns the members of the set of confirmCurrentSet. Unknown set changes are downloaded from endpoint. */
  async getCurrentSet(endpoint: Endpoint, signal?: AbortSignal): Promise<ValidatorSet> {
    let current = this.#claims.findConfirmed(Date.now());
    if (!current) {
      await this.operators?.confirmThroughGateway(endpoint);
      current = await this.confirmCurrentSet(signal);
    }
    return this.#setDownloader.resolveSet(endpoint, current.validatorsHash, signal);
  }

  /** Returns the set that a quorum calls current. It sends no request while recent tips confirm one. */
  async confirmCurrentSet(signal?: AbortSignal): Promise<Claim> {
    const queryClaims = (maxAgeMs: number) =>
      this.pool.runQuery({
        goal: "agree on the current validator set",
        initialCount: this.pool.quorumSize,
        send: (endpoint) => this.#requestClaim(endpoint, maxAgeMs),
        selectResult: () => this.#claims.findConfirmed(Date.now()),
        signal,
      });
    // The set may have changed since the cached tips, or between them.
    return this.#claims.findConfirmed(Date.now()) ?? queryClaims(CONFIRMATION_LIFETIME_MS).catch(() => queryClaims(0));
  }

  async #requestClaim(endpoint: Endpoint, maxAgeMs: number): Promise<void> {
    const { header, requestTimeMs } = await endpoint.getTip(this.id, maxAgeMs);
    const { height, nextValidatorsHash } = decodeHeader(parseBytes(header));
    const claim = { validatorsHash: nextValidatorsHash, height, requestTimeMs };
    if (maxAgeMs === 0 && this.#claims.isOutdated(claim)) throw new LagError(`height ${height} is below a set change of ${this.id}`);
    this.#claims.recordClaim(endpoint.party, claim);
  }

  /** Returns the checkpoint after the verified tip. */
  async getCheckpoint(signal?: AbortSignal): Promise<LedgerCheckpoint> {
    const { height, trailer, nextValidatorsHash } = (await this.getTip({ signal })).header;
    return { height, setChainHash: hex.encode(trailer.setChainHash), validators: this.#sets.getSet(nextValidatorsHash).members };
  }

  /** Extends denoms to at least count entries if the ledger has that many. The proof of gateway saves a quorum's connections. */
  async loadDenoms(count: number, gateway: Endpoint | undefined, signal?: AbortSignal): Promise<void> {
    const loadFrom = async (endpoint: Endpoint, requestSignal: AbortSignal) => {
      const tip = findTip(await endpoint.getTips({ proofLedgerId: this.id }, requestSignal), this.id);
      const header = parseTrustedHeader(tip.header);
      const denoms = verifyTipDenoms(header, tip);
      await this.authenticateHeader(endpoint, header, requestSignal);
      // The fees of a stale gateway must not count as the last confirmed ones.
      if (header.height + 1n >= this.#verifiedHeight && denoms.length > this.denoms.length) this.denoms = denoms;
    };
    if (gateway && this.denoms.length < count) await runWithTimeout(WATCHED_GATEWAY_TIMEOUT_MS, signal, (requestSignal) => loadFrom(gateway, requestSignal)).catch(() => undefined);
    if (this.denoms.length < count) await this.getTip({ signal });
  }

  /** Returns a tip for which one gateway relays the signatures of a quorum of operators, if it can. That serves only for signing. */
  getRelayedTip(signal?: AbortSignal): Promise<SigningTip | undefined> {
    const minHeight = this.#verifiedHeight;
    return this.#askOneGateway(async (gateway, operators, requestSignal) => {
      // An answer from before the latest verified header may be below it.
      const { requestTime, response } = gateway.getConfirmedTips(Math.min(this.#maxTipAgeMs, Math.abs(Date.now() - this.#verifiedTime) + 1));
      const answer = await response;
      operators.recordTips(gateway, answer.tips, requestTime);
      const halted = parseList(answer.haltedTips, 2).map((entry) => parseFields(entry)).find(({ ledgerId }) => ledgerId === this.id);
      return halted ? this.#confirmHalt(gateway, halted, answer.confirmations, requestSignal) : this.#confirmRelayedTip(gateway, answer, minHeight);
    }, signal);
  }

  /** No endpoint is current on a halted ledger, so each new wallet would otherwise ask all of them in vain. */
  async #confirmHalt(gateway: Endpoint, tip: Fields, confirmations: unknown, signal: AbortSignal): Promise<SigningTip | undefined> {
    const header = parseTrustedHeader(tip.header);
    if (header.height < this.#verifiedHeight || !this.operators?.confirmHalt(gateway, this.id, header.height, confirmations)) return undefined;
    await this.verifySignatures(gateway, header, signal);
    return { height: header.height, value: verifyTipDenoms(header, tip), feeClass: 0, haltTime: getCommitTime(header) };
  }

  #confirmRelayedTip(gateway: Endpoint, { tips, confirmations }: Fields, minHeight: bigint): SigningTip | undefined {
    const fields = findTip({ tips }, this.id);
    const parameters = parseBytes(fields.parameters);
    const tip = { ...parseTip(fields), parametersHash: hex.encode(computeHash(parameters)) };
    const confirmed = tip.height >= minHeight && this.operators?.confirmTip(gateway, this.config, tip, confirmations);
    return confirmed ? { height: tip.height, value: decodeDenoms(parameters), ...confirmed } : undefined;
  }

  /** Returns the answer of the first gateway that responds. It is undefined without operator keys, or if few gateways respond. */
  async #askOneGateway<Value>(
    send: (gateway: Endpoint, operators: Operators, signal: AbortSignal) => Promise<Value | undefined>,
    signal?: AbortSignal,
  ): Promise<Value | undefined> {
    const { operators, pool } = this;
    if (!operators) return undefined;
    try {
      const query = { goal: "gave a tip", initialCount: 1, signal, hasFallback: true, send: (gateway: Endpoint, requestSignal: AbortSignal) => send(gateway, operators, requestSignal) };
      const answer = await pool.runQuery<Value | undefined, Answer<Value | undefined>>({ ...query, selectResult: ([first]) => first }, pool.listGateways().slice(0, pool.quorumSize));
      if (answer.value) answer.endpoint.prefer();
      else answer.endpoint.demote();
      return answer.value;
    } catch (error) {
      if (!(error instanceof UnavailableError)) throw error;
      return undefined;
    }
  }

  async getTip(options: RetryOptions): Promise<{ height: bigint; value: Denom[]; header: TrustedHeader; feeClass: number }> {
    const tip = await this.queryLatest((endpoint) => this.#requestTip(endpoint), verifyTipDenoms, options);
    if (tip.value.length >= this.denoms.length) this.denoms = structuredClone(tip.value);
    return tip;
  }

  /**
   * Is getTip, but accepts an unconfirmed tip, so that one reachable endpoint suffices to sign. An overload is the
   * exception: a wallet must not submit unless it can also confirm the result.
   *
   * Retired keys can forge that tip, and any relayer can collect a fee. So only a confirmed tip raises the minimum fee
   * of defaultFeeDenom, which is undefined if the caller chooses the fee, and only a confirmed tip has a fee estimate.
   */
  async getSigningTip(defaultFeeDenom: string | undefined, signal?: AbortSignal): Promise<SigningTip> {
    const relayed = await this.getRelayedTip(signal);
    const isUsable = relayed && !(relayed.haltTime && this.#raisesFee(relayed.value, defaultFeeDenom));
    const tip = isUsable ? relayed : await this.#queryDirectTip(defaultFeeDenom, signal);
    this.#signingHeight = tip.height;
    return tip;
  }

  #queryDirectTip(defaultFeeDenom: string | undefined, signal?: AbortSignal): Promise<SigningTip> {
    return this.getTip({ signal }).catch(async (error: unknown) => {
      const tip = await this.#queryUnconfirmed(error, (endpoint) => this.#requestTip(endpoint), verifyTipDenoms, signal);
      if (this.#raisesFee(tip.value, defaultFeeDenom)) throw error;
      return { ...tip, feeClass: 0 };
    });
  }

  /** Returns the protocol version at a height that a quorum gives during the call. */
  getVersion(signal?: AbortSignal): Promise<{ height: bigint; value: ActiveVersion }> {
    return this.#queryState(VERSION_KEY, verifyVersion, signal);
  }

  /** Is getVersion with the evidence of getSigningTip. */
  async getSigningVersion(signal?: AbortSignal): Promise<{ height: bigint; value: ActiveVersion }> {
    const relayed = await this.#askOneGateway((gateway, _, requestSignal) => this.#requestRelayedVersion(gateway, requestSignal), signal);
    // Only a quorum's own answers refuse a payment ID.
    if (relayed && !findActivationError(this, relayed)) return relayed;
    const request = (endpoint: Endpoint) => endpoint.callLedger(this.id, "GetStateProof", { key: base64.encode(VERSION_KEY) }, { signal });
    const verifyValue = ({ trailer }: TrustedHeader, { value, proof }: Fields) => verifyVersion(trailer.protocolRoot, parseBytes(value), parseBytes(proof));
    return this.getVersion(signal).catch((error: unknown) => this.#queryUnconfirmed(error, request, verifyValue, signal));
  }

  async #requestRelayedVersion(gateway: Endpoint, signal: AbortSignal): Promise<{ height: bigint; value: ActiveVersion } | undefined> {
    const answer = await gateway.getTips({ upgradeLedgerId: this.id, proofLedgerId: this.id }, signal);
    const tip = findTip(answer, this.id);
    if (!tip.upgradeProof || !this.#confirmRelayedTip(gateway, answer, 0n)) return undefined;
    const header = parseTrustedHeader(tip.header);
    const { height, validatorsHash } = parseTip(tip);
    // The operators have confirmed that set, so no retired one has signed header.
    if (header.height !== height || header.validatorsHash !== validatorsHash) return undefined;
    await this.verifySignatures(gateway, header, signal);
    return { height, value: verifyVersion(header.trailer.protocolRoot, parseBytes(tip.upgrade), parseBytes(tip.upgradeProof)) };
  }

  /** Reports whether denoms have a minimum fee of denom above the last confirmed one, or else that of the network file, or 0. */
  #raisesFee(denoms: Denom[], denom = ""): boolean {
    const findFee = (listed: Denom[]) => listed.find(({ name }) => name === denom)?.minimumFee;
    return (findFee(denoms) ?? 0n) > (findFee(this.denoms) ?? this.config.minimumFees?.get(denom) ?? 0n);
  }

  /** Returns one endpoint's answer after a quorum has failed with quorumError, or else throws that. It checks only the first step. */
  async #queryUnconfirmed<Value>(
    quorumError: unknown,
    request: (endpoint: Endpoint) => Promise<Fields>,
    verifyValue: (header: TrustedHeader, response: Fields) => Value,
    signal?: AbortSignal,
  ): Promise<{ height: bigint; value: Value }> {
    const endpoint = this.#reachableEndpoint;
    if (!(quorumError instanceof UnavailableError) || isCertainOverload(quorumError) || !endpoint) throw quorumError;
    try {
      const response = await request(endpoint);
      const header = parseTrustedHeader(response.header);
      requireValid(header.height >= this.#verifiedHeight, `height is ${header.height}, expected at least the verified ${this.#verifiedHeight}`);
      await this.verifySignatures(endpoint, header, signal);
      return { height: header.height, value: verifyValue(header, response) };
    } catch {
      signal?.throwIfAborted();
      this.#reachableEndpoint = undefined;
      throw quorumError;
    }
  }

  #requestTip(endpoint: Endpoint): Promise<Fields> {
    return endpoint.getTip(this.id, this.#maxTipAgeMs);
  }

  get #maxTipAgeMs(): number {
    return Math.min(MAX_TIP_AGE_MS, this.config.blockIntervalMs / 4);
  }

  /** Returns the sequence that the next sequenced transaction of address needs. */
  getAccountSequence(address: Uint8Array, signal?: AbortSignal): Promise<{ height: bigint; value: bigint }> {
    return this.#queryState(buildSequenceKey(address), (root, value, proof) => verifySequence(root, address, value, proof), signal);
  }

  /** Returns the value of key in the latest state, which is undefined without an entry. */
  getStateEntry(key: Uint8Array, signal?: AbortSignal): Promise<{ height: bigint; header: TrustedHeader; value: Uint8Array | undefined }> {
    const verifyValue = (root: Uint8Array, value: Uint8Array, proof: Uint8Array) => {
      verifyOptionalEntry(root, { key, value }, proof);
      return value.length > 0 ? value : undefined;
    };
    return this.#queryState(key, verifyValue, signal);
  }

  #queryState<Value>(key: Uint8Array, verifyValue: (protocolRoot: Uint8Array, value: Uint8Array, proof: Uint8Array) => Value, signal?: AbortSignal) {
    const request = { key: base64.encode(key) };
    return this.queryLatest(
      (endpoint, _, requestSignal) => endpoint.callLedger(this.id, "GetStateProof", request, { signal: requestSignal }),
      ({ trailer }, response) => verifyValue(trailer.protocolRoot, parseBytes(response.value), parseBytes(response.proof)),
      { signal },
    );
  }

  /**
   * Returns the highest of a quorum's proven answers. A proof shows that an answer was true at its height, but not
   * that the height is recent. The result is never below a header that was verified before the call, so a balance
   * reflects every transfer that the caller has seen. feeClass is the lowest of their fee estimates, so no liar raises it.
   *
   * The answer of onlyGateway suffices if its block is the latest that is due, since the schedule rules out a newer one.
   * With a wrong clock, it is still at least as high as what a quorum claimed within CONFIRMATION_LIFETIME_MS.
   */
  async queryLatest<Value>(
    request: (endpoint: Endpoint, minHeight: bigint, signal: AbortSignal) => Promise<Fields>,
    verifyValue: (header: TrustedHeader, response: Fields) => Value,
    { onlyGateway, ...options }: RetryOptions & { onlyGateway?: Endpoint },
  ): Promise<{ height: bigint; value: Value; header: TrustedHeader; feeClass: number }> {
    const minHeight = this.#verifiedHeight;
    const send = async (endpoint: Endpoint, requestSignal: AbortSignal) => {
      const response = await request(endpoint, minHeight, requestSignal);
      const header = parseTrustedHeader(response.header);
      const value = verifyValue(header, response);
      await this.#authenticateSigned(endpoint, header, false, requestSignal);
      return { height: header.height, value, header, feeClass: parseFeeClass(response.feeClass) };
    };
    const startTime = Date.now();
    const confirmed = onlyGateway && this.#claims.findConfirmed(startTime);
    if (confirmed) {
      const answer = await runWithTimeout(WATCHED_GATEWAY_TIMEOUT_MS, options.signal, (signal) => send(onlyGateway, signal)).catch(() => undefined);
      const dueTime = startTime - Math.min(OVERDUE_DELAY_MS, this.config.blockIntervalMs / 2);
      const isOfCurrentSlot = answer && getNextSlotTime(this.config, getCommitTime(answer.header)) >= getNextSlotTime(this.config, dueTime);
      if (isOfCurrentSlot && answer.height >= minHeight && answer.height >= confirmed.height) return answer;
    }
    const queryQuorum = async () => {
      const highest = await this.pool.runQuery({
        ...options,
        goal: "proved its latest state",
        initialCount: this.pool.quorumSize,
        send,
        selectResult: (answers, isLast) => {
          const { value } = answers.reduce((first, second) => (second.value.height > first.value.height ? second : first));
          const feeClass = Math.min(...answers.map((answer) => answer.value.feeClass));
          return this.pool.isQuorum(answers) && (value.height >= minHeight || isLast) ? { ...value, feeClass } : undefined;
        },
      });
      if (highest.height < minHeight) {
        const message = `the endpoints of ${this.id} are below the verified height ${minHeight}`;
        throw new UnavailableError([new LagError(message)], message);
      }
      return highest;
    };
    return options.hasFallback ? queryQuorum() : retryQuery(queryQuorum, options.signal);
  }
}

function verifyTipDenoms({ trailer }: TrustedHeader, tip: Fields): Denom[] {
  return verifyDenoms(trailer.protocolRoot, parseBytes(tip.parameters), parseBytes(tip.parametersProof));
}
