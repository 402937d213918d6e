import assert from "node:assert/strict";
import { once } from "node:events";
import { test } from "node:test";
import * as sdk from "../src/index.ts";
import { simulatePrunedArchives, streamUpdate } from "./faults.ts";
import { startDevnet } from "./harness.ts";

const DAY_MS = 24 * 3_600_000;

await test("waits and timeouts despite missing answers", { timeout: 300_000 }, async (context) => {
  const { readFile, processes } = await startDevnet(context, "--validators 1 --relayers 1 --gateways 1 --block-intervals 300ms,500ms");
  const { signal } = context;
  const network = sdk.parseNetwork(readFile("devnet/network.toml").toString());
  const alice = sdk.parseKeyFile(readFile("devnet/keys/alice.key").toString());
  const payment = { receiver: sdk.getAddress("osprey", alice.publicKey), denom: "uusd", amount: 5n };
  const client = new sdk.Client(network);
  const createWallet = (respond: (url: string, signal: AbortSignal) => Response | Promise<Response> | undefined, file = network) =>
    new sdk.Client(file, { fetch: async (url, options) => respond(url as string, options?.signal as AbortSignal) ?? fetch(url, options) });

  await context.test("the longest timeout is accepted", async (subtest) => {
    // A resubmission after the next header would hide a rejection.
    const [{ pid }] = processes.filter(({ name }) => name.startsWith("relayer"));
    process.kill(pid, "SIGSTOP");
    subtest.after(() => process.kill(pid, "SIGCONT"));
    const signed = await client.signTransfer(alice, { ...payment, timeoutMs: 30 * DAY_MS });
    assert.equal((await client.submitAndWait(signed, { signal, until: "saved" })).state, "saved");
  });

  await context.test("a timeout omits the skipped slots of an unreachable destination", async () => {
    const lateNetwork = structuredClone(network);
    lateNetwork.ledgers[1].genesisTimeMs -= 20 * DAY_MS;
    const wallet = createWallet((url) => (url.startsWith(`${network.ledgers[0].endpoints[0]}/`) ? undefined : Promise.reject(new TypeError("fetch failed"))), lateNetwork);
    const { payment: saved } = await client.submitAndWait(await wallet.signTransfer(alice, payment), { signal });
    // The default timeout is 1,200 blocks, and the test's own timeout is 600.
    assert.ok(saved?.timeoutHeight && saved.timeoutHeight > 1200n && saved.timeoutHeight < 2400n, `timeoutHeight is ${saved?.timeoutHeight}`);
  });

  await context.test("a timeout in an outage ignores a clock that is behind", async (subtest) => {
    const getTime = Date.now;
    const wallet = createWallet((url) => (url.startsWith(`${network.ledgers[0].endpoints[0]}/`) ? undefined : Promise.reject(new TypeError("fetch failed"))));
    const clock = subtest.mock.method(Date, "now", () => getTime() - DAY_MS);
    const signed = await wallet.signTransfer(alice, payment);
    clock.mock.restore();
    const { payment: saved } = await client.submitAndWait(signed, { signal });
    // An estimate of height 0 gives 1,201, and the earlier transfers have verified a higher one.
    assert.ok(saved?.timeoutHeight && saved.timeoutHeight > 1201n && saved.timeoutHeight < 2400n, `timeoutHeight is ${saved?.timeoutHeight}`);
  });

  await context.test("a quote does not wait for the requests to a silent destination", async () => {
    const silentRequests: AbortSignal[] = [];
    const fetchWithSilentDestination: typeof fetch = async (url, options) => {
      if ((url as string).startsWith(`${network.ledgers[1].endpoints[0]}/`)) {
        const requestSignal = options?.signal as AbortSignal;
        silentRequests.push(requestSignal);
        await once(requestSignal, "abort");
      }
      // The gateway has no current tip of the destination.
      const response = await fetch(url, options);
      if (!(url as string).endsWith("/GetTips")) return response;
      const { tips } = (await response.json()) as { tips?: { ledgerId: string }[] };
      return Response.json({ tips: tips?.filter(({ ledgerId }) => ledgerId !== "osprey") });
    };
    const quote = await new sdk.Client(network, { fetch: fetchWithSilentDestination }).quotePayment({ ...payment, ledgerId: "kestrel" }, { signal });
    assert.equal(quote.stalledLedgerId, "osprey");
    assert.deepEqual(silentRequests.map(({ aborted }) => aborted), [false]);
  });

  await context.test("one endpoint with a recent block shows a quote that the destination is not stalled", async () => {
    const wallet = createWallet((url, requestSignal) => (url.startsWith(`${network.ledgers[1].endpoints[0]}/`) ? once(requestSignal, "abort").then(() => Response.error()) : undefined));
    assert.equal((await wallet.quotePayment({ ...payment, ledgerId: "kestrel" }, { signal })).stalledLedgerId, undefined);
  });

  await context.test("validators reveal a state that the only gateway withholds", { timeout: 120_000 }, async (subtest) => {
    const wallet = createWallet((url, requestSignal) => {
      if (url.endsWith("/GetTransferProof")) return Response.json({});
      return url.endsWith("/WatchTransaction") ? streamUpdate({}).WatchTransaction?.(requestSignal) : undefined;
    });
    const signed = await client.signTransfer(alice, payment);
    await client.submitAndWait(signed, { signal });
    assert.equal((await wallet.wait(signed, { signal: subtest.signal })).state, "acknowledged");
  });

  const createPrunedWallet = () =>
    createWallet((url) => {
      if (url.includes("/archive/")) return new Response(null, { status: 404 });
      if (url.endsWith("/GetTransaction")) return Response.json({ firstHeight: "1000000", lastHeight: "2000000" });
      return /GetTransferProof|WatchTransaction/.test(url) ? Response.json({ code: "out_of_range" }, { status: 400 }) : undefined;
    });

  await context.test("a wait ends if the window of an expired transaction is pruned", { timeout: 120_000 }, async (subtest) => {
    simulatePrunedArchives(subtest);
    await assert.rejects(createPrunedWallet().wait(await client.signTransfer(alice, payment), { signal: subtest.signal }), { name: "HistoryPrunedError" });
  });

  await context.test("a missing window of protocol version 4 is an outage", async () => {
    await assert.rejects(createPrunedWallet().getStatus(await client.signTransfer(alice, payment)), sdk.ArchiveUnavailableError);
  });
});
