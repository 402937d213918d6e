// A header is trusted after two steps.
//
//  1. Two thirds of a set signed it, and that set follows from the network file's. This holds however many
//     endpoints lie, but anyone with the keys of a retired set passes it, at any height.
//  2. A quorum of endpoints names the current set, and more than a third of that set is among the signers. Failing
//     that, a quorum must serve the same block.

import { hex } from "@scure/base";
import { retryOnLag, type RetryOptions } from "./backoff.ts";
import { MAX_HEADER_SIZE, requireValid } from "./codec.ts";
import type { Endpoint, EndpointPool } from "./endpoints.ts";
import { LagError, UnavailableError } from "./errors.ts";
import { computeBlockHash, decodeHeader, getCommitTime, requireVersion2, type TrustedHeader, verifyHeader } from "./header.ts";
import { getNextSlotTime, type LedgerConfig } from "./network.ts";
import { KnownSets, SetChain } from "./set-chain.ts";
import { type Denom, verifyDenoms } from "./state.ts";
import { runWithTimeout } from "./timers.ts";
import { type Fields, parseBytes, parseList } from "./transport.ts";
import type { ValidatorSet } from "./validators.ts";

/** How long a quorum's word about the current set is reused. Keys must stay secret for that long after they retire. */
const CONFIRMATION_LIFETIME_MS = 30_000;
/** Lets a burst of signing share one request. */
const MAX_TIP_AGE_MS = 500;
const MAX_CHANGES_PER_PAGE = 64;
/** A gateway is busiest just after it has pushed a block's credits. */
const WATCHED_GATEWAY_TIMEOUT_MS = 3000;

/** The verified view of one ledger. */
export class Ledger {
  readonly id: string;
  readonly config: LedgerConfig;
  readonly pool: EndpointPool;
  /** The latest proven list. Denoms are only appended, so its names stay valid. */
  denoms: Denom[] = [];
  /** Where the latest wait ended, until a query has used it. */
  watchedGateway?: Endpoint;
  readonly #sets: KnownSets;
  /** When a quorum was last asked for its latest state. */
  #quorumTime = -Infinity;
  #verifiedHeight = 0n;

  constructor(config: LedgerConfig, pool: EndpointPool) {
    this.id = config.id;
    this.config = config;
    this.pool = pool;
    this.#sets = new KnownSets(config);
  }

