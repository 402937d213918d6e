// The retry rule of a wait: send, copy once to a second endpoint, and send again at another gateway whenever the next
// state is overdue. client/internal/wait is the same in Go, gives the reasons, and has the shared test cases.

import { hasCause, OverloadError, toError, UnavailableError } from "./errors.ts";
import { onAbort, runWithTimeout, sleep } from "./timers.ts";
import { computeCopyDelay, computePingDelay, Deadline, OVERDUE_DELAY_MS, type Stage, type Timing } from "./wait-deadline.ts";

const OVERLAP_DURATION_MS = 3000;
const PING_TIMEOUT_MS = 3000;
const ANSWERS_PER_QUERY = 6;
const CLAIMS_PER_QUERY = 2;

/** A gateway claims a state that has no proof, such as a rejection. */
export class UnprovenError extends Error {}

/** A running watch. */
export interface Watch<Endpoint, Status> {
  endpoint: Endpoint;
  /** A replacement must call reportAnswer first. */
  isReplacement: boolean;
  signal: AbortSignal;
  /** needsQuery means that the endpoint claims a height at which the transaction has expired. */
  reportAnswer: (needsQuery: boolean) => void;
  reportStatus: (status: Status) => void;
}

/** The requests of one wait. */
export interface Transaction<Endpoint, Status> {
  selectEndpoint(previous?: Endpoint): Endpoint;
  /** Runs until it fails or is aborted. */
  runWatch(watch: Watch<Endpoint, Status>): Promise<never>;
  /** Settles once the endpoint of a running watch has responded in any way, or when signal aborts. */
  ping(watched: Endpoint, signal: AbortSignal): Promise<unknown>;
  sendCopy(watched: Endpoint, signal: AbortSignal): Promise<unknown>;
  /** Returns the status that a quorum gives. An error ends the wait. */
  queryStatus(signal: AbortSignal): Promise<Status>;
  /** Merges a status that source, or else a query, gave. */
  recordStatus(status: Status, source?: Endpoint): { stage: Stage; includedTime: number };
}

interface Task<Endpoint> {
  endpoint: Endpoint;
  controller: AbortController;
}

export class WaitRunner<Endpoint, Status> {
  readonly #transaction: Transaction<Endpoint, Status>;
  readonly #timing: Timing;
  readonly #deadline: Deadline;
  /** The controllers of everything that is running. */
  readonly #controllers = new Set<AbortController>();
  #endWait: (error?: Error) => void = () => undefined;
  #timer?: ReturnType<typeof setTimeout>;
  /** The latest watch that has answered, or the first one. */
  #current?: Task<Endpoint>;
  /** A watch that has not answered yet. */
  #replacement?: Task<Endpoint>;
  #query?: AbortController;
  #lastEndpoint: Endpoint;
  #answerCount = 0;
  #claimCount = 0;

  constructor(transaction: Transaction<Endpoint, Status>, timing: Timing) {
    this.#transaction = transaction;
    this.#timing = timing;
    this.#deadline = new Deadline(timing);
    this.#lastEndpoint = transaction.selectEndpoint();
  }

