import assert from "node:assert/strict";
import { test } from "node:test";
import * as sdk from "../src/index.ts";
import { startDevnet } from "./harness.ts";

await test("validators replace the only gateway", { timeout: 180_000 }, async (context) => {
  const { readFile, processes } = await startDevnet(context, "--validators 4 --relayers 1 --gateways 1 --block-intervals 300ms,500ms");
  const { signal } = context;
  const network = sdk.parseNetwork(readFile("devnet/network.toml").toString());
  const alice = sdk.parseKeyFile(readFile("devnet/keys/alice.key").toString());
  const payment = { receiver: sdk.getAddress("osprey", alice.publicKey), denom: "uusd", amount: 5n, memo: "order 7" };
  const createWallet = (editBody = (body: string) => body) =>
    new sdk.Client(network, {
      fetch: (url, options) =>
        (url as string).startsWith(`${network.gateways[0]}/`)
          ? Promise.reject(new TypeError("fetch failed"))
          : fetch(url, { ...options, body: editBody(Buffer.from(options?.body as Uint8Array).toString()) }),
    });
  const wallet = createWallet();
  const transfers = await Promise.all([1n, 2n, 3n].map((amount) => wallet.signTransfer(alice, { ...payment, amount })));
  const send = await wallet.signSend(alice, { ...payment, denom: "uosp" });

  await context.test("a wait ends with the status that the gateway proves", async () => {
    const transactions = [...transfers, send];
    const statuses = await Promise.all(transactions.map((signed) => wallet.submitAndWait(signed, { signal })));
    assert.deepEqual(statuses.map(({ state }) => state), ["acknowledged", "acknowledged", "acknowledged", "executed"]);
    const client = new sdk.Client(network, { useValidators: false });
    assert.deepEqual(statuses, await Promise.all(transactions.map((signed) => client.wait(signed, { signal }))));
  });

  await context.test("a lost submission is repeated", async () => {
    const signed = await wallet.signTransfer(alice, { ...payment, validityMs: 60_000 });
    let submissionCount = 0;
    const dropFirstSubmission: typeof fetch = (url, options) => {
      if ((url as string).startsWith(`${network.gateways[0]}/`)) return Promise.reject(new TypeError("fetch failed"));
      const isDropped = (url as string).endsWith("/SubmitTransactions") && submissionCount++ === 0;
      return isDropped ? Promise.resolve(Response.json({ results: [{}] })) : fetch(url, options);
    };
    const { included } = await new sdk.Client(network, { fetch: dropFirstSubmission }).submitAndWait(signed, { until: "saved", signal });
    assert.ok(included);
  });

  await context.test("validators also replace two lost operators", { timeout: 90_000 }, async (subtest) => {
    const gateways = ["http://first.invalid", "http://second.invalid"];
    const isolated = new sdk.Client(
      { ...network, gateways },
      { fetch: (url, options) => ((url as string).includes(".invalid/") ? Promise.reject(new TypeError("fetch failed")) : fetch(url, options)) },
    );
    const signed = await wallet.signTransfer(alice, payment);
    assert.equal((await isolated.submitAndWait(signed, { signal: subtest.signal })).state, "acknowledged");
  });

  await context.test("waits behind a rejected sequence end without gateways", { timeout: 60_000 }, async (subtest) => {
    const bob = sdk.parseKeyFile(readFile("devnet/keys/bob.key").toString());
    const request = { receiver: sdk.getAddress("kestrel", bob.publicKey), denom: "ukes" };
    const sequences = Array.from({ length: 20 }, (_, index) => BigInt(index));
    const transactions = await Promise.all(sequences.map((sequence) => wallet.signSend(bob, { ...request, sequence, amount: sequence === 10n ? 10n ** 40n : 1n })));
    const isolated = new sdk.Client(
      { ...network, gateways: ["http://first.invalid", "http://second.invalid", "http://third.invalid"] },
      { fetch: (url, options) => ((url as string).includes(".invalid/") ? Promise.reject(new TypeError("fetch failed")) : fetch(url, options)) },
    );
    const getResult = (signed: { encoded: Uint8Array }) =>
      isolated.submitAndWait(signed, { signal: subtest.signal }).then(({ state }) => state, (error: unknown) => (error as sdk.RejectionError).code);
    const expected = [...Array<string>(10).fill("executed"), "insufficient_funds", ...Array<string>(9).fill("wrong_sequence")];
    assert.deepEqual(await Promise.all(transactions.map(getResult)), expected);
  });

  await context.test("a wait until saved needs no endpoint of the destination", { timeout: 40_000 }, async (subtest) => {
    const lostUrls = [...network.gateways, ...network.ledgers[1].endpoints];
    const isolated = new sdk.Client(network, {
      fetch: (url, options) => (lostUrls.some((lostUrl) => (url as string).startsWith(`${lostUrl}/`)) ? Promise.reject(new TypeError("fetch failed")) : fetch(url, options)),
    });
    // The source cannot settle the transfer while the relayer is stopped.
    const relayerPid = processes.find(({ name }) => name.startsWith("relayer"))?.pid ?? assert.fail("the devnet has no relayer");
    const signed = await wallet.signTransfer(alice, { ...payment, amount: 11n });
    process.kill(relayerPid, "SIGSTOP");
    subtest.after(() => process.kill(relayerPid, "SIGCONT"));
    assert.equal((await isolated.submitAndWait(signed, { until: "saved", signal: subtest.signal })).state, "saved");
  });

  await context.test("a wait until credited needs no endpoint of the source after the inclusion", { timeout: 60_000 }, async (subtest) => {
    let lostUrls = network.gateways;
    const isolated = new sdk.Client(network, {
      fetch: (url, options) => {
        // The first query for the settlement follows the proof of inclusion.
        if ((url as string).endsWith("/GetBatchEvents")) lostUrls = [...network.gateways, ...network.ledgers[0].endpoints];
        return lostUrls.some((lostUrl) => (url as string).startsWith(`${lostUrl}/`)) ? Promise.reject(new TypeError("fetch failed")) : fetch(url, options);
      },
    });
    const signed = await wallet.signTransfer(alice, { ...payment, amount: 12n });
    await wallet.submitAndWait(signed, { until: "credited", signal: subtest.signal });
    assert.equal((await isolated.wait(signed, { until: "credited", signal: subtest.signal })).state, "credited");
  });

  await context.test("one reachable endpoint suffices to sign, but not for a result or in an overload", async () => {
    const createIsolatedWallet = (respond: () => Promise<Response>, file = network) =>
      new sdk.Client(
        { ...file, gateways: [...network.gateways, "http://second.invalid"] },
        { useValidators: false, fetch: (url, options) => ((url as string).startsWith(`${network.gateways[0]}/`) ? fetch(url, options) : respond()) },
      );
    const isolated = createIsolatedWallet(() => Promise.reject(new TypeError("fetch failed")));
    await isolated.signTransfer(alice, payment);
    await assert.rejects(isolated.getDenoms("kestrel"), sdk.UnavailableError);
    // The client now backs off.
    const signed = await isolated.signTransfer(alice, payment);
    assert.equal((await wallet.submitAndWait(signed, { signal })).state, "acknowledged");
    const refused = createIsolatedWallet(() => Promise.resolve(new Response(null, { status: 429 })));
    await assert.rejects(refused.signTransfer(alice, payment), sdk.UnavailableError);

    const lowFeeNetwork = structuredClone(network);
    for (const ledger of lowFeeNetwork.ledgers) ledger.minimumFees = new Map([[payment.denom, 1n]]);
    const lowFeeWallet = createIsolatedWallet(() => Promise.reject(new TypeError("fetch failed")), lowFeeNetwork);
    await assert.rejects(lowFeeWallet.signTransfer(alice, payment), sdk.UnavailableError, "an unconfirmed tip raised the default fee");
    await lowFeeWallet.signTransfer(alice, { ...payment, fee: 30n });
  });

  await context.test("only signed bytes prove non-inclusion", async () => {
    const unsent = await wallet.signTransfer(alice, { ...payment, validityMs: 600 });
    assert.equal((await wallet.wait(unsent, { signal })).state, "not_included");
    assert.equal((await wallet.getStatus({ ledgerId: "kestrel", id: unsent.id })).state, "unknown");
  });

  await context.test("the block of another transaction proves nothing", async () => {
    const id = "1".repeat(64);
    await assert.rejects(createWallet((body) => body.replace(id, transfers[0].id)).getStatus({ ledgerId: "kestrel", id }), /lacks transaction/);
  });
});
