import type { TestContext } from "node:test";
import { setImmediate } from "node:timers/promises";

/** Runs task on a clock that starts at startTime, and advances by tickMs whenever nothing else can run. */
export async function runOnMockClock<Value>(context: TestContext, { startTime = 0, tickMs = 100 }, task: () => Promise<Value>): Promise<Value> {
  context.mock.timers.enable({ apis: ["setTimeout", "setInterval", "Date"], now: startTime });
  const timers = new Set<NodeJS.Timeout>();
  // reset restores the real functions.
  for (const name of ["setTimeout", "setInterval"] as const) {
    const createTimer: (...parameters: never[]) => NodeJS.Timeout = globalThis[name];
    const createRecordedTimer = (...parameters: never[]) => {
      const timer = createTimer(...parameters);
      timers.add(timer);
      return timer;
    };
    Object.assign(globalThis, { [name]: createRecordedTimer });
  }
  try {
    const result = task();
    const settled = Promise.allSettled([result]);
    // A timer without a delay must fire before the clock advances.
    for (let index = 0; !(await Promise.race([settled, setImmediate()])); index++) context.mock.timers.tick(index % 2 ? tickMs : 0);
    return await result;
  } finally {
    // reset leaves a pending timer its queue index, so clearing it on a later mock clock would remove another timer.
    for (const timer of timers) clearTimeout(timer);
    context.mock.timers.reset();
  }
}