  /** Follows the transaction until its stage is `done`, a query fails or signal aborts. */
  async run(signal?: AbortSignal): Promise<void> {
    signal?.throwIfAborted();
    const removeListener = onAbort(signal, () => this.#endWait());
    const error = await new Promise<Error | undefined>((resolve) => {
      this.#endWait = (reason) => {
        clearTimeout(this.#timer);
        this.#controllers.forEach((controller) => controller.abort());
        resolve(reason);
      };
      this.#current = this.#startWatch(false);
      this.#resetTimer();
      this.#sendCopy(this.#createController().signal).catch(() => undefined);
    });
    removeListener();
    if (error) throw error;
    if (this.#deadline.stage !== "done") signal?.throwIfAborted();
  }

  /** Starts a query, unless a watch shows the inclusion first, as it does for a transaction of the latest block. */
  scheduleInclusionQuery(): void {
    if (this.#controllers.size === 0) return; // The wait has ended.
    const controller = this.#createController();
    sleep(OVERDUE_DELAY_MS, controller.signal)
      .then(() => {
        if (!controller.signal.aborted && this.#deadline.stage === "inclusion") this.#startQuery();
      })
      .catch(() => undefined)
      .finally(() => controller.abort());
  }

  async #sendCopy(signal: AbortSignal): Promise<void> {
    await sleep(computeCopyDelay(this.#timing), signal);
    if (this.#deadline.stage === "inclusion") await this.#transaction.sendCopy(this.#lastEndpoint, signal);
  }

  #createController(): AbortController {
    const controller = new AbortController();
    this.#controllers.add(controller);
    controller.signal.addEventListener("abort", () => this.#controllers.delete(controller));
    return controller;
  }

  /** Calls handler unless its task was aborted. The handler runs callbacks of the user, which may throw or abort. */
  #handleEvent({ signal }: AbortController, handler: () => void): void {
    if (signal.aborted) return;
    try {
      handler();
    } catch (error) {
      this.#endWait(toError(error));
    }
    if (this.#deadline.stage === "done") this.#endWait();
    // The controller of the copy lasts until the wait ends.
    if (this.#controllers.size > 0) this.#resetTimer();
  }

  #resetTimer(): void {
    clearTimeout(this.#timer);
    this.#timer = setTimeout(() => {
      this.#replacement?.controller.abort();
      this.#lastEndpoint = this.#transaction.selectEndpoint(this.#lastEndpoint);
      this.#replacement = this.#startWatch(true);
      this.#deadline.recordReplacement(this.#current !== undefined);
      this.#resetTimer();
    }, this.#deadline.delayMs);
  }

  #startWatch(isReplacement: boolean): Task<Endpoint> {
    const controller = this.#createController();
    const task = { endpoint: this.#lastEndpoint, controller };
    this.#transaction
      .runWatch({
        endpoint: task.endpoint,
        isReplacement,
        signal: controller.signal,
        reportAnswer: (needsQuery) => this.#handleEvent(controller, () => this.#recordAnswer(task, needsQuery)),
        reportStatus: (status) => this.#handleEvent(controller, () => this.#recordStatus(status, task)),
      })
      .catch((error: unknown) => this.#handleEvent(controller, () => this.#recordFailure(task, error)));
    return task;
  }

  #startQuery(): void {
    if (this.#query && !this.#query.signal.aborted) return;
    const controller = this.#createController();
    this.#query = controller;
    this.#transaction
      .queryStatus(controller.signal)
      .then((status) => this.#handleEvent(controller, () => this.#recordStatus(status)))
      .catch((error: unknown) => this.#handleEvent(controller, () => this.#endWait(toError(error))))
      .finally(() => controller.abort());
  }

  #recordAnswer(task: Task<Endpoint>, needsQuery: boolean): void {
    const replaced = this.#current;
    if (replaced && this.#deadline.stage === "inclusion") this.#endOverlap(replaced).catch(() => undefined);
    else replaced?.controller.abort();
    this.#current = task;
    this.#replacement = undefined;
    if (this.#deadline.recordAnswer()) this.#pingUntilSilent(task).catch(() => undefined);
    if (++this.#answerCount % ANSWERS_PER_QUERY === 0 || needsQuery) this.#startQuery();
  }

  async #pingUntilSilent({ endpoint, controller }: Task<Endpoint>): Promise<void> {
    const isPingMissed = async (signal: AbortSignal) => {
      await this.#transaction.ping(endpoint, signal).catch(() => undefined);
      return signal.aborted;
    };
    do {
      await sleep(computePingDelay(this.#timing), controller.signal);
    } while (!(await runWithTimeout(PING_TIMEOUT_MS, controller.signal, isPingMissed)));
    this.#handleEvent(controller, () => this.#deadline.recordSilence());
  }

  async #endOverlap(replaced: Task<Endpoint>): Promise<void> {
    await sleep(OVERLAP_DURATION_MS, replaced.controller.signal);
    if (replaced !== this.#current) replaced.controller.abort();
  }

  #recordFailure(task: Task<Endpoint>, error: unknown): void {
    task.controller.abort();
    // A watch asks a quorum only to confirm a proof.
    this.#deadline.hasProof ||= error instanceof UnavailableError;
    if (error instanceof UnprovenError && ++this.#claimCount >= CLAIMS_PER_QUERY) this.#startQuery();
    if (task === this.#current) this.#current = undefined;
    else if (task === this.#replacement) this.#replacement = undefined;
    else return;
    if (!this.#replacement) this.#deadline.recordFailure(hasCause(error, OverloadError), this.#current !== undefined);
  }

  #recordStatus(status: Status, source?: Task<Endpoint>): void {
    const { stage, includedTime } = this.#transaction.recordStatus(status, source?.endpoint);
    if (stage === this.#deadline.stage) return;
    this.#answerCount = 0;
    this.#claimCount = 0;
    this.#query?.abort();
    if (source) {
      for (const task of [this.#current, this.#replacement]) if (task !== source) task?.controller.abort();
      this.#current = source;
      this.#replacement = undefined;
      this.#lastEndpoint = source.endpoint;
    }
    this.#deadline.recordStage(stage, includedTime, source !== undefined);
  }
}
