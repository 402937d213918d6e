// The wallet path with operator keys, and the bulk calls, against real gateways.

import assert from "node:assert/strict";
import crypto from "node:crypto";
import { test } from "node:test";
import { hex } from "@scure/base";
import { WebSocket } from "ws";
import { getCommitTime, parseTrustedHeader } from "../src/header.ts";
import * as sdk from "../src/index.ts";
import { sleep } from "../src/timers.ts";
import { callStream, callUnary, type Fields, parseFields, parseList } from "../src/transport.ts";
import { ClaimTracker } from "../src/trust.ts";
import { runOnMockClock } from "./clock.ts";
import { createFakeSockets } from "./faults.ts";
import { startDevnet } from "./harness.ts";

const refuseRequest = () => Promise.reject(new TypeError("fetch failed"));

await test("the wallet path on a devnet", { timeout: 600_000 }, async (context) => {
  const { readFile, processes } = await startDevnet(context, "--validators 1 --relayers 1 --gateways 3 --block-intervals 300ms,500ms");
  const { signal } = context;
  const network = sdk.parseNetwork(readFile("devnet/network.toml").toString());
  const alice = sdk.parseKeyFile(readFile("devnet/keys/alice.key").toString());
  const payment = { receiver: sdk.getAddress("osprey", alice.publicKey), denom: "uusd", amount: 5n };
  const client = new sdk.Client(network, { WebSocket });
  const gatewayService = `${network.gateways[0]}/proofrelay.v1.GatewayService`;

  /** Returns a wallet that reaches only the first gateway that it dials, and only by its socket. editResponse may modify each response. */
  const createConfinedWallet = (editResponse: (response: Fields) => unknown = () => undefined, file = network) => {
    const requests: Fields[] = [];
    let reachableUrl: string | undefined;
    class ConfinedSocket extends WebSocket {
      constructor(url: string) {
        if (url !== (reachableUrl ??= url)) throw new Error("the gateway is unreachable");
        super(url);
      }

      override send(data: string): void {
        requests.push(JSON.parse(data) as Fields);
        super.send(data);
      }

      override emit(type: string, ...values: unknown[]): boolean {
        if (type !== "message") return super.emit(type, ...values);
        const response = JSON.parse(String(values[0])) as Fields;
        editResponse(response);
        return super.emit(type, Buffer.from(JSON.stringify(response)), false);
      }
    }
    return { requests, wallet: new sdk.Client(file, { WebSocket: ConfinedSocket, fetch: refuseRequest, useValidators: false }) };
  };
  const hasBareChallenge = (requests: Fields[]) => requests.some(({ getTips }) => parseFields(getTips).challenge);

  await context.test("one connection suffices to pay, and carries headers in slots", async () => {
    // A gateway relays the other operators' signatures only once it has reached them.
    while (parseList((await callUnary(`${gatewayService}/GetTips`, {}, { fetch })).confirmations, 3).length === 0) await sleep(100, signal);
    let slotCount = 0;
    const { wallet, requests } = createConfinedWallet(({ headers }) => (slotCount += parseList(headers, 8).length));
    const { state } = await wallet.pay(alice, { ...payment, ledgerId: "kestrel", id: "one connection" }, { until: "credited", signal });
    assert.match(state, /credited|acknowledged/);
    assert.ok(slotCount >= 2, `slotCount is ${slotCount}`);
    assert.equal(parseFields(requests.find(({ watch }) => watch)?.watch).knownState, "TRANSACTION_STATE_SAVED");
  });

  await context.test("without a receipt, a bare challenge confirms the result", async () => {
    const { wallet, requests } = createConfinedWallet(({ update }) => delete parseFields(update).receipt);
    assert.equal((await wallet.submitAndWait(await client.signTransfer(alice, payment), { signal })).state, "acknowledged");
    assert.ok(hasBareChallenge(requests));
  });

  await context.test("neither a replayed receipt nor an unpinned key confirms a result", async () => {
    const signed = await client.signTransfer(alice, payment);
    const receipts: Partial<Record<"tips" | "update", unknown>> = {};
    const interceptReceipts = (isReplaying: boolean) => (response: Fields) => {
      for (const field of ["tips", "update"] as const) {
        const holder = parseFields(response[field]);
        if (holder.receipt && isReplaying) holder.receipt = receipts[field];
        else if (holder.receipt) receipts[field] = holder.receipt;
      }
    };
    await createConfinedWallet(interceptReceipts(false)).wallet.submitAndWait(signed, { signal });
    assert.ok(receipts.tips);
    const gatewayKeys = network.gatewayKeys?.map(({ url }) => ({ url, publicKey: hex.encode(sdk.createSigner(sdk.generateSeed()).publicKey) }));
    for (const { wallet, requests } of [createConfinedWallet(interceptReceipts(true)), createConfinedWallet(undefined, { ...network, gatewayKeys })]) {
      const controller = new AbortController();
      const onFailure = (error: Error) => {
        if (error instanceof sdk.UnavailableError) controller.abort(error);
      };
      await assert.rejects(wallet.submitAndWait(signed, { signal: controller.signal, onFailure }), /agree on the current validator set|too few gateways/);
      assert.ok(hasBareChallenge(requests));
    }
  });

  await context.test("the signatures of a header are verified once", async (subtest) => {
    const tips = await callUnary(`${gatewayService}/GetTips`, {}, { fetch });
    const wallet = new sdk.Client(network, { fetch: () => Promise.resolve(Response.json(tips)), useValidators: false });
    const verifySignature = subtest.mock.method(crypto, "verify");
    await runOnMockClock(subtest, {}, async () => {
      for (let index = 0; index < 10; index++) await Promise.all([wallet.getDenoms("kestrel"), sleep(1000)]);
    });
    // Each ledger has one validator.
    assert.equal(verifySignature.mock.callCount(), 2);
  });

  await context.test("only valid evidence postpones the probe of another operator", async (subtest) => {
    const [{ pid }] = processes.filter(({ name }) => name.startsWith("relayer"));
    process.kill(pid, "SIGSTOP");
    subtest.after(() => process.kill(pid, "SIGCONT"));
    const { id } = await client.submitAndWait(await client.signTransfer(alice, payment), { until: "saved", signal });
    const reference = { ledgerId: "kestrel", id };
    let proof: unknown;
    let explanation: Fields = {};
    let evidenceCount = 0;
    for await (explanation of callStream(`${gatewayService}/WatchTransaction`, { ...reference, explainAfterMs: 0 }, { fetch, signal })) {
      proof ??= explanation.proof;
      // The second one is of a block that follows the inclusion.
      if (parseFields(explanation.evidence).receiptProof && ++evidenceCount === 2) break;
    }
    const tips = await callUnary(`${gatewayService}/GetTips`, {}, { fetch });
    const genuine = parseFields(explanation.evidence);
    subtest.mock.method(Math, "random", () => 0.99);
    const measureProbeDelay = (evidence: Fields) => {
      const startTime = Math.ceil(getCommitTime(parseTrustedHeader(genuine.header)));
      const controller = new AbortController();
      let watchCount = 0;
      const sockets = createFakeSockets(({ watch, getTips }) => {
        if (watch && ++watchCount === 2) controller.abort(Date.now() - startTime);
        return Promise.resolve(watch ? { hasMore: true, update: { ...explanation, proof, evidence } } : getTips ? { tips } : undefined);
      });
      const wallet = new sdk.Client(network, { WebSocket: sockets.WebSocket, fetch: refuseRequest, useValidators: false });
      return runOnMockClock(subtest, { startTime, tickMs: 10 }, async () => {
        // This confirms the validator sets of both ledgers, as signing does.
        await wallet.getDenoms("kestrel");
        return wallet.wait(reference, { signal: controller.signal }).then(() => NaN, Number);
      });
    };
    const delays = {
      genuine: await measureProbeDelay(genuine),
      withoutProof: await measureProbeDelay({ ...genuine, receiptProof: undefined }),
      forged: await measureProbeDelay({ ...genuine, receiptProof: parseFields(parseList(tips.tips, 2)[1]).parametersProof }),
    };
    // Evidence lasts until 750 ms after the next slot, plus the jitter. A forgery ends the watch at once.
    assert.ok(delays.genuine > 1490 && delays.withoutProof < 1000 && delays.forged < 100, JSON.stringify(delays));

    // eslint-disable-next-line @typescript-eslint/unbound-method -- It is called with its receiver.
    const { findConfirmed } = ClaimTracker.prototype;
    // Results still get their confirmation, but for evidence the claims are 11 minutes old.
    subtest.mock.method(ClaimTracker.prototype, "findConfirmed", function (this: ClaimTracker, nowMs: number, maxAgeMs?: number) {
      return findConfirmed.call(this, maxAgeMs ? nowMs + 660_000 : nowMs, maxAgeMs);
    });
    const unconfirmedDelay = await measureProbeDelay({ ...genuine, confirmations: undefined });
    assert.ok(unconfirmedDelay < 1000, `the evidence of an unconfirmed set delayed the probe by ${unconfirmedDelay} ms`);
  });

  await context.test("the bulk calls keep the order of their arguments", async () => {
    const osprey = { ...payment, denom: "uosp" };
    const transactions = [
      await client.signSend(alice, osprey),
      await client.signTransfer(alice, { ...payment, fee: 1n }),
      ...(await Promise.all(Array.from({ length: 100 }, () => client.signTransfer(alice, payment)))),
      await client.signTransfer(alice, { ...payment, id: "bulk" }),
    ];
    const rejections = await client.submitTransactions(transactions, { signal });
    assert.deepEqual(rejections.map((rejection) => rejection?.code), transactions.map((_, index) => (index === 1 ? "fee_too_low" : undefined)));
    // An accepted transaction can still be lost, so these calls submit it again if necessary.
    const expected = await Promise.all(transactions.map((signed, index) => (index === 1 ? client.getStatus(signed) : client.submitAndWait(signed, { signal }))));
    assert.equal(expected[1].state, "unknown");
    // A query may ask any gateway, and each gets a block a moment after the others.
    for (const url of network.gateways) {
      const reader = new sdk.Client({ ...network, gateways: [url] }, { WebSocket, useValidators: false });
      await Promise.all(transactions.toSpliced(1, 1).map((signed) => reader.wait(signed, { signal })));
    }
    for (const reader of [client, new sdk.Client(network, { fetch })]) assert.deepEqual(await reader.getStatuses(transactions, { signal }), expected);
  });

  await context.test("one gateway cannot reject a bulk submission", async () => {
    let lyingUrl: unknown;
    const rejectAtFirstGateway: typeof fetch = (url, options) =>
      url === (lyingUrl ??= url) ? Promise.resolve(Response.json({ results: [{ rejection: { code: "insufficient_funds" } }] })) : fetch(url, options);
    const wallet = new sdk.Client(network, { fetch: rejectAtFirstGateway, useValidators: false });
    const signed = await client.signTransfer(alice, payment);
    assert.deepEqual(await wallet.submitTransactions([signed], { signal }), [undefined]);
    assert.equal((await client.wait(signed, { signal })).state, "acknowledged");
  });
});
