// Runs the cases of the Go package internal/waitrule, whose file describes their format.

import assert from "node:assert/strict";
import { test } from "node:test";
import vectors from "../../../internal/waitrule/testdata/cases.json" with { type: "json" };
import { type Actions, type Occurrence, type Role, WaitRule } from "../src/wait-rule.ts";
import { NO_TIME } from "../src/wait-schedule.ts";

const ACTION_NAMES: Record<keyof Actions, string> = {
  promoteProbe: "promote",
  cancelProbe: "cancel",
  startProbe: "probe",
  sendCopy: "copy",
  sendPing: "ping",
  startQuery: "query",
  reportOutage: "outage",
};

function parseOccurrence(kind: string, blockTime = NO_TIME, signedTime = NO_TIME): Occurrence {
  const occurrences: Record<string, Occurrence | undefined> = {
    validator_answer: { kind: "answer", isValidator: true },
    expired: { kind: "answer", isPastLastHeight: true },
    saved: { kind: "progress", stage: "credit", blockTime },
    refundable: { kind: "progress", stage: "settlement", blockTime },
    done: { kind: "progress", stage: "done", blockTime },
    header: { kind: "evidence", blockTime, signedTime, provesAbsence: false },
    absence: { kind: "evidence", blockTime, signedTime, provesAbsence: true },
  };
  const plainKind = (["answer", "receipt", "silence", "failure", "overload", "unproven", "unconfirmed"] as const).find((name) => name === kind);
  return occurrences[kind] ?? { kind: plainKind ?? assert.fail(`the event kind ${kind} is unknown`) };
}

for (const testCase of vectors.cases) {
  await test(testCase.name, () => {
    const schedules = [2000, 12_000].map((blockIntervalMs) => ({ genesisTimeMs: 0, blockIntervalMs }));
    const [source, destination] = testCase.slow_source ? schedules.toReversed() : schedules;
    const config = { source, destination, validityMs: 20_000, expectsReceipt: !!testCase.keys, defersSaved: !!testCase.defers_saved, roundLength: testCase.round_length };
    const rule = new WaitRule(config, testCase.start_ms);
    const actual: string[] = [];
    let now = testCase.start_ms;
    const applyEvent = (time: number, role: Role, occurrence: Occurrence) => {
      now = time;
      const actions = rule.handleEvent({ ...occurrence, role, time, jitter: 0.5 });
      for (const [field, name] of Object.entries(ACTION_NAMES)) if (actions[field as keyof Actions]) actual.push(`${Math.floor(time)} ${name}`);
    };
    const runTimers = (endTime: number) => {
      while (rule.stage !== "done" && rule.wakeTime <= endTime) applyEvent(Math.max(rule.wakeTime, now), "query", { kind: "timer" });
    };
    for (const event of testCase.events) {
      const [time, role, kind, ...times] = event.split(" ");
      runTimers(Number(time));
      applyEvent(Number(time), role as Role, parseOccurrence(kind, ...times.map(Number)));
    }
    runTimers(testCase.end_ms);
    assert.deepEqual(actual, testCase.expected);
  });
}
