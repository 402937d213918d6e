// Counts a client's requests during an outage, on a mock clock.

import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { RetryBudget } from "../src/backoff.ts";
import { Endpoint } from "../src/endpoint.ts";
import { EndpointPool } from "../src/endpoints.ts";
import { OverloadError } from "../src/errors.ts";
import { Client, createSigner, generateSeed, parseNetwork, UnavailableError } from "../src/index.ts";
import { sleep } from "../src/timers.ts";
import { runOnMockClock } from "./clock.ts";
import { createFakeSockets } from "./faults.ts";

const OUTAGE_DURATION_MS = 600_000;

const publicKey = Buffer.from(createSigner(generateSeed()).publicKey).toString("hex");
const formatLedger = (id: string) => `{ id = "${id}", block_interval = "2s", validators = [{ public_key = "${publicKey}", power = 1 }] }`;
const network = parseNetwork(`
  version = 2
  genesis_version = 2
  genesis_time = 1970-01-01T00:00:00Z
  network_id = "${"1".repeat(64)}"
  gateways = ["http://first.invalid", "http://second.invalid"]
  ledgers = [${formatLedger("kestrel")}, ${formatLedger("osprey")}]`);

function waitThroughOutage(context: TestContext, client: Client): Promise<void> {
  context.mock.method(Math, "random", () => 0.5);
  return runOnMockClock(context, {}, () => {
    const outage = new AbortController();
    setTimeout(() => outage.abort(), OUTAGE_DURATION_MS);
    return assert.rejects(client.wait({ ledgerId: "kestrel", id: "0".repeat(64) }, { signal: outage.signal }), { name: "AbortError" });
  });
}

await test("a wait backs off while gateways refuse it", async (context) => {
  const refuseRequest = context.mock.fn(() => Promise.resolve(new Response(null, { status: 429 })));
  await waitThroughOutage(context, new Client(network, { fetch: refuseRequest }));
  // Two at once, six at intervals that double from 1 s, and then one every 32 s.
  assert.equal(refuseRequest.mock.callCount(), 24);
});

await test("a wait backs off while its state is overdue, and closes the sockets that it leaves", async (context) => {
  let watchCount = 0;
  const { counts, WebSocket } = createFakeSockets(({ watch }) => {
    watchCount += Number(Boolean(watch));
    assert.ok(counts.opened - counts.closed <= 2);
    return Promise.resolve(watch ? { hasMore: true, update: { evidence: {} } } : { tips: { tips: [{ ledgerId: "kestrel" }] } });
  });
  await waitThroughOutage(context, new Client(network, { WebSocket, fetch: () => Promise.resolve(Response.json({})) }));
  assert.ok(watchCount > 15 && watchCount < 30, `${watchCount} watches`);
  assert.ok(counts.closed > 15, `${counts.closed} closed sockets`);
});

await test("an online client keeps one socket, replaces a silent one, and closes it at the end", async (context) => {
  context.mock.method(Math, "random", () => 0.5);
  let requestCount = 0;
  const { counts, WebSocket } = createFakeSockets(() => Promise.resolve(++requestCount === 11 ? undefined : { tips: {} }));
  const client = new Client(network, { WebSocket, fetch: () => Promise.reject(new TypeError("fetch failed")) });
  await runOnMockClock(context, { tickMs: 1000 }, async () => {
    const controller = new AbortController();
    const online = client.stayOnline({ signal: controller.signal });
    await sleep(590_000);
    assert.deepEqual([requestCount, counts], [10, { opened: 1, closed: 0 }]);
    await sleep(30_000);
    assert.deepEqual(counts, { opened: 2, closed: 1 });
    controller.abort();
    await Promise.all([online, sleep(1000)]);
    assert.deepEqual(counts, { opened: 2, closed: 2 });
  });
});

