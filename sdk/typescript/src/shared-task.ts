import { onAbort } from "./timers.ts";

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
    let removeListener: (() => void) | undefined;
    this.#callerCount++;
    try {
      await Promise.race([this.#result, new Promise((resolve) => (removeListener = onAbort(signal, resolve)))]);
      signal?.throwIfAborted();
      return await this.#result;
    } finally {
      removeListener?.();
      if (--this.#callerCount === 0) this.#controller.abort();
    }
  }
}
