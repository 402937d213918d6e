// Connects the state machine of wait-rule.ts to timers and to the requests of one wait.

import type { Endpoint } from "./endpoint.ts";
import { hasCause, isLikelyOverload, isOutOfRange, OverloadError, toError, UnavailableError, UntrustedSetError } from "./errors.ts";
import { CANCELLATION, onAbort } from "./timers.ts";
import { type FailureKind, type Occurrence, type Role, WaitRule } from "./wait-rule.ts";
import { isLaterStage, OVERDUE_DELAY_MS, type Stage, type WaitConfig } from "./wait-schedule.ts";

/** A gateway claims a state that has no proof, such as a rejection. */
export class UnprovenError extends Error {}

/** A running watch. Its reports have no effect once signal has aborted. */
export interface Watch<Status> {
  endpoint: Endpoint;
  /** Whether the watch began as a probe, which must answer at once. */
  isProbe: boolean;
  explainDelayMs: number;
  signal: AbortSignal;
  reportEvent: (occurrence: Occurrence) => void;
  reportStatus: (status: Status) => void;
}

/** The requests of one wait. */
export interface WaitRequests<Status> {
  /** Returns the endpoint of the first watch or, with previous, of the next probe. */
  selectEndpoint(previous?: Endpoint, primary?: Endpoint): Endpoint;
  /** Runs until it fails or is aborted. */
  runWatch(watch: Watch<Status>): Promise<never>;
  sendCopy(watched: Endpoint, signal: AbortSignal): Promise<unknown>;
  /** Returns the status that a quorum gives. An error ends the wait. */
  queryStatus(signal: AbortSignal): Promise<Status>;
  /** Merges a status that source, or else a query, gave. It returns the stage, and the time of the block that started it or NO_TIME. */
  recordStatus(status: Status, source?: Endpoint): { stage: Stage; blockTime: number };
}

interface Task {
  /** Is absent for a query. */
  endpoint?: Endpoint;
  controller: AbortController;
}

type Timer = ReturnType<typeof setTimeout>;

export class WaitRunner<Status> {
  readonly #requests: WaitRequests<Status>;
  readonly #rule: WaitRule;
  readonly #tasks: Partial<Record<Role, Task>> = {};
  /** Is undefined unless the wait is running. */
  #resolve?: (error?: Error) => void;
  #timer?: Timer;
  #queryTimer?: Timer;
  #copyController?: AbortController;
  #lastEndpoint: Endpoint;
  /** The error that ended the latest watch at each endpoint. */
  readonly #failures = new Map<Endpoint, unknown>();
  #time = Date.now();
  /** By how much the system clock was set back during the wait. */
  #clockOffsetMs = 0;

  constructor(requests: WaitRequests<Status>, config: WaitConfig) {
    this.#requests = requests;
    this.#rule = new WaitRule(config, this.#time);
    this.#lastEndpoint = requests.selectEndpoint();
  }

