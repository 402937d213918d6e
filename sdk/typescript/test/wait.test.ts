// Runs the cases that specify the retry rule of the Go SDK. This client watches only at gateways.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { OverloadError, UnavailableError } from "../src/errors.ts";
import { sleep } from "../src/timers.ts";
import type { Stage } from "../src/wait-deadline.ts";
import { type Transaction, UnprovenError, WaitRunner } from "../src/wait-rule.ts";
import { runOnMockClock } from "./clock.ts";
import { REPOSITORY_ROOT } from "./harness.ts";

const { cases } = JSON.parse(readFileSync(join(REPOSITORY_ROOT, "sdk/typescript/test/wait-cases.json"), "utf8")) as {
  cases: { name: string; validators?: boolean; slow_source?: boolean; start_ms: number; end_ms: number; query_failure_ms?: number; silence_ms?: number; watches: string[][]; expected: string[] }[];
};
const timing = { source: { genesisTimeMs: 0, blockIntervalMs: 2000 }, destination: { genesisTimeMs: 0, blockIntervalMs: 12_000 }, resendDurationMs: 5000 };
const slowSourceTiming = { ...timing, source: timing.destination, destination: timing.source };
const FAILURES: Record<string, Error> = { failed: new Error(), overloaded: new OverloadError(), unproven: new UnprovenError(), unconfirmed: new UnavailableError([]) };

for (const { name, slow_source: hasSlowSource, start_ms: startTime, end_ms: endTime, query_failure_ms: queryFailureMs, silence_ms: silenceTime = Infinity, watches, expected } of cases.filter(({ validators }) => !validators)) {
  await test(name, async (context) => {
    context.mock.method(Math, "random", () => 0.5);
    const actions: string[] = [];
    let stage: Stage = "inclusion";
    let watchCount = 0;
    const logAction = (action: string) => {
      if (stage !== "done" && Date.now() < endTime) actions.push(`${Date.now()} ${action}`);
    };
    const transaction: Transaction<number, Stage> = {
      selectEndpoint: () => watchCount++,
      async runWatch({ endpoint, signal, reportAnswer, reportStatus }) {
        logAction(`watch ${endpoint}`);
        const logCancellation = () => logAction(`cancel ${endpoint}`);
        signal.addEventListener("abort", logCancellation);
        const watchStart = Date.now();
        for (const [delayMs, event] of watches[Math.min(endpoint, watches.length - 1)].map((step) => step.split(" "))) {
          await sleep(watchStart + Number(delayMs) - Date.now(), signal);
          if (event in FAILURES) {
            signal.removeEventListener("abort", logCancellation);
            throw FAILURES[event];
          }
          if (event === "answer" || event === "expired") reportAnswer(event === "expired");
          else reportStatus(event === "saved" ? "credit" : "done");
        }
        return new Promise<never>(() => undefined);
      },
      async ping(endpoint, signal) {
        logAction(`ping ${endpoint}`);
        if (Date.now() >= silenceTime) await sleep(endTime, signal);
      },
      sendCopy() {
        logAction("copy");
        return Promise.resolve();
      },
      async queryStatus(signal) {
        logAction("query");
        if (!queryFailureMs) return stage;
        await sleep(queryFailureMs, signal);
        throw new Error("injected failure");
      },
      recordStatus(status) {
        if (status === "done") logAction("done");
        stage = status;
        return { stage, includedTime: (Math.floor(startTime / 2000) + 1) * 2000 };
      },
    };
    await runOnMockClock(context, { startTime, tickMs: 1 }, async () => {
      const controller = new AbortController();
      setTimeout(() => controller.abort(), endTime - startTime);
      await new WaitRunner(transaction, hasSlowSource ? slowSourceTiming : timing).run(controller.signal).catch((error: unknown) => assert.equal(error, controller.signal.reason));
    });
    assert.deepEqual(actions.toSorted(), expected.toSorted());
  });
}
