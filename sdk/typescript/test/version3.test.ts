// Account sequences and declined transfers, on a devnet of their own.

import assert from "node:assert/strict";
import { once } from "node:events";
import { test } from "node:test";
import { setTimeout } from "node:timers/promises";
import { Client, getAddress, parseKeyFile, parseNetwork, type RejectionError, signTransaction, type Status, verifyProofFile } from "../src/index.ts";
import { streamUpdate } from "./faults.ts";
import { startDevnet } from "./harness.ts";

await test("protocol version 3 on a devnet", { timeout: 600_000 }, async (context) => {
  const { runCommand, readFile } = await startDevnet(context, "--validators 1 --relayers 1 --gateways 1 --block-intervals 300ms,500ms");
  const { signal } = context;
  const network = parseNetwork(readFile("devnet/network.toml").toString());
  const alice = parseKeyFile(readFile("devnet/keys/alice.key").toString());
  const payment = { receiver: getAddress("osprey", alice.publicKey), denom: "uusd", amount: 1000n };
  const client = new Client(network);
  const governOsprey = async (name: string, flags = "") => {
    await runCommand(`governance propose ${name} --ledger osprey --denom kestrel/uusd --output ${name}.toml ${flags}`.trim());
    await runCommand(`governance approve ${name}.toml --key devnet/osprey/validator/0/validator.key --output ${name}.approval`);
    const { id } = JSON.parse(await runCommand(`governance submit ${name}.toml ${name}.approval --json`)) as Status;
    // The client then signs at no earlier tip.
    await client.wait({ ledgerId: "osprey", id }, { signal });
  };

  await context.test("sequenced payments execute in order", async () => {
    const sender = getAddress("kestrel", alice.publicKey);
    assert.equal(await client.getAccountSequence(sender), 0n);
    const [first, second] = await Promise.all([0n, 1n].map((sequence) => client.signTransfer(alice, { ...payment, sequence, validityMs: 3_600_000 })));
    await assert.rejects(client.submitAndWait(second, { signal }), { code: "wrong_sequence" });
    for (const signed of [first, second, first]) assert.equal((await client.submitAndWait(signed, { signal })).state, "acknowledged");
    assert.equal(await client.getAccountSequence(sender), 2n);
  });

  await context.test("a payment whose sequence another has used is not included", async () => {
    const [executed, replaced] = await Promise.all([2n, 2n].map((sequence) => client.signTransfer(alice, { ...payment, sequence, validityMs: 3_600_000 })));
    assert.equal((await client.getStatus(replaced)).state, "unknown");
    const waiting = client.wait(replaced, { signal });
    assert.equal((await client.submitAndWait(executed, { signal })).state, "acknowledged");
    assert.equal((await client.getStatus(replaced)).state, "not_included");
    assert.equal((await waiting).state, "not_included");
  });

  await context.test("a query is repeated if a concurrent probe finds the sequence used", async () => {
    const replaced = await client.signTransfer(alice, { ...payment, sequence: 0n, validityMs: 3_600_000 });
    let hasQueryStarted = false;
    let resumeQuery: () => void = () => undefined;
    const windowEnd = new Promise<void>((resolve) => (resumeQuery = resolve));
    const overlapRequests: typeof fetch = async (url, options) => {
      const method = (url as string).split("/").at(-1);
      const hasFullWindow = Buffer.from(options?.body as Uint8Array).includes(`"validUntilHeight":"${replaced.validUntilHeight}"`);
      if (method === "GetStateProof" && !hasQueryStarted) return Response.json({});
      if (method === "GetTransferProof" && hasFullWindow) {
        hasQueryStarted = true;
        await windowEnd;
      }
      if (method === "WatchTransaction" && !hasFullWindow) {
        resumeQuery();
        throw new TypeError("fetch failed");
      }
      return fetch(url, options);
    };
    const wallet = new Client(network, { fetch: overlapRequests, useValidators: false });
    assert.equal((await wallet.submitAndWait(replaced, { signal })).state, "not_included");
  });

  await context.test("a gateway that lacks the block of a sequenced payment does not end its wait with a rejection", async () => {
    const signed = await client.signSend(alice, { ...payment, receiver: getAddress("kestrel", alice.publicKey), sequence: 3n });
    const staleResponses = new Map<string | undefined, string>();
    let queryCount = 0;
    // Until the second query of the wait, the gateway forwards submissions, and otherwise repeats its answers from before the execution.
    const delayBlocks: typeof fetch = async (url, options) => {
      const method = (url as string).split("/").at(-1);
      if (method === "GetTransferProof") queryCount++;
      if (queryCount > 2) return fetch(url, options);
      if (method === "SubmitTransactions") return fetch(`${network.ledgers[0].endpoints[0]}/proofrelay.v1.LedgerService/${method}`, options);
      if (method === "WatchTransaction") return (await streamUpdate({ state: "TRANSACTION_STATE_REJECTED" }).WatchTransaction?.(options?.signal as AbortSignal)) ?? assert.fail();
      if (!staleResponses.has(method)) staleResponses.set(method, await (await fetch(url, options)).text());
      return new Response(staleResponses.get(method));
    };
    const wallet = new Client(network, { fetch: delayBlocks, useValidators: false });
    assert.equal((await wallet.getStatus(signed)).state, "unknown");
    assert.equal((await client.submitAndWait(signed, { signal })).state, "executed");
    assert.equal((await wallet.submitAndWait(signed, { signal })).state, "executed");
  });

  await context.test("concurrent waits for consecutive sequences execute up to a gap", async () => {
    const bob = parseKeyFile(readFile("devnet/keys/bob.key").toString());
    const send = { receiver: getAddress("kestrel", bob.publicKey), denom: "ukes", amount: 1n };
    // The highest sequence is submitted first.
    const sequences = Array.from({ length: 100 }, (_, index) => BigInt(99 - index)).filter((sequence) => sequence !== 90n);
    const transactions = await Promise.all(sequences.map((sequence) => client.signSend(bob, { ...send, sequence })));
    const getResult = (signed: { encoded: Uint8Array }) =>
      client.submitAndWait(signed, { signal }).then(({ state }) => state, (error: unknown) => (error as RejectionError).code);
    assert.deepEqual(await Promise.all(transactions.map(getResult)), sequences.map((sequence) => (sequence < 90n ? "executed" : "wrong_sequence")));
  });

  await context.test("an abort ends a call whose signer never answers", async () => {
    const request = { ...payment, ledgerId: "kestrel", id: "unsigned", feeDenom: "uusd" };
    for (const [call, receiver] of [["pay", payment.receiver], ["pay", getAddress("kestrel", alice.publicKey)], ["cancelPayment", ""]] as const) {
      const controller = new AbortController();
      const sign = () => new Promise<Uint8Array>(() => setImmediate(() => controller.abort()));
      const result = client[call]({ publicKey: alice.publicKey, sign }, { ...request, receiver }, controller);
      await assert.rejects(Promise.race([result, once(controller.signal, "abort").then(() => setTimeout(1000))]), { name: "AbortError" });
    }
  });

  await context.test("a rejection ends a payment although its transaction expires before the next lookup", async () => {
    let signatureCount = 0;
    const sign = (message: Uint8Array<ArrayBuffer>) => (++signatureCount > 1 ? assert.fail("the payment is signed again") : alice.sign(message));
    const request = { ...payment, ledgerId: "kestrel", id: "unfunded", amount: 1n << 200n, validityMs: 10_000 };
    let hasExpired = false;
    // The lookup that follows the rejection is of a block after the validity window.
    const waitForExpiry = client.signTransfer(alice, request).then((signed) => client.wait(signed, { signal })).then(() => setTimeout(1000)).then(() => (hasExpired = true));
    const delayLookups: typeof fetch = async (url, options) => {
      if (!hasExpired && (url as string).includes("Payment")) return new Response(null, { status: 500 });
      return fetch(url, options);
    };
    await assert.rejects(new Client(network, { fetch: delayLookups }).pay({ publicKey: alice.publicKey, sign }, request, { signal }), { code: "insufficient_funds" });
    await waitForExpiry;
  });

  await context.test("a decline is proven before and after the refund", async () => {
    await governOsprey("flow-limit", "--max-inflow 1001");
    await assert.rejects(client.signTransfer(alice, { ...payment, amount: 1001n }), { code: "flow_limit_exceeded" });
    await client.submitAndWait(await client.signTransfer(alice, payment), { signal });
    const statuses: Status[] = [];
    const message = /0.0005 USD and a third of the fee exceed its remaining inflow quota of 0 USD/;
    await assert.rejects(client.pay(alice, { ...payment, ledgerId: "kestrel", id: "over-quota", amount: 500n }, { signal }), { code: "flow_limit_exceeded", message });
    const [source, destination] = await Promise.all(["kestrel", "osprey"].map((ledgerId) => client.getBalances(getAddress(ledgerId, alice.publicKey))));
    const transfer = { channelId: 0n, timeoutHeight: destination.height + 31n };
    const signed = await signTransaction(network, alice, { ...payment, ledgerId: "kestrel", fee: 3n, validUntilHeight: source.height + 400n, transfer });
    const { declined } = await client.submitAndWait(signed, { signal, onProgress: (status) => statuses.push(status) });
    assert.deepEqual(statuses.slice(-2).map((status) => `${status.state} ${status.declined?.cause}`), ["saved over_limit", "refunded over_limit"]);
    assert.deepEqual((await client.getStatus(signed)).declined, declined);
    await runCommand(`status ${signed.id} --proof refund.proof`).catch(() => undefined); // A refund has exit code 5.
    assert.equal(verifyProofFile(network, readFile("refund.proof")).declined?.cause, "over_limit");
  });

  await context.test("a transfer to or from a paused denom is not signed", async () => {
    await governOsprey("pause");
    await assert.rejects(client.signTransfer(alice, payment), { code: "denom_paused" });
    await assert.rejects(client.signTransfer(alice, { ...payment, receiver: getAddress("kestrel", alice.publicKey), denom: "kestrel/uusd" }), { code: "denom_paused" });
  });
});
