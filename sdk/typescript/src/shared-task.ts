import { runUntilAbort } from "./timers.ts";

/** One computation whose result several callers await. It is aborted once all of them have aborted. */
export class SharedTask<Value> {
  readonly #controller = new AbortController();
  readonly #result: Promise<Value>;
  #callerCount = 0;

  constructor(run: (signal: AbortSignal) => Promise<Value>) {
    this.#result = run(this.#controller.signal);
    this.#result.catch(() => undefined).finally(() => this.#controller.abort());
  }

  /** Whether the task has ended or was aborted. A new caller then needs a new task. */
  get isFinished(): boolean {
    return this.#controller.signal.aborted;
  }

  async getResult(signal?: AbortSignal): Promise<Value> {
    this.#callerCount++;
    try {
      return await runUntilAbort(() => this.#result, signal);
    } finally {
      if (--this.#callerCount === 0) this.#controller.abort();
    }
  }
}