for (const transport of ["the socket", "HTTP"]) {
  await test(`a watch is repeated without the field that a gateway of release 0.3.0 refuses, over ${transport}`, async (context) => {
    const controller = new AbortController();
    const isRefused = (request: string) => {
      if (!request.includes("explainAfterMs")) controller.abort("accepted");
      return !controller.signal.aborted;
    };
    class OldSocket extends createFakeSockets(() => Promise.resolve(undefined)).WebSocket {
      override send(data: string): void {
        if (isRefused(data)) (this as unknown as EventTarget).dispatchEvent(Object.assign(new Event("close"), { code: 1007 }));
      }
    }
    const respond: typeof fetch = (_, options) => {
      const message = isRefused(Buffer.from(options?.body as Uint8Array).toString()) && 'unknown field "explainAfterMs"';
      return Promise.resolve(Response.json({ code: "invalid_argument", message }, { status: 400 }));
    };
    const client = new Client(network, { fetch: respond, WebSocket: transport === "HTTP" ? undefined : OldSocket });
    const options = { signal: controller.signal, onFailure: (error: Error) => controller.abort(error) };
    await runOnMockClock(context, {}, () => assert.rejects(client.wait({ ledgerId: "kestrel", id: "0".repeat(64) }, options), /^accepted$/));
  });
}

for (const [name, respond, maxRequestCount, maxGapMs] of [
  ["queries back off while connections are closed", () => Promise.reject(new TypeError("fetch failed")), 2 * 45, 34_000],
  ["queries notice the end of a lag within seconds", () => Promise.resolve(new Response(null, { status: 503 })), 2 * 900, 1100],
] as const) {
  await test(name, async (context) => {
    context.mock.method(Math, "random", () => 0.5);
    const requestTimes: number[] = [];
    const recordRequest = () => {
      requestTimes.push(Date.now());
      return respond();
    };
    const client = new Client(network, { fetch: recordRequest });
    await runOnMockClock(context, {}, async () => {
      while (Date.now() < OUTAGE_DURATION_MS) {
        await assert.rejects(client.getDenoms("kestrel"), UnavailableError);
        await sleep(1000);
      }
    });
    assert.ok(requestTimes.length < maxRequestCount, `${requestTimes.length} requests`);
    assert.ok(requestTimes.every((time, index) => (requestTimes.at(index + 1) ?? OUTAGE_DURATION_MS) - time <= maxGapMs));
  });
}

for (const call of ["getDenoms", "wait"] as const) {
  await test(`one stopped gateway beside two that lag is no overload for ${call}`, async (context) => {
    const requestTimes: number[] = [];
    const respond: typeof fetch = (url) => {
      requestTimes.push(Date.now());
      return (url as string).includes("stopped") ? Promise.reject(new TypeError("fetch failed")) : Promise.resolve(new Response(null, { status: 503 }));
    };
    const client = new Client({ ...network, gateways: [...network.gateways, "http://stopped.invalid"] }, { fetch: respond });
    if (call === "wait") await waitThroughOutage(context, client);
    else {
      context.mock.method(Math, "random", () => 0.5);
      await runOnMockClock(context, {}, async () => {
        while (Date.now() < OUTAGE_DURATION_MS) {
          await assert.rejects(client.getDenoms("kestrel"), UnavailableError);
          await sleep(1000);
        }
      });
    }
    const maxGapMs = Math.max(...requestTimes.map((time, index) => (requestTimes.at(index + 1) ?? OUTAGE_DURATION_MS) - time));
    assert.ok(maxGapMs <= 1100, `${maxGapMs} ms without a request`);
  });
}

await test("hedges add at most a fifth to the requests, unless they are answered", () => {
  for (const [isHedgeAnswered, expectedCount] of [[false, 20], [true, 100]] as const) {
    const budget = new RetryBudget(2);
    let hedgeCount = 0;
    for (let index = 0; index < 100; index++) {
      hedgeCount += Number(budget.takeHedge());
      budget.recordAnswer(isHedgeAnswered);
    }
    assert.equal(hedgeCount, expectedCount);
  }
});

