# A TypeScript test once never ended on its mock clock

- **Found by:** a developer (a model), in one run on an overloaded machine.
- **How it showed:** "only valid evidence postpones the probe of another operator" ticked its fourth mock clock until the test runner's memory was full.
- **Cause:** Node.js 20 keeps the queue index of a mock timer after `reset`. Clearing that timer on the next mock clock removes whichever timer has the index then.
  A test shows that defect. That it caused this hang is inferred, because the hang did not repeat.
- **Fix:** `runOnMockClock` clears its timers before the reset.
- **Test:** `sdk/typescript/test/clock.test.ts`.
