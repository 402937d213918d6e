import assert from "node:assert/strict";
import { test } from "node:test";
import { sleep } from "../src/timers.ts";
import { runOnMockClock } from "./clock.ts";

await test("clearing a timer of an earlier mock clock leaves those of the current one", async (context) => {
  const earlierTimer = await runOnMockClock(context, {}, () => Promise.resolve(setTimeout(() => undefined, 1000)));
  const elapsedMs = await runOnMockClock(context, {}, async () => {
    const sleeps = [sleep(1000), sleep(2000)];
    clearTimeout(earlierTimer);
    await Promise.race(sleeps);
    return Date.now();
  });
  assert.equal(elapsedMs, 1000);
});