await test("a wallet asks two operators first, and every process serves some wallets", async () => {
  const gateways = ["http://a1.invalid http://a2.invalid http://a3.invalid", "http://b1.invalid http://b2.invalid"];
  const firstHosts = new Set<string>();
  for (let index = 0; index < 100; index++) {
    const hosts: string[] = [];
    const recordHost: typeof fetch = (url) => {
      hosts.push(new URL(url as string).host);
      return Promise.resolve(new Response(null, { status: 429 }));
    };
    await assert.rejects(new Client({ ...network, gateways }, { fetch: recordHost }).getDenoms("kestrel"), UnavailableError);
    assert.notEqual(hosts[0][0], hosts[1][0]);
    firstHosts.add(hosts[0]).add(hosts[1]);
  }
  assert.equal(firstHosts.size, 5);
});

await test("a wallet that only one of nine processes accepts backs off", async (context) => {
  context.mock.method(Math, "random", () => 0.5);
  const gateways = Array.from({ length: 9 }, (_, index) => new Endpoint(`http://${index}.invalid`, { isOperator: true, index: index % 3 }, { fetch }));
  const pool = new EndpointPool("kestrel", gateways, [], { operatorCount: 3, validatorCount: 0 });
  let refusalCount = 0;
  const send = (endpoint: Endpoint) => {
    if (endpoint === gateways[0]) return Promise.resolve("answer");
    refusalCount++;
    return Promise.reject(new OverloadError());
  };
  await runOnMockClock(context, {}, async () => {
    while (Date.now() < OUTAGE_DURATION_MS) {
      await assert.rejects(pool.findAgreement("agree", send), UnavailableError);
      await sleep(1000);
    }
  });
  assert.ok(refusalCount <= 26, `${refusalCount} refusals`);
});

await test("a slow response does not delay the retry of an endpoint that has failed", async (context) => {
  const validators = [0, 1].map((index) => new Endpoint(`http://${index}.invalid`, { isOperator: false, index }, { fetch }));
  const pool = new EndpointPool("kestrel", [], validators, { operatorCount: 0, validatorCount: 2 });
  const requestCounts = [0, 0];
  const send = async ({ party }: Endpoint, signal: AbortSignal) => {
    requestCounts[party.index]++;
    if (party.index === 0) await sleep(OUTAGE_DURATION_MS, signal);
    else if (Date.now() < 15_000) throw new TypeError("fetch failed");
    return party.index;
  };
  await runOnMockClock(context, {}, async () => {
    assert.equal(await pool.runQuery({ goal: "answered", initialCount: 1, send, selectResult: ([{ value }]) => value }), 1);
    assert.ok(Date.now() < 25_000, `${Date.now()} ms`);
  });
  assert.deepEqual(requestCounts, [1, 3]);
});

await test("a retry beside a slow response waits for the delay that the endpoint asked for", async (context) => {
  const validators = [0, 1].map((index) => new Endpoint(`http://${index}.invalid`, { isOperator: false, index }, { fetch }));
  const pool = new EndpointPool("kestrel", [], validators, { operatorCount: 0, validatorCount: 2 });
  let requestCount = 0;
  const send = async ({ party }: Endpoint, signal: AbortSignal) => {
    if (party.index === 0) await sleep(OUTAGE_DURATION_MS, signal);
    else if (++requestCount === 1) throw Object.assign(new OverloadError("HTTP status 429"), { retryDelayMs: 60_000 });
    return party.index;
  };
  await runOnMockClock(context, {}, async () => {
    assert.equal(await pool.runQuery({ goal: "answered", initialCount: 1, send, selectResult: ([{ value }]) => value }), 1);
    assert.ok(Date.now() >= 60_000 && Date.now() < 75_000, `${Date.now()} ms`);
  });
});
