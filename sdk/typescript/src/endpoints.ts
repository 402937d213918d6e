// Failover and quorums over untrusted gateways and validators.

import { Backoff, MAX_OVERLOAD_BACKOFF_MS, RetryBudget, type RetryOptions, retryQuery } from "./backoff.ts";
import type { Endpoint } from "./endpoint.ts";
import { isLikelyOverload, OverloadError, toError, UnavailableError } from "./errors.ts";
import { CANCELLATION, onAbort } from "./timers.ts";
import { computeQuorumSize, isQuorum, type Roster } from "./trust.ts";

/** After this long without enough answers, one more endpoint is asked. */
const HEDGE_DELAY_MS = 500;
/** While a slow response holds a query, the endpoints that have failed are asked again at this interval. */
const CONCURRENT_RETRY_INTERVAL_MS = 10_000;

export interface Answer<Value> {
  endpoint: Endpoint;
  value: Value;
}

export interface Query<Value, Result> extends RetryOptions {
  /** Completes "too few endpoints of LEDGER ...". */
  goal: string;
  /** How many endpoints are asked at once. */
  initialCount: number;
  send: (endpoint: Endpoint, signal: AbortSignal) => Promise<Value>;
  /** Returns undefined to get more answers. isLast is set if no more will come. */
  selectResult: (answers: Answer<Value>[], isLast: boolean) => Result | undefined;
}

/** The endpoints of one ledger. */
export class EndpointPool {
  readonly roster: Roster;
  /** A wallet that has begun a wait is finished first, and that wait spaces its attempts. */
  hasWaited = false;
  readonly #ledgerId: string;
  readonly #gateways: Endpoint[];
  readonly #validators: Endpoint[];
  readonly #budget: RetryBudget;
  readonly #overloadBackoff = new Backoff();
  #backoffCause: unknown;

  constructor(ledgerId: string, gateways: Endpoint[], validators: Endpoint[], roster: Roster) {
    this.roster = roster;
    this.#ledgerId = ledgerId;
    this.#gateways = gateways;
    this.#validators = validators;
    this.#budget = new RetryBudget(roster.operatorCount + roster.validatorCount);
  }

