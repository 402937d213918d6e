// Counts a client's requests during an outage, on a mock clock.

import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { setImmediate } from "node:timers/promises";
import { QueryBackoff } from "../src/backoff.ts";
import { LagError, UnavailableError } from "../src/errors.ts";
import { Client, createSigner, generateSeed, parseNetwork } from "../src/index.ts";
import { streamUpdate } from "./faults.ts";

const OUTAGE_DURATION_MS = 600_000;
const TICK_MS = 100;

/** Runs task from time 0 on, and returns the time at which it ended. */
async function runOnMockClock(context: TestContext, task: (outageEnd: AbortSignal) => Promise<unknown>): Promise<number> {
  context.mock.timers.enable({ apis: ["setTimeout", "setInterval", "Date"] });
  const outage = new AbortController();
  setTimeout(() => outage.abort(), OUTAGE_DURATION_MS);
  const endTime = task(outage.signal).then(() => Date.now());
  while ((await Promise.race([endTime, setImmediate(undefined)])) === undefined) context.mock.timers.tick(TICK_MS);
  return endTime;
}

async function countWatches(context: TestContext, respond: (signal: AbortSignal) => Response | Promise<Response>): Promise<number> {
  const publicKey = Buffer.from(createSigner(generateSeed()).publicKey).toString("hex");
  const formatLedger = (id: string) => `{ id = "${id}", block_interval = "2s", validators = [{ public_key = "${publicKey}", power = 1 }] }`;
  const network = parseNetwork(`
    version = 2
    genesis_version = 2
    genesis_time = 1970-01-01T00:00:00Z
    network_id = "${"1".repeat(64)}"
    gateways = ["http://first.invalid", "http://second.invalid"]
    ledgers = [${formatLedger("kestrel")}, ${formatLedger("osprey")}]`);
  let watchCount = 0;
  const fetchFunction: typeof fetch = async (_, options) => {
    watchCount++;
    return respond(options?.signal as AbortSignal);
  };
  const client = new Client(network, { fetch: fetchFunction });
  await runOnMockClock(context, (signal) => assert.rejects(client.wait({ ledgerId: "kestrel", id: "0".repeat(64) }, { signal }), { name: "AbortError" }));
  return watchCount;
}

await test("a wait backs off while gateways refuse it", async (context) => {
  const watchCount = await countWatches(context, () => new Response(null, { status: 429 }));
  assert.ok(watchCount > 50 && watchCount < 110, `${watchCount} watches`);
});

await test("a wait backs off while its state is overdue, and accepts announced heartbeat intervals", async (context) => {
  const { WatchTransaction } = streamUpdate({ heartbeatIntervalMs: 15_000 }, 15_000);
  assert.ok(WatchTransaction);
  const watchCount = await countWatches(context, WatchTransaction);
  assert.ok(watchCount > 15 && watchCount < 30, `${watchCount} watches`);
});

await test("queries back off during an outage and not after it", async (context) => {
  let failureCount = 0;
  const endTime = await runOnMockClock(context, async (outageEnd) => {
    const backoff = new QueryBackoff(() => Promise.resolve(outageEnd.aborted));
    const query = () => (outageEnd.aborted ? Promise.resolve(true) : Promise.reject(new UnavailableError([new LagError()])));
    while (!(await backoff.runQuery(query, {}).catch(() => false))) failureCount++;
  });
  assert.ok(failureCount < 45, `${failureCount} failed queries`);
  assert.ok(endTime < OUTAGE_DURATION_MS + 3500, `the first success was at ${endTime} ms`);
});