  /** Checks both steps. Unknown set changes are downloaded from endpoint, which supplied header. */
  async authenticateHeader(endpoint: Endpoint, header: TrustedHeader, signal?: AbortSignal): Promise<void> {
    const voters = verifyHeader(header, this.config, await this.#downloadSet(endpoint, header.validatorsHash, signal));
    if (!(await this.includesHonestValidator(endpoint, voters, signal))) {
      const requestHash = async (other: Endpoint, requestSignal: AbortSignal) => {
        const response = await other.callLedger(this.id, "GetHeader", { height: String(header.height) }, { signal: requestSignal });
        return hex.encode(computeBlockHash(decodeHeader(parseBytes(response.header))));
      };
      const blockHash = await this.pool.findAgreement(`confirm block ${header.height}, which a retired set signed`, requestHash, signal);
      requireValid(blockHash === hex.encode(computeBlockHash(header)), `a retired set of ${this.id} forged block ${header.height}`);
    }
    if (header.height > this.#verifiedHeight) this.#verifiedHeight = header.height;
  }

  /** Reports whether publicKeys hold more than a third of the set that a quorum of endpoints calls current. */
  async includesHonestValidator(endpoint: Endpoint, publicKeys: string[], signal?: AbortSignal): Promise<boolean> {
    const checkClaims = async (maxAgeMs: number) => {
      const requestClaim = async (other: Endpoint) => decodeHeader(parseBytes((await other.getTip(this.id, maxAgeMs)).header)).nextValidatorsHash;
      const currentHash = await this.pool.findAgreement("agree on the current validator set", requestClaim, signal);
      return (await this.#downloadSet(endpoint, currentHash, signal)).exceedsThirds(1n, publicKeys);
    };
    // The set may have changed since the cached claims, or between them.
    return (await checkClaims(CONFIRMATION_LIFETIME_MS).catch(() => false)) || checkClaims(0);
  }

  async #downloadSet(endpoint: Endpoint, hash: string, signal?: AbortSignal): Promise<ValidatorSet> {
    const options = { signal, maxSize: 1.5 * MAX_CHANGES_PER_PAGE * MAX_HEADER_SIZE };
    for (const chain = new SetChain(this.#sets); !this.#sets.findSet(hash); ) {
      const page = await endpoint.callLedger(this.id, "ListValidatorSetChanges", { afterHeight: String(chain.height) }, options);
      const changes = parseList(page.headers, MAX_CHANGES_PER_PAGE);
      for (const change of changes) chain.applyChange(decodeHeader(parseBytes(change)));
      if (changes.length < MAX_CHANGES_PER_PAGE) break;
    }
    return this.#sets.getSet(hash);
  }

  async getTip(options: RetryOptions): Promise<{ height: bigint; value: Denom[] }> {
    const maxAgeMs = Math.min(MAX_TIP_AGE_MS, this.config.blockIntervalMs / 4);
    const tip = await this.queryLatest(
      (endpoint) => endpoint.getTip(this.id, maxAgeMs),
      ({ trailer }, response) => verifyDenoms(trailer.protocolRoot, parseBytes(response.parameters), parseBytes(response.parametersProof)),
      options,
    );
    if (tip.value.length > this.denoms.length) this.denoms = structuredClone(tip.value);
    return tip;
  }

  /**
   * Returns the highest of a quorum's proven answers. A proof shows that an answer was true at its height, but not
   * that the height is recent. The result is never below a header that was verified before the call, so a balance
   * reflects every transfer that the caller has seen.
   *
   * The answer of onlyGateway suffices if its block is of the current slot, since the schedule rules out a newer one.
   * With a wrong clock, it is still at least as high as what a quorum gave within CONFIRMATION_LIFETIME_MS.
   */
  async queryLatest<Value>(
    request: (endpoint: Endpoint, minHeight: bigint, signal: AbortSignal) => Promise<Fields>,
    verifyValue: (header: TrustedHeader, response: Fields) => Value,
    { onlyGateway, ...options }: RetryOptions & { onlyGateway?: Endpoint },
  ): Promise<{ height: bigint; value: Value }> {
    const minHeight = this.#verifiedHeight;
    const send = async (endpoint: Endpoint, requestSignal: AbortSignal) => {
      const response = await request(endpoint, minHeight, requestSignal);
      const header = decodeHeader(parseBytes(response.header));
      requireVersion2(header);
      const value = verifyValue(header, response);
      await this.authenticateHeader(endpoint, header, requestSignal);
      return { height: header.height, value, header };
    };
    const startTime = Date.now();
    if (onlyGateway && Math.abs(startTime - this.#quorumTime) < CONFIRMATION_LIFETIME_MS) {
      const answer = await runWithTimeout(WATCHED_GATEWAY_TIMEOUT_MS, options.signal, (signal) => send(onlyGateway, signal)).catch(() => undefined);
      const isOfCurrentSlot = answer && getNextSlotTime(this.config, getCommitTime(answer.header)) === getNextSlotTime(this.config, startTime);
      if (isOfCurrentSlot && answer.height >= minHeight) return answer;
    }
    const queryQuorum = async () => {
      const highest = await this.pool.runQuery({
        ...options,
        goal: "proved its latest state",
        initialCount: this.pool.quorumSize,
        send,
        selectResult: (answers, isLast) => {
          const { value } = answers.reduce((first, second) => (second.value.height > first.value.height ? second : first));
          return this.pool.isQuorum(answers) && (value.height >= minHeight || isLast) ? value : undefined;
        },
      });
      if (highest.height < minHeight) {
        const message = `the endpoints of ${this.id} are below the verified height ${minHeight}`;
        throw new UnavailableError([new LagError(message)], message);
      }
      this.#quorumTime = startTime;
      return highest;
    };
    return options.hasFallback ? queryQuorum() : retryOnLag(queryQuorum, options.signal);
  }
}