  /** One process of each operator precedes the second of any. */
  listGateways(): Endpoint[] {
    const sorted = sortByRank(this.#gateways);
    const firstProcesses = sorted.filter((gateway) => gateway === sorted.find(({ party }) => party.index === gateway.party.index));
    return [...new Set([...firstProcesses, ...sorted])];
  }

  listEndpoints(): Endpoint[] {
    return this.listGateways().toSpliced(this.roster.operatorCount, 0, ...this.listValidators());
  }

  listValidators(): Endpoint[] {
    return sortByRank(this.#validators);
  }

  /** The number of answers that make a quorum if the first endpoints give them. */
  get quorumSize(): number {
    const { operatorCount, validatorCount } = this.roster;
    return operatorCount > 1 ? computeQuorumSize(operatorCount) : operatorCount + computeQuorumSize(validatorCount);
  }

  isQuorum(answers: Answer<unknown>[]): boolean {
    return isQuorum(this.roster, answers.map(({ endpoint }) => endpoint.party));
  }

  /** Returns a value that a quorum of endpoints gives. */
  findAgreement(goal: string, send: Query<string, string>["send"], signal?: AbortSignal): Promise<string> {
    const selectResult = (answers: Answer<string>[]) =>
      answers.find(({ value }) => this.isQuorum(answers.filter((other) => other.value === value)))?.value;
    return this.runQuery({ goal, initialCount: this.quorumSize, send, selectResult, signal });
  }

  /** Repeats askEndpoints while endpoints lag. In an overload it does so only if a gateway has accepted this wallet. */
  runQuery<Value, Result>(query: Query<Value, Result>, endpoints = this.listEndpoints()): Promise<Result> {
    let hasAnswer = false;
    const selectResult: typeof query.selectResult = (answers, isLast) => {
      hasAnswer = true;
      const result = query.selectResult(answers, isLast);
      if (result !== undefined) this.#overloadBackoff.recordSuccess();
      return result;
    };
    const runAttempt = async () => {
      // Repeating a refused query at a fixed interval would sustain an overload.
      if (this.#overloadBackoff.isDelaying) throw new UnavailableError([this.#backoffCause], `too few gateways have answered for ${this.#ledgerId}: retry later`);
      try {
        const initialCount = this.#overloadBackoff.isFailing ? 1 : query.initialCount;
        return await this.askEndpoints({ ...query, initialCount, selectResult }, endpoints);
      } catch (error) {
        if (!(hasAnswer && this.hasWaited) && this.#validators.length === 0 && isLikelyOverload([error], Number(hasAnswer))) {
          this.#overloadBackoff.recordFailure(MAX_OVERLOAD_BACKOFF_MS);
          this.#backoffCause = error;
        }
        throw error;
      }
    };
    return query.hasFallback ? runAttempt() : retryQuery(runAttempt, query.signal, () => hasAnswer);
  }

  /** Asks one more of endpoints whenever one fails, all have answered, or the answers are slow. */
  async askEndpoints<Value, Result>(query: Query<Value, Result>, endpoints: Endpoint[]): Promise<Result> {
    let unasked = [...endpoints];
    const inFlight = new Map<Endpoint, AbortController>();
    const answers: Answer<Value>[] = [];
    const failures: Error[] = [];
    const retryTimes = new Map<Endpoint, number>();
    const scheduleRetry = (endpoint: Endpoint, error: unknown) =>
      retryTimes.set(endpoint, error instanceof OverloadError ? Date.now() + error.retryDelayMs : 0);
    // In an overload, further dials only pass a faulty minority.
    let remainingDials = this.#overloadBackoff.isFailing ? 1 : query.initialCount + computeQuorumSize(this.roster.operatorCount) - 1;
    let wakeLoop: () => void = () => undefined;
    const askNext = async (isHedge = false) => {
      const endpoint = unasked.shift();
      if (!endpoint) return;
      if (endpoint.needsDial) remainingDials--;
      const controller = new AbortController();
      inFlight.set(endpoint, controller);
      try {
        answers.push({ endpoint, value: await query.send(endpoint, controller.signal) });
        this.#budget.recordAnswer(isHedge && !controller.signal.aborted);
      } catch (error) {
        if (controller.signal.aborted) return;
        failures.push(new Error(`${endpoint.url}: ${toError(error).message}`, { cause: error }));
        scheduleRetry(endpoint, error);
        endpoint.demote();
        if (error instanceof OverloadError && remainingDials <= 0) unasked = unasked.filter(({ needsDial }) => !needsDial);
        void askNext(isHedge);
      }
      inFlight.delete(endpoint);
      wakeLoop();
    };
    const hedgeRequests = (nextDelayMs: number) => {
      inFlight.forEach((_, endpoint) => endpoint.demote());
      if (unasked.length > 0 && this.#budget.takeHedge()) void askNext(true);
      hedgeTimer = setTimeout(() => hedgeRequests(2 * nextDelayMs), nextDelayMs);
    };
    let hedgeTimer = setTimeout(() => hedgeRequests(HEDGE_DELAY_MS), HEDGE_DELAY_MS);
    // Retries are not in inFlight, so they never prolong the query.
    const retryController = new AbortController();
    const retryEndpoint = async (endpoint: Endpoint) => {
      try {
        answers.push({ endpoint, value: await query.send(endpoint, retryController.signal) });
        wakeLoop();
      } catch (error) {
        scheduleRetry(endpoint, error);
      }
    };
    const retryFailedEndpoints = () => {
      for (const [endpoint, retryTime] of [...retryTimes]) {
        if (retryTime > Date.now()) continue;
        retryTimes.delete(endpoint);
        void retryEndpoint(endpoint);
      }
      retryTimer = setTimeout(retryFailedEndpoints, CONCURRENT_RETRY_INTERVAL_MS);
    };
    let retryTimer = setTimeout(retryFailedEndpoints, CONCURRENT_RETRY_INTERVAL_MS);
    const removeListener = onAbort(query.signal, () => wakeLoop());
    try {
      for (let askCount = query.initialCount; ; askCount = inFlight.size === 0 ? 1 : 0) {
        query.signal?.throwIfAborted();
        const isLast = inFlight.size + unasked.length === 0;
        const result = answers.length > 0 ? query.selectResult(answers, isLast) : undefined;
        if (result !== undefined) return result;
        if (isLast) {
          const causes = failures.slice(0, 3).map(({ message }) => `; ${message}`);
          throw new UnavailableError(failures, `too few endpoints of ${this.#ledgerId} ${query.goal}${causes.join("")}`);
        }
        await new Promise<void>((resolve) => {
          wakeLoop = resolve;
          for (let index = 0; index < askCount; index++) void askNext();
        });
      }
    } finally {
      clearTimeout(hedgeTimer);
      clearTimeout(retryTimer);
      retryController.abort(CANCELLATION);
      removeListener();
      inFlight.forEach((controller) => controller.abort(CANCELLATION));
    }
  }
}

function sortByRank(endpoints: Endpoint[]): Endpoint[] {
  return endpoints.toSorted((first, second) => first.rank - second.rank);
}