  /** Follows the transaction until its stage is `done`, a query fails or signal aborts. */
  async run(signal?: AbortSignal): Promise<void> {
    signal?.throwIfAborted();
    const removeListener = onAbort(signal, () => this.#endWait());
    const error = await new Promise<Error | undefined>((resolve) => {
      this.#resolve = resolve;
      this.#startWatch("primary");
      this.#resetTimer();
    });
    removeListener();
    if (error) throw error;
    if (this.#rule.stage !== "done") signal?.throwIfAborted();
  }

  /** Starts a query, unless a watch shows the inclusion first, as it does for a transaction of the latest block. */
  scheduleInclusionQuery(): void {
    if (!this.#resolve) return;
    this.#queryTimer ??= setTimeout(() => {
      this.#queryTimer = undefined;
      if (this.#rule.stage === "inclusion") this.#startQuery();
    }, OVERDUE_DELAY_MS);
  }

  #endWait(error?: Error): void {
    clearTimeout(this.#timer);
    clearTimeout(this.#queryTimer);
    this.#copyController?.abort(CANCELLATION);
    for (const role of ["primary", "probe", "query"] as const) this.#cancelTask(role);
    this.#resolve?.(error);
    this.#resolve = undefined;
  }

  #cancelTask(role: Role): void {
    this.#tasks[role]?.controller.abort(CANCELLATION);
    this.#tasks[role] = undefined;
  }

  /** Returns the date, but never an earlier one than before or than minTime. */
  #readClock(minTime = this.#time): number {
    const date = Date.now() + this.#clockOffsetMs;
    this.#time = Math.max(date, minTime, this.#time);
    // A timer may fire a millisecond early.
    if (this.#time - date > OVERDUE_DELAY_MS) this.#clockOffsetMs += this.#time - date;
    return this.#time;
  }

  #resetTimer(): void {
    clearTimeout(this.#timer);
    const { wakeTime } = this.#rule;
    const handleTimer = () => {
      this.#readClock(wakeTime);
      this.#applyEvent({ kind: "timer" }, "query");
    };
    this.#timer = setTimeout(handleTimer, Math.max(0, Math.ceil(wakeTime - this.#readClock())));
  }

  #applyEvent(occurrence: Occurrence, role: Role): void {
    const actions = this.#rule.handleEvent({ ...occurrence, role, time: this.#readClock(), jitter: Math.random() });
    if (actions.promoteProbe) {
      this.#cancelTask("primary");
      this.#tasks.primary = this.#tasks.probe;
      this.#tasks.probe = undefined;
    }
    if (actions.cancelProbe || actions.startProbe) this.#cancelTask("probe");
    const { primary } = this.#tasks;
    if (actions.startProbe) {
      this.#lastEndpoint = this.#requests.selectEndpoint(this.#lastEndpoint, primary?.endpoint);
      this.#startWatch("probe");
    } else if (actions.promoteProbe || actions.cancelProbe) {
      primary?.endpoint?.prefer();
    }
    if (actions.sendCopy) {
      this.#copyController = new AbortController();
      this.#requests.sendCopy(this.#lastEndpoint, this.#copyController.signal).catch(() => undefined);
    }
    // A watch at validators fails over by itself.
    if (actions.sendPing && primary?.endpoint?.isGateway) {
      void primary.endpoint.ping().then((hasResponded) => hasResponded || this.#handleReport(primary, () => this.#applyEvent({ kind: "silence" }, "primary")));
    }
    if (actions.startQuery) this.#startQuery();
    if (this.#rule.stage === "done") this.#endWait();
    else this.#resetTimer();
  }

  /** Calls handler unless task has ended. The handler runs callbacks of the user, which may throw. */
  #handleReport(task: Task, handler: (role: Role) => void): void {
    if (task.controller.signal.aborted) return;
    try {
      handler(task === this.#tasks.primary ? "primary" : task === this.#tasks.probe ? "probe" : "query");
    } catch (error) {
      this.#endWait(toError(error));
    }
  }

  #startWatch(firstRole: "primary" | "probe"): void {
    const task = { endpoint: this.#lastEndpoint, controller: new AbortController() };
    this.#tasks[firstRole] = task;
    this.#failures.delete(task.endpoint);
    const isProbe = firstRole === "probe";
    const watch: Watch<Status> = {
      endpoint: task.endpoint,
      isProbe,
      explainDelayMs: isProbe ? 0 : Math.floor(this.#rule.explainDelayMs),
      signal: task.controller.signal,
      reportEvent: (occurrence) => this.#handleReport(task, (role) => this.#applyEvent(occurrence, role)),
      reportStatus: (status) => this.#handleReport(task, (role) => this.#recordStatus(status, role, task.endpoint)),
    };
    this.#requests.runWatch(watch).catch((error: unknown) =>
      this.#handleReport(task, (role) => {
        this.#cancelTask(role);
        this.#failures.set(task.endpoint, error);
        this.#applyEvent({ kind: classifyFailure(error, task.endpoint, [...this.#failures.values()]) }, role);
      }),
    );
  }

  #startQuery(): void {
    if (this.#tasks.query) return;
    const task = { controller: new AbortController() };
    this.#tasks.query = task;
    const finishQuery = (status: Status) => {
      this.#cancelTask("query");
      this.#recordStatus(status, "query");
    };
    this.#requests.queryStatus(task.controller.signal).then(
      (status) => this.#handleReport(task, () => finishQuery(status)),
      (error: unknown) => this.#handleReport(task, () => this.#endWait(toError(error))),
    );
  }

  #recordStatus(status: Status, role: Role, source?: Endpoint): void {
    const { stage, blockTime } = this.#requests.recordStatus(status, source);
    // A callback of the user may have aborted the wait. A result that has arrived still counts.
    if (!isLaterStage(stage, this.#rule.stage) || (!this.#resolve && stage !== "done")) return;
    // The result of a running query would be about the previous stage.
    this.#cancelTask("query");
    this.#applyEvent({ kind: "progress", stage, blockTime }, role);
  }
}

/** latestErrors has the latest error of each endpoint, including error. */
function classifyFailure(error: unknown, { isGateway }: Endpoint, latestErrors: unknown[]): FailureKind {
  // An error that no retry ends must lead to a query too, since only that can end the wait with it.
  if (error instanceof UnprovenError || error instanceof UntrustedSetError || isOutOfRange(error)) return "unproven";
  // A watch at a gateway asks a quorum only to confirm a proof.
  if (isGateway && error instanceof UnavailableError) return "unconfirmed";
  return hasCause(error, OverloadError) && isLikelyOverload(latestErrors) ? "overload" : "failure";
}
