// Failover and quorums over untrusted gateways and validators.

import { base64 } from "@scure/base";
import { applyBackoff, QueryBackoff, retryOnLag, type RetryOptions } from "./backoff.ts";
import { LagError, toError, UnavailableError } from "./errors.ts";
import { PARAMETERS_KEY } from "./state.ts";
import { onAbort, runWithTimeout } from "./timers.ts";
import { callStream, callUnary, type Fields, parseFields, parseList, type RequestOptions } from "./transport.ts";

/** After this long without enough answers, one more endpoint is asked. */
const HEDGE_DELAY_MS = 500;
/** It is short, so that an overloaded gateway does not count as recovered. */
const PROBE_TIMEOUT_MS = 1000;

let demotionCount = 0;

/** A gateway, which serves both ledgers, or a validator of one. */
export class Endpoint {
  readonly url: string;
  readonly isGateway: boolean;
  /** The endpoints of one kind are asked by ascending rank. A random start spreads the wallets over them. */
  rank = Math.random();
  readonly #fetch: typeof fetch;
  #tips?: { requestTime: number; response: Promise<Fields> };

  constructor(url: string, isGateway: boolean, fetchFunction: typeof fetch) {
    this.url = url;
    this.isGateway = isGateway;
    this.#fetch = fetchFunction;
  }

  demote(): void {
    this.rank = ++demotionCount;
  }

