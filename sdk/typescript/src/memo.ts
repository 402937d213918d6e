/** Remembers the latest maxCount results of a pure function, by a key that determines its input. */
export class Memo<Value extends object> {
  readonly #values = new Map<string, Value>();
  readonly #maxCount: number;

  constructor(maxCount: number) {
    this.#maxCount = maxCount;
  }

  /** Callers share the result, and must not modify it. An error of compute is not remembered. */
  getOrCompute(key: string, compute: () => Value): Value {
    let value = this.#values.get(key);
    if (value) return value;
    value = compute();
    // A Map iterates in the order of insertion.
    if (this.#values.size === this.#maxCount) this.#values.delete(this.#values.keys().next().value ?? "");
    this.#values.set(key, value);
    return value;
  }
}
