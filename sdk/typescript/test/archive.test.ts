import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as delay } from "node:timers/promises";
import * as sdk from "../src/index.ts";
import { Ledger } from "../src/ledger.ts";
import { KnownSets } from "../src/set-chain.ts";
import { callUnary } from "../src/transport.ts";
import { simulatePrunedArchives } from "./faults.ts";
import { startDevnet } from "./harness.ts";

const createPruningResponse = () => Response.json({ code: "out_of_range" }, { status: 400 });

await test("history before protocol version 4 that few endpoints retain", { timeout: 300_000 }, async (context) => {
  simulatePrunedArchives(context);
  const { readFile, processes } = await startDevnet(context, "--validators 4 --relayers 1 --gateways 1 --block-intervals 300ms,500ms");
  const network = sdk.parseNetwork(readFile("devnet/network.toml").toString());
  const alice = sdk.parseKeyFile(readFile("devnet/keys/alice.key").toString());
  const client = new sdk.Client(network);
  const signed = await client.signTransfer(alice, { receiver: sdk.getAddress("osprey", alice.publicKey), denom: "uusd", amount: 5n });
  const settledHeight = (await client.submitAndWait(signed, { signal: context.signal })).outcome?.height ?? 0n;
  const waitForBlockAfter = (height: bigint) =>
    Promise.all(
      network.ledgers[0].endpoints.map((url) => callUnary(`${url}/proofrelay.v1.LedgerService/WaitForBlock`, { afterHeight: String(height), waitMs: 3000 }, { fetch })),
    );

  await context.test("the only archive serves blocks of a retired set", async (subtest) => {
    // This is the result for every block whose signers have retired.
    subtest.mock.method(Ledger.prototype, "includesHonestValidator", function (this: Ledger) {
      return Promise.resolve(this.id !== "kestrel");
    });
    await waitForBlockAfter(settledHeight);
    let waitingRequestCount = 0;
    let linksDuringSilence = false;
    const getStatus = (pageOverrides = {}, silentUrl?: string) => {
      const pruneValidators: typeof fetch = async (url, options) => {
        const method = (url as string).split("/").at(-1);
        const request = JSON.parse(Buffer.from(options?.body as Uint8Array).toString()) as { height?: string };
        linksDuringSilence ||= method === "GetStatus" && waitingRequestCount > 0;
        if (method === "GetHeader" && silentUrl && (url as string).startsWith(`${silentUrl}/`)) {
          waitingRequestCount++;
          await delay(60_000, undefined, { signal: options?.signal ?? undefined }).finally(() => waitingRequestCount--);
        }
        if (!(url as string).startsWith(`${network.gateways[0]}/`)) {
          if (method === "GetStatus") return Response.json({ earliestHeight: String(settledHeight) });
          if (method === "GetTransaction" || (request.height && BigInt(request.height) < settledHeight)) return createPruningResponse();
        }
        return fetch(url, { ...options, body: JSON.stringify({ ...request, ...(method === "GetBlockEvents" && pageOverrides) }) });
      };
      return new sdk.Client(network, { fetch: pruneValidators }).getStatus(signed);
    };
    assert.equal((await getStatus()).state, "acknowledged");
    await assert.rejects(getStatus({ firstHeight: "1" }), sdk.UnavailableError, "the headers do not lead to the confirmed one");
    assert.equal((await getStatus({}, network.ledgers[0].endpoints[0])).state, "acknowledged");
    assert.ok(linksDuringSilence, "parent hashes were followed only after the timeout of the silent validator");
  });

  await context.test("the follower confirms a page of a retired set's blocks with one link", async (subtest) => {
    subtest.mock.method(Ledger.prototype, "includesHonestValidator", function (this: Ledger) {
      return Promise.resolve(this.id !== "kestrel");
    });
    await waitForBlockAfter(settledHeight);
    const queriedHeights = new Set<bigint>();
    const pruneValidators: typeof fetch = async (url, options) => {
      const method = (url as string).split("/").at(-1);
      const request = JSON.parse(Buffer.from(options?.body as Uint8Array).toString()) as { height?: string };
      const height = BigInt(request.height ?? 0);
      const isPruned = method === "GetHeader" && height > 0n && height < settledHeight;
      if (isPruned) queriedHeights.add(height);
      if ((url as string).startsWith(`${network.gateways[0]}/`)) return fetch(url, options);
      if (method === "GetStatus") return Response.json({ earliestHeight: String(settledHeight) });
      return isPruned || method === "GetBlockEvents" ? createPruningResponse() : fetch(url, options);
    };
    const follower = new sdk.Client(network, { fetch: pruneValidators });
    for await (const page of follower.followDeposits(sdk.getAddress("kestrel", alice.publicKey), { firstHeight: 1n, signal: subtest.signal })) {
      if (page.nextHeight >= settledHeight) break;
    }
    assert.deepEqual([...queriedHeights], [1n]);
  });

  await context.test("the follower and a wait end if the only archive has blocks before the pinned set", { timeout: 60_000 }, async (subtest) => {
    const { signal } = subtest;
    // eslint-disable-next-line @typescript-eslint/unbound-method -- It is called with its receiver.
    const { authenticateHeader } = Ledger.prototype;
    subtest.mock.method(Ledger.prototype, "authenticateHeader", async function (this: Ledger, ...args: Parameters<Ledger["authenticateHeader"]>) {
      if (this.id === "kestrel" && args[1].height <= settledHeight) new KnownSets(this.config).getSet("earlier");
      await authenticateHeader.apply(this, args);
    });
    await waitForBlockAfter(settledHeight);
    const createWallet = (failedUrl = "none") => {
      const pruneValidators: typeof fetch = async (url, options) => {
        const isValidator = !(url as string).startsWith(`${network.gateways[0]}/`);
        if ((url as string).startsWith(`${failedUrl}/`)) return new Response(null, { status: 500 });
        if (isValidator && (url as string).endsWith("/GetBlockEvents")) return createPruningResponse();
        if (isValidator && (url as string).endsWith("/GetTransaction")) return Response.json({ firstHeight: "999999", lastHeight: "1000000" });
        return fetch(url, options);
      };
      return new sdk.Client(network, { fetch: pruneValidators });
    };
    const onFailure = () => {
      throw new Error("the follower retries");
    };
    const readPage = (wallet: sdk.Client) => wallet.followDeposits(sdk.getAddress("kestrel", alice.publicKey), { firstHeight: 1n, onFailure, signal }).next();
    await assert.rejects(readPage(createWallet()), { name: "UnavailableError", message: /earlier network file/ });
    await assert.rejects(readPage(createWallet(network.ledgers[0].endpoints[0])), /the follower retries/);
    await assert.rejects(createWallet().wait(signed, { signal }), { name: "HistoryPrunedError", message: /earlier network file/ });
  });

  /** Returns a client with the devnet's gateway as archive.invalid, and two others that answer unknown after searching range. */
  const createClient = (range: { firstHeight: string; lastHeight: string }, hasArchive: boolean) => {
    const respond: typeof fetch = async (url, options) => {
      const isArchive = (url as string).includes("archive.invalid/");
      if (!(url as string).endsWith("/GetTransferProof")) return fetch((url as string).replace(/^.*\.invalid/, network.gateways[0]), options);
      if (!isArchive) return Response.json({ coverage: [{ ranges: [range] }] });
      await delay(200); // The others answer first.
      return fetch((url as string).replace(/^.*\.invalid/, network.gateways[0]), options);
    };
    const gateways = ["first", "second", ...(hasArchive ? ["archive"] : [])].map((name) => `http://${name}.invalid`);
    return new sdk.Client({ ...network, gateways }, { fetch: respond, useValidators: !hasArchive });
  };
  for (const hasArchive of [true, false]) {
    const source = hasArchive ? "a third gateway" : "the validators";
    await context.test(`getStatus asks ${source} after two gateways that lack old blocks`, async () => {
      const wallet = createClient({ firstHeight: String(settledHeight), lastHeight: "1000000" }, hasArchive);
      for (const reference of [{ ledgerId: "kestrel", id: signed.id }, signed]) assert.equal((await wallet.getStatus(reference)).state, "acknowledged");
    });
    await context.test(`getStatus asks ${source} after two gateways that are behind`, async () => {
      const wallet = createClient({ firstHeight: "1", lastHeight: "1" }, hasArchive);
      await wallet.getDenoms("kestrel");
      assert.equal((await wallet.getStatus(signed)).state, "acknowledged");
    });
  }

  await context.test("a wait outlasts an outage of the only archive", { timeout: 120_000 }, async ({ signal }) => {
    let queryCount = 0;
    const respond: typeof fetch = (url, options) => {
      const isQuery = (url as string).endsWith("/GetTransferProof");
      if (!isQuery && !(url as string).endsWith("/WatchTransaction")) return fetch((url as string).replace(/^.*\.invalid/, network.gateways[0]), options);
      if ((url as string).includes(".invalid/")) return Promise.resolve(createPruningResponse());
      if (isQuery) queryCount++;
      return queryCount > 1 ? fetch(url, options) : Promise.resolve(new Response(null, { status: 500 }));
    };
    const gateways = [...network.gateways, "http://first.invalid", "http://second.invalid"];
    const wallet = new sdk.Client({ ...network, gateways }, { fetch: respond, useValidators: false });
    assert.equal((await wallet.wait(signed, { signal })).state, "acknowledged");
  });

  await context.test("a wait outlasts a failure to confirm the only archive's proof", { timeout: 120_000 }, async (subtest) => {
    let hasQueried = false;
    let hasFailed = false;
    // eslint-disable-next-line @typescript-eslint/unbound-method -- It is called with its receiver.
    const { authenticateHeader } = Ledger.prototype;
    subtest.mock.method(Ledger.prototype, "authenticateHeader", async function (this: Ledger, ...args: Parameters<Ledger["authenticateHeader"]>) {
      if (!hasFailed) {
        hasFailed = hasQueried;
        throw new sdk.UnavailableError([], "no quorum confirms the header");
      }
      await authenticateHeader.apply(this, args);
    });
    const respond: typeof fetch = async (url, options) => {
      const method = (url as string).split("/").at(-1);
      if (method === "GetTransaction") return Response.json({ firstHeight: "999999", lastHeight: "1000000" });
      if (method === "WatchTransaction" && !hasFailed) return createPruningResponse();
      hasQueried ||= method === "GetTransferProof";
      return fetch(url, options);
    };
    assert.equal((await new sdk.Client(network, { fetch: respond }).wait(signed, { signal: subtest.signal })).state, "acknowledged");
  });

  await context.test("a resubmission of a pruned transaction is rejected only if its sequence is unused", { timeout: 60_000 }, async ({ signal }) => {
    const payment = { receiver: sdk.getAddress("kestrel", alice.publicKey), denom: "uusd", amount: 1n, validityMs: 3_600_000 };
    const [executed, premature] = await Promise.all([0n, 2n].map((sequence) => client.signSend(alice, { ...payment, sequence })));
    const { included } = await client.submitAndWait(executed, { signal });
    await waitForBlockAfter(included?.height ?? 0n);
    const rejection = { code: "wrong_sequence", field: "sequence" };
    const update = Buffer.from(JSON.stringify({ state: "TRANSACTION_STATE_REJECTED", rejection }));
    const envelope = Buffer.concat([Buffer.of(0, 0, 0, 0, update.length), update]);
    const respond = (url: string) => {
      if (url.endsWith("/GetTransaction")) return Response.json({ firstHeight: "999999", lastHeight: "1000000" });
      if (url.endsWith("/SubmitTransactions")) return Response.json({ results: [{ rejection }] });
      if (url.endsWith("/WatchTransaction")) return new Response(envelope, { headers: { "content-type": "application/connect+json" } });
      return url.endsWith("/GetTransferProof") ? createPruningResponse() : undefined;
    };
    const wallet = new sdk.Client(network, { fetch: async (url, options) => respond(url as string) ?? fetch(url, options) });
    await assert.rejects(wallet.submitAndWait(executed, { signal }), { name: "HistoryPrunedError" });
    await assert.rejects(wallet.submitAndWait(premature, { signal }), { code: "wrong_sequence" });
  });

  await context.test("a wait ends if the acknowledgement is pruned", { timeout: 60_000 }, async ({ signal }) => {
    const respond = (url: string) => {
      const isSource = network.ledgers[0].endpoints.some((endpoint) => url.startsWith(`${endpoint}/`));
      if (url.endsWith("/GetStatus")) return Response.json({ earliestHeight: "1000000" });
      if (isSource && url.endsWith("/GetBatchEvents")) return Response.json({ firstHeight: "1000000" });
      return /GetTransferProof|WatchTransaction/.test(url) ? createPruningResponse() : undefined;
    };
    const wallet = new sdk.Client(network, { fetch: async (url, options) => respond(url as string) ?? fetch(url, options) });
    await assert.rejects(wallet.wait(signed, { signal }), { name: "HistoryPrunedError" });
  });

  for (const useValidators of [true, false]) {
    await context.test(`a wait outlasts the pruning of a transfer in flight, with useValidators ${useValidators}`, { timeout: 90_000 }, async (subtest) => {
      const relayerPid = processes.find(({ name }) => name.startsWith("relayer"))?.pid ?? assert.fail("the devnet has no relayer");
      process.kill(relayerPid, "SIGSTOP");
      subtest.after(() => process.kill(relayerPid, "SIGCONT"));
      const transfer = await client.signTransfer(alice, { receiver: sdk.getAddress("osprey", alice.publicKey), denom: "uusd", amount: 6n });
      const { included } = await client.submitAndWait(transfer, { until: "saved", signal: subtest.signal });
      const firstHeight = String((included?.height ?? 0n) + 2n);
      let isPruned = false;
      let queryCount = 0;
      const respond = (url: string) => {
        // Each query that is repeated has not ended the wait.
        if (isPruned && url.endsWith("/GetTransferProof") && ++queryCount > 2) {
          process.kill(relayerPid, "SIGCONT");
          isPruned = false;
        }
        if (url.endsWith("/GetStatus")) return Response.json({ earliestHeight: firstHeight });
        if (url.endsWith("/GetTransaction")) return Response.json({ firstHeight, lastHeight: "1000000" });
        return isPruned && /GetTransferProof|WatchTransaction/.test(url) ? createPruningResponse() : undefined;
      };
      const firstWatch = new AbortController();
      const prune: typeof fetch = async (url, options) => {
        const isFirstWatch = (url as string).endsWith("/WatchTransaction") && !firstWatch.signal.aborted;
        return respond(url as string) ?? fetch(url, isFirstWatch ? { ...options, signal: firstWatch.signal } : options);
      };
      const onProgress = ({ state }: sdk.Status) => {
        if (state !== "saved") return;
        isPruned = true;
        firstWatch.abort();
      };
      const status = await new sdk.Client(network, { fetch: prune, useValidators }).wait(transfer, { onProgress, signal: subtest.signal });
      assert.equal(status.state, "acknowledged");
    });
  }
});
