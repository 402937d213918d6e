// Measures how many verified transfers one Node.js process settles per second, on the devnet in DIRECTORY:
//
//   proofrelay devnet up --gateways 3
//   npx tsx sdk/typescript/test/benchmark.ts DIRECTORY [--rate 500] [--seconds 60] [--mode wait|pay|bulk]
//
// Each mode signs, submits and verifies transfers at a constant rate. `wait` calls signTransfer and submitAndWait, and `pay`
// calls pay. `bulk` calls submitTransactions once per second, and then polls getStatuses. It fails unless the receiver's
// proven balance equals the sum of the transfers.

import assert from "node:assert/strict";
import { randomUUID } from "node:crypto";
import { readFileSync } from "node:fs";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { parseArgs } from "node:util";
import { WebSocket } from "ws";
import { Client, createSigner, generateSeed, getAddress, parseKeyFile, parseNetwork } from "../src/index.ts";

const TICK_INTERVAL_MS = { wait: 20, pay: 20, bulk: 1000 };
const POLL_INTERVAL_MS = 8000;
const CREDITED_STATES = ["credited", "acknowledged"];

const options = { rate: { type: "string", default: "500" }, seconds: { type: "string", default: "60" }, mode: { type: "string", default: "wait" } } as const;
const { values, positionals: [directory = "devnet"] } = parseArgs({ options, allowPositionals: true });
const mode = (["wait", "pay", "bulk"] as const).find((name) => name === values.mode) ?? assert.fail(`--mode is ${values.mode}, expected wait, pay or bulk`);
const rate = Number(values.rate);
const transferCount = rate * Number(values.seconds);

let socketCount = 0;
let requestCount = 0;
class CountedSocket extends WebSocket {
  constructor(url: string) {
    super(url);
    socketCount++;
  }

  override send(data: string): void {
    requestCount++;
    super.send(data);
  }
}
const client = new Client(parseNetwork(readFileSync(join(directory, "network.toml"), "utf8")), { WebSocket: CountedSocket });
const signer = parseKeyFile(readFileSync(join(directory, "keys/alice.key"), "utf8"));
const request = { receiver: getAddress("osprey", createSigner(generateSeed()).publicKey), denom: "uusd", amount: 1n };

async function settleOne(): Promise<void> {
  const wait = { until: "credited" } as const;
  const pending = mode === "pay" ? client.pay(signer, { ...request, ledgerId: "kestrel", id: randomUUID() }, wait) : client.submitAndWait(await client.signTransfer(signer, request), wait);
  assert.ok(CREDITED_STATES.includes((await pending).state));
}

async function settleBulk(count: number): Promise<void> {
  let unfinished = await Promise.all(Array.from({ length: count }, () => client.signTransfer(signer, request)));
  assert.deepEqual((await client.submitTransactions(unfinished)).filter(Boolean), []);
  while (unfinished.length > 0) {
    await sleep(POLL_INTERVAL_MS);
    const statuses = await client.getStatuses(unfinished);
    unfinished = unfinished.filter((_, index) => !CREDITED_STATES.includes(statuses[index].state));
  }
}

const startTime = performance.now();
const initialUsage = process.cpuUsage();
const tasks: Promise<number>[] = [];
for (let startedCount = 0; startedCount < transferCount; ) {
  const dueCount = Math.min(transferCount, Math.ceil(((performance.now() - startTime) * rate) / 1000));
  // A latency counts from the schedule, so a process that falls behind shows it.
  const measureFrom = (index: number, task: Promise<void>) => tasks.push(task.then(() => performance.now() - startTime - (1000 * index) / rate));
  if (mode === "bulk") measureFrom(startedCount, settleBulk(dueCount - startedCount));
  else for (let index = startedCount; index < dueCount; index++) measureFrom(index, settleOne());
  startedCount = dueCount;
  await sleep(TICK_INTERVAL_MS[mode]);
}
const latencies = (await Promise.all(tasks)).sort((first, second) => first - second);
const { user, system } = process.cpuUsage(initialUsage);
assert.equal((await client.getBalances(request.receiver)).amounts.get("kestrel/uusd"), BigInt(transferCount));
const formatQuantile = (quantile: number) => (latencies[Math.ceil(quantile * latencies.length) - 1] / 1000).toFixed(1);
console.log(
  `${mode}: ${transferCount} transfers at ${rate}/s, p50 ${formatQuantile(0.5)} s, p99 ${formatQuantile(0.99)} s,`,
  `${((user + system) / 1000 / transferCount).toFixed(2)} ms CPU and ${(requestCount / transferCount).toFixed(2)} socket requests per transfer,`,
  `${socketCount} sockets, ${Math.round(process.resourceUsage().maxRSS / 1024)} MB`,
);