  callLedger(ledgerId: string, method: string, request: Fields, options: Omit<RequestOptions, "fetch"> = {}): Promise<Fields> {
    const baseUrl = this.isGateway ? `${this.url}/${ledgerId}` : this.url;
    return callUnary(`${baseUrl}/proofrelay.v1.LedgerService/${method}`, request, { ...options, fetch: this.#fetch });
  }

  callGateway(method: string, request: Fields, signal?: AbortSignal): Promise<Fields> {
    return callUnary(`${this.url}/proofrelay.v1.GatewayService/${method}`, request, { fetch: this.#fetch, signal });
  }

  watchTransaction(request: Fields, getTimeoutMs: () => number, signal?: AbortSignal): AsyncGenerator<Fields> {
    return callStream(`${this.url}/proofrelay.v1.GatewayService/WatchTransaction`, request, getTimeoutMs, { fetch: this.#fetch, signal });
  }

  /** Returns an unverified LedgerTip that was requested at most maxAgeMs ago. One request to a gateway serves both ledgers. */
  async getTip(ledgerId: string, maxAgeMs: number): Promise<Fields> {
    // Unlike performance.now, Date.now advances while the device is suspended.
    if (!this.#tips || Math.abs(Date.now() - this.#tips.requestTime) >= maxAgeMs) {
      const response = this.isGateway
        ? this.callGateway("GetTips", {})
        : this.callLedger(ledgerId, "GetStateProof", { key: base64.encode(PARAMETERS_KEY) });
      this.#tips = { requestTime: Date.now(), response };
    }
    try {
      const response = await this.#tips.response;
      if (!this.isGateway) return { header: response.header, parameters: response.value, parametersProof: response.proof };
      return findTip(response, ledgerId);
    } catch (error) {
      this.#tips = undefined;
      throw error;
    }
  }
}

function findTip(response: Fields, ledgerId: string): Fields {
  const tip = parseList(response.tips, 2).map((entry) => parseFields(entry)).find((entry) => entry.ledgerId === ledgerId);
  if (tip) return tip;
  throw new LagError(`the gateway is not current on ${ledgerId}`);
}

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
  readonly #ledgerId: string;
  readonly #gateways: Endpoint[];
  readonly #validators: Endpoint[];
  readonly #backoff = new QueryBackoff(() => this.#probeGateway());

  constructor(ledgerId: string, gateways: Endpoint[], validators: Endpoint[]) {
    this.#ledgerId = ledgerId;
    this.#gateways = gateways;
    this.#validators = validators;
  }

  listGateways(): Endpoint[] {
    return sortByRank(this.#gateways);
  }

  listEndpoints(): Endpoint[] {
    return [...this.listGateways(), ...sortByRank(this.#validators)];
  }

  /** The number of answers that make a quorum if the first endpoints give them. */
  get quorumSize(): number {
    return Math.max(2, Math.floor(this.#gateways.length / 3) + 1);
  }

  /**
   * Reports whether answers are assumed to include an honest one: they are of more than a third of the gateways or
   * of the validators, and not of a single endpoint unless the client knows no other.
   */
  isQuorum(answers: Answer<unknown>[]): boolean {
    const gatewayCount = answers.filter(({ endpoint }) => endpoint.isGateway).length;
    const exceedsOneThird = 3 * gatewayCount > this.#gateways.length || 3 * (answers.length - gatewayCount) > this.#validators.length;
    return exceedsOneThird && answers.length >= Math.min(2, this.#gateways.length + this.#validators.length);
  }

  /** Returns a value that a quorum of endpoints gives. */
  findAgreement(goal: string, send: Query<string, string>["send"], signal?: AbortSignal): Promise<string> {
    const selectResult = (answers: Answer<string>[]) =>
      answers.find(({ value }) => this.isQuorum(answers.filter((other) => other.value === value)))?.value;
    return this.runQuery({ goal, initialCount: this.quorumSize, send, selectResult, signal });
  }

  /** A pool with validators has no backoff, because overloaded gateways do not make its queries fail. */
  runQuery<Value, Result>(query: Query<Value, Result>, endpoints = this.listEndpoints()): Promise<Result> {
    const askEndpoints = () => this.#askEndpoints(query, endpoints);
    const runAttempt = this.#validators.length > 0 ? askEndpoints : () => this.#backoff.runQuery(askEndpoints, query);
    return query.hasFallback ? runAttempt() : retryOnLag(runAttempt, query.signal);
  }

  /** Reports whether the first gateway is current. Each failure moves to the next. */
  async #probeGateway(): Promise<boolean> {
    const [gateway] = this.listGateways();
    try {
      findTip(await runWithTimeout(PROBE_TIMEOUT_MS, undefined, (signal) => gateway.callGateway("GetTips", { omitProofs: true }, signal)), this.#ledgerId);
      return true;
    } catch {
      gateway.demote();
      return false;
    }
  }

  /** Asks one more of endpoints whenever one fails, all have answered, or the answers are slow. */
  async #askEndpoints<Value, Result>(query: Query<Value, Result>, endpoints: Endpoint[]): Promise<Result> {
    const unasked = [...endpoints];
    const inFlight = new Map<Endpoint, AbortController>();
    const answers: Answer<Value>[] = [];
    const failures: Error[] = [];
    let wakeLoop: () => void = () => undefined;
    const askNext = async () => {
      const endpoint = unasked.shift();
      if (!endpoint) return;
      const controller = new AbortController();
      inFlight.set(endpoint, controller);
      try {
        answers.push({ endpoint, value: await query.send(endpoint, controller.signal) });
      } catch (error) {
        if (controller.signal.aborted) return;
        failures.push(new Error(`${endpoint.url}: ${toError(error).message}`, { cause: error }));
        endpoint.demote();
        void askNext();
      }
      inFlight.delete(endpoint);
      wakeLoop();
    };
    const hedgeRequests = (hedgeCount: number) => {
      inFlight.forEach((_, endpoint) => endpoint.demote());
      void askNext();
      hedgeTimer = setTimeout(() => hedgeRequests(hedgeCount + 1), applyBackoff(HEDGE_DELAY_MS, hedgeCount));
    };
    let hedgeTimer = setTimeout(() => hedgeRequests(1), HEDGE_DELAY_MS);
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
      removeListener();
      inFlight.forEach((controller) => controller.abort());
    }
  }
}

function sortByRank(endpoints: Endpoint[]): Endpoint[] {
  return endpoints.toSorted((first, second) => first.rank - second.rank);
}
