import type { TestContext } from "node:test";
import { setImmediate } from "node:timers/promises";

/** Runs task on a clock that starts at startTime, and advances by tickMs whenever nothing else can run. */
export async function runOnMockClock<Value>(context: TestContext, { startTime = 0, tickMs = 100 }, task: () => Promise<Value>): Promise<Value> {
  context.mock.timers.enable({ apis: ["setTimeout", "setInterval", "Date"], now: startTime });
  try {
    const result = task();
    const settled = Promise.allSettled([result]);
    // A timer without a delay must fire before the clock advances.
    for (let index = 0; !(await Promise.race([settled, setImmediate()])); index++) context.mock.timers.tick(index % 2 ? tickMs : 0);
    return await result;
  } finally {
    context.mock.timers.reset();
  }
}
