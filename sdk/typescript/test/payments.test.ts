// Payment IDs on a devnet, with honest and with lying endpoints.

import assert from "node:assert/strict";
import { randomUUID } from "node:crypto";
import { test } from "node:test";
import { base64, hex } from "@scure/base";
import { WebSocket } from "ws";
import * as sdk from "../src/index.ts";
import { parseAddress } from "../src/keys.ts";
import { callUnary } from "../src/transport.ts";
import { type Faults, injectFaults, streamUpdate, simulatePrunedArchives } from "./faults.ts";
import { forgePaymentLookups } from "./forgery.ts";
import { startDevnet } from "./harness.ts";

const getMethod = (url: RequestInfo | URL) => (url as string).replace(/.*\//, "");
const createReceiver = (ledgerId: string) => sdk.getAddress(ledgerId, sdk.createSigner(sdk.generateSeed()).publicKey);
const createRequest = (ledgerId = "osprey") => ({ ledgerId: "kestrel", id: randomUUID(), receiver: createReceiver(ledgerId), denom: "uusd", amount: 1000n });

await test("payment IDs on a devnet", { timeout: 600_000 }, async (context) => {
  const { runCommand, readFile } = await startDevnet(context, "--validators 4 --relayers 1 --gateways 3 --block-intervals 300ms,500ms");
  const { signal } = context;
  const network = sdk.parseNetwork(readFile("devnet/network.toml").toString());
  const [kestrel] = network.ledgers;
  const readKey = (name: string) => sdk.parseKeyFile(readFile(`devnet/${name}.key`).toString());
  const alice = readKey("keys/alice");
  const sender = sdk.getAddress("kestrel", alice.publicKey);
  const client = new sdk.Client(network, { WebSocket });
  const getReceived = async ({ receiver }: { receiver: string }) => [...(await client.getBalances(receiver)).amounts.values()];
  const cancel = ({ id }: { id: string }) => client.cancelPayment(alice, { ledgerId: "kestrel", id, feeDenom: "ukes" }, { signal });
  const paid = createRequest();
  const paidStatus = await client.pay(alice, paid, { signal });

  await context.test("a repeated payment gives the proof of the first", async () => {
    assert.deepEqual([paidStatus.state, paidStatus.paymentId, paidStatus.payment?.fee], ["acknowledged", sdk.derivePaymentId(paid.id), 6n]);
    assert.deepEqual(await client.pay(alice, { ...paid, receiver: paid.receiver.toUpperCase(), fee: 50n }, { signal }), paidStatus);
    assert.deepEqual(await client.findPayment(sender.toUpperCase(), paid.id), paidStatus);
    assert.deepEqual(await cancel(paid), paidStatus);
    assert.deepEqual(await getReceived(paid), [paid.amount]);
    assert.equal((await client.findPayment(sender, paid.id.toUpperCase(), { exactId: true })).state, "unused");
    assert.equal((await client.findPayment(createReceiver("kestrel"), paid.id)).state, "unused");
  });

  await context.test("an ID that differs from a paid one only in spelling never passes as that payment", async () => {
    const respelled = { ...paid, id: paid.id.toUpperCase() };
    for (const call of [() => client.pay(alice, respelled, { signal }), () => cancel(respelled), () => client.findPayment(sender, respelled.id)]) {
      await assert.rejects(call, { name: "PaymentConflictError", message: /exactId/ });
    }
    const separate = await client.pay(alice, { ...respelled, receiver: createReceiver("kestrel"), exactId: true }, { signal });
    assert.equal(separate.paymentId, sdk.derivePaymentId(respelled.id));
  });

  await context.test("a cancel of one spelling is no result until the other is cancelled too", async () => {
    const request = { ...createRequest("kestrel"), id: `W-${randomUUID()}` };
    await client.cancelPayment(alice, { ledgerId: "kestrel", id: request.id, feeDenom: "ukes", exactId: true }, { signal });
    assert.equal((await client.findPayment(sender, request.id)).state, "unknown");
    assert.equal((await client.pay(alice, request, { signal })).state, "cancelled");
    assert.equal((await client.findPayment(sender, request.id.toLowerCase())).state, "cancelled");
  });

  await context.test("the cancel of one spelling never passes as that of another", async () => {
    const suffix = randomUUID();
    const [cancelled, separate] = ["Ab", "aB"].map((prefix) => ({ ...createRequest("kestrel"), id: prefix + suffix }));
    assert.equal((await cancel(cancelled)).state, "cancelled");
    await assert.rejects(client.pay(alice, separate, { signal }), { name: "PaymentConflictError", message: /exactId/ });
    await client.pay(alice, { ...separate, exactId: true }, { signal, until: "credited" });
    assert.deepEqual(await getReceived(separate), [separate.amount]);
  });

  await context.test("a cancel that lacked funds is repeated after that of the other spelling", async () => {
    let signatureCount = 0;
    const sign: typeof alice.sign = (...parameters) => {
      if (++signatureCount === 2) throw new sdk.RejectionError("insufficient_funds", "a pending payment holds the balance");
      return alice.sign(...parameters);
    };
    const { state } = await client.cancelPayment({ publicKey: alice.publicKey, sign }, { ledgerId: "kestrel", id: `W-${randomUUID()}`, feeDenom: "ukes" }, { signal });
    assert.equal(state, "cancelled");
  });

  await context.test("other content is a conflict, also if it could not be signed or paid", async () => {
    const { receiver } = createRequest();
    for (const fields of [{ amount: 1n }, { amount: 1n << 200n }, { memo: "x" }, { denom: "ukes" }, { denom: "unlisted" }, { channelId: 1n }, { receiver }, { receiver: sender }]) {
      await assert.rejects(client.pay(alice, { ...paid, ...fields }, { signal }), { name: "PaymentConflictError", winner: paidStatus });
    }
  });

  await context.test("signed bytes that have lost report the winner", async () => {
    const [loser, conflicting] = await Promise.all([paid, { ...paid, amount: 1n }].map((request) => client.signTransfer(alice, request)));
    for (const call of ["submitAndWait", "wait", "getStatus"] as const) assert.deepEqual(await client[call](loser, { signal }), paidStatus);
    for (const call of ["submitAndWait", "wait"] as const) await assert.rejects(client[call](conflicting, { signal }), sdk.PaymentConflictError);
    assert.deepEqual(await client.getStatus(conflicting), { id: conflicting.id, state: "conflict", paymentId: paidStatus.paymentId, winner: paidStatus });
  });

  await context.test("an expired transaction is not included only while its ID is unused", async () => {
    const request = { ...createRequest("kestrel"), validityMs: 1 };
    const expired = await client.signSend(alice, request);
    assert.equal((await client.wait(expired, { signal })).state, "not_included");
    const status = await client.pay(alice, { ...request, validityMs: undefined }, { signal });
    for (const call of ["submitAndWait", "wait", "getStatus"] as const) assert.deepEqual(await client[call](expired, { signal }), status);
  });

  await context.test("a cancel is final, and its proof names the ID", async () => {
    const request = createRequest();
    const { id, state } = await cancel(request);
    assert.equal(state, "cancelled");
    const status = await client.pay(alice, request, { signal });
    assert.deepEqual([status.id, status.state, status.cancel], [id, "cancelled", { sender, feeDenom: "ukes", fee: 6n }]);
    assert.deepEqual(await getReceived(request), []);
    await runCommand(`status ${id} --proof cancel.proof`).catch(() => undefined); // A cancelled payment has a nonzero exit code.
    assert.deepEqual({ ...sdk.verifyProofFile(network, readFile("cancel.proof")), signers: [] }, { ...status, signers: [] });
    const withoutGateways = new sdk.Client(network, { fetch: (url, options) => fetch(network.gateways.some((gateway) => (url as string).startsWith(gateway)) ? `${url as string}Missing` : url, options) });
    assert.deepEqual(await withoutGateways.findPayment(sender, request.id), status);
  });

  await context.test("a payment, its speed-up and its cancel agree on one winner", async () => {
    const races = Array.from({ length: 10 }, async (_, index) => {
      const request = createRequest("kestrel");
      const calls = [client.pay(alice, request, { signal }), client.pay(alice, { ...request, fee: 60n }, { signal }), ...(index % 2 ? [cancel(request)] : [])];
      const statuses = await Promise.all(calls);
      assert.equal(new Set(statuses.map(({ id, state }) => `${id} ${state}`)).size, 1);
      assert.deepEqual(await getReceived(request), statuses[0].state === "executed" ? [request.amount] : []);
    });
    await Promise.all(races);
  });

  await context.test("a payment is signed again after it has expired", async () => {
    let signatureCount = 0;
    const delayedSigner: sdk.Signer = {
      publicKey: alice.publicKey,
      sign: async (message) => {
        if (signatureCount++ === 0) await client.wait(await client.signSend(alice, { ...createRequest("kestrel"), validityMs: 3000 }), { signal });
        return alice.sign(message);
      },
    };
    const request = { ...createRequest("kestrel"), validityMs: 2000 };
    const states: string[] = [];
    await client.pay(delayedSigner, request, { signal, onProgress: ({ state }) => states.push(state) });
    assert.deepEqual([signatureCount > 1, states.filter((state) => state !== "pending"), await getReceived(request)], [true, ["executed"], [request.amount]]);
  });

  await context.test("a rejection ends a payment whose ID is unused", async () => {
    const request = createRequest();
    const cases = [[{ amount: 1n << 200n }, "insufficient_funds"], [{ fee: 3n }, "fee_too_low"], [{ denom: "unlisted" }, "unknown_denom"], [{ amount: 5n, fee: 6001n }, "invalid_field"]] as const;
    for (const [fields, code] of cases) await assert.rejects(client.pay(alice, { ...request, ...fields }, { signal }), { code });
    assert.equal((await client.pay(alice, { ...request, amount: 5n, fee: 6001n, confirmUnusual: true }, { signal })).payment?.fee, 6001n);
    await assert.rejects(client.signCancel(alice, { ...request, feeDenom: "uusd", fee: 6001n }), /confirmUnusual/);
  });

  await context.test("a payment with an ID can have a sequence", async () => {
    const request = { ...createRequest("kestrel"), sequence: 0n };
    const { id } = await client.pay(alice, request, { signal });
    assert.equal((await client.pay(alice, request, { signal })).id, id);
    await assert.rejects(client.pay(alice, { ...request, id: randomUUID() }, { signal }), { code: "wrong_sequence" });
  });

  await context.test("a payment without a competitor makes no lookup, and repeated ones share theirs", async () => {
    const methods: string[] = [];
    const wallet = new sdk.Client(network, { fetch: (url, options) => (methods.push(getMethod(url)), fetch(url, options)) });
    const countLookups = () => methods.filter((method) => method === "GetPayments").length;
    const requests = Array.from({ length: 20 }, () => createRequest("kestrel"));
    await Promise.all(requests.map((request) => wallet.pay(alice, request, { signal })));
    assert.equal(countLookups(), 0);
    const found = await Promise.all(requests.map(({ id }) => wallet.findPayment(sender, id)));
    assert.deepEqual(new Set(found.map(({ state }) => state)), new Set(["executed"]));
    assert.ok(countLookups() < requests.length);
  });

  const validators = [0, 1, 2, 3].map((index) => readKey(`kestrel/validator/${index}/validator`));
  const forgeLookups = (id: string, signers: sdk.Signer[], height: bigint, useHeight?: bigint) =>
    forgePaymentLookups(kestrel, { sender, paymentIds: [sdk.derivePaymentId(id)], height }, signers, useHeight);
  /** Every endpoint gives answers. */
  const createDeceivedClient = (answers: Record<string, object | undefined>) =>
    new sdk.Client(network, { fetch: async (url, options) => (answers[getMethod(url)] ? Response.json(answers[getMethod(url)]) : fetch(url, options)) });
  const futureHeight = 1_000_000n;
  const paidHeight = paidStatus.included?.height ?? 0n;

  await context.test("an ID is unused only on fresh attestations of more than a third", async () => {
    const findWith = (lookups: object) => createDeceivedClient({ GetPayments: lookups }).findPayment(sender, paid.id);
    const quorum = validators.slice(0, 2);
    // The forgery is well formed, since it succeeds with more dishonest validators than the trust model allows.
    assert.equal((await findWith(await forgeLookups(paid.id, quorum, futureHeight))).state, "unused");
    const forgeries = [
      forgeLookups(paid.id, [quorum[0], quorum[0]], futureHeight),
      forgeLookups(paid.id, [quorum[0], alice], futureHeight),
      forgeLookups(paid.id, validators, paidHeight - 1n),
      forgeLookups("another ID", validators, futureHeight),
    ];
    for (const forgery of forgeries) await assert.rejects(findWith(await forgery), sdk.UnavailableError);
  });

  await context.test("an ID is used only with the proof of its sender's transaction", async () => {
    const bob = readKey("keys/bob");
    const request = createRequest("kestrel");
    const height = (await client.pay(bob, request, { signal })).included?.height ?? 0n;
    const { address } = parseAddress(sdk.getAddress("kestrel", bob.publicKey));
    const eventsOfBob = await callUnary(
      `${kestrel.endpoints[0]}/proofrelay.v1.LedgerService/GetPaymentEvents`,
      { sender: base64.encode(address), paymentIds: [base64.encode(hex.decode(sdk.derivePaymentId(request.id)))], heights: [String(height)] },
      { fetch },
    );
    await client.pay(alice, createRequest("kestrel"), { signal });
    for (const useHeight of [0n, height]) {
      const wallet = createDeceivedClient({ GetPayments: await forgeLookups(request.id, [validators[0]], futureHeight, useHeight), GetPaymentEvents: eventsOfBob });
      await assert.rejects(wallet.findPayment(sender, request.id), sdk.UnavailableError);
    }
  });

  await context.test("an archive proves a use that no index has", async () => {
    const wallet = createDeceivedClient({ GetPaymentEvents: {}, GetTransferProof: { coverage: [{ ranges: [{ firstHeight: "999999", lastHeight: "1000000" }] }] }, GetTransaction: { searchedRanges: [{ firstHeight: "999999", lastHeight: "1000000" }] } });
    assert.deepEqual(await wallet.findPayment(sender, paid.id), await client.findPayment(sender, paid.id));
  });

  await context.test("an attested use in a block that nobody serves pays nothing", async (subtest) => {
    simulatePrunedArchives(subtest);
    await assert.rejects(createDeceivedClient({ GetPaymentEvents: {} }).pay(alice, paid, { signal }), sdk.HistoryPrunedError);
  });

  await context.test("an attested use in a missing block of protocol version 4 is neither unused nor pruned", async () => {
    const hideBlocks: typeof fetch = async (url, options) => {
      if ((url as string).includes("/archive/")) return new Response(null, { status: 404 });
      return getMethod(url) === "GetPaymentEvents" ? Response.json({}) : fetch(url, options);
    };
    await assert.rejects(new sdk.Client(network, { fetch: hideBlocks }).findPayment(sender, paid.id), sdk.ArchiveUnavailableError);
  });

  await context.test("a lying gateway neither blocks nor repeats a payment", async () => {
    const payThrough = (faults: Faults, request: sdk.PayRequest) => new sdk.Client(network, { fetch: injectFaults(faults).fetch, useValidators: false }).pay(alice, request, { signal });
    const request = createRequest();
    const rejection = { code: "payment_id_used" };
    const falseUse = await forgeLookups(request.id, [validators[0]], futureHeight, paidHeight);
    const claimsUse = { ...streamUpdate({ state: "TRANSACTION_STATE_REJECTED", rejection }), SubmitTransactions: () => Response.json({ results: [{ rejection }] }) };
    assert.equal((await payThrough({ ...claimsUse, GetPayments: () => Response.json(falseUse) }, request)).state, "acknowledged");
    const falseAbsence = await forgeLookups(paid.id, [validators[0]], futureHeight);
    const hidesUse = { ...streamUpdate({ state: "TRANSACTION_STATE_PENDING" }), GetPayments: () => Response.json(falseAbsence), GetPaymentEvents: () => Response.json({}) };
    assert.deepEqual(await payThrough(hidesUse, paid), paidStatus);
    assert.deepEqual([await getReceived(request), await getReceived(paid)], [[request.amount], [paid.amount]]);
  });

  await context.test("a voucher has the display unit of its home ledger", async () => {
    const getUnit = async (wallet: sdk.Client) => (await wallet.getDenoms("osprey")).filter(({ name }) => name === "kestrel/uusd").map(({ symbol, decimals }) => [symbol, decimals]);
    await runCommand("governance propose symbol --ledger kestrel --denom uusd --symbol USD --decimals 2 --output unit.toml");
    for (const index of [0, 1, 2]) await runCommand(`governance approve unit.toml --key devnet/kestrel/validator/${index}/validator.key --output ${index}.approval`);
    const { id } = JSON.parse(await runCommand("governance submit unit.toml 0.approval 1.approval 2.approval --json")) as sdk.Status;
    await client.wait({ ledgerId: "kestrel", id }, { signal });
    assert.deepEqual(await getUnit(client), [["USD", 2]]);
    const [, osprey] = network.ledgers;
    const reachOnlyOsprey: typeof fetch = async (url, options) => (osprey.endpoints.includes(new URL(url as string).origin) ? fetch(url, options) : Response.json({}, { status: 404 }));
    assert.deepEqual(await getUnit(new sdk.Client(network, { fetch: reachOnlyOsprey })), [["", 0]]);
  });
});

await test("a ledger before version 4 gets no transaction with an ID", { timeout: 600_000 }, async (context) => {
  const { runCommand, readFile } = await startDevnet(context, { genesisFlags: "-version 3" });
  const { signal } = context;
  const client = new sdk.Client(sdk.parseNetwork(readFile("devnet/network.toml").toString()));
  const alice = sdk.parseKeyFile(readFile("devnet/keys/alice.key").toString());
  const unusedSigner = { publicKey: alice.publicKey, sign: () => assert.fail("a transaction was signed") };
  const request = createRequest();
  const checkRefused = async (message: RegExp) => {
    const calls = [
      client.pay(unusedSigner, request, { signal }),
      client.signTransfer(unusedSigner, request),
      client.cancelPayment(unusedSigner, { ...request, feeDenom: "uusd" }, { signal }),
      client.findPayment(sdk.getAddress("kestrel", alice.publicKey), request.id),
    ];
    await Promise.all(calls.map((call) => assert.rejects(call, { code: "upgrade_pending", message })));
  };
  await checkRefused(/has not activated protocol version 4/);
  assert.equal((await client.submitAndWait(await client.signTransfer(alice, { ...request, id: undefined }), { signal })).state, "acknowledged");
  await runCommand("devnet up"); // This upgrades both ledgers.
  await checkRefused(/five minutes after its upgrade/);
});

await test("an ID of the genesis is not paid", { timeout: 600_000 }, async (context) => {
  const request = createRequest();
  const { readFile } = await startDevnet(context, { genesisFlags: `-used-id ${request.id}` });
  const client = new sdk.Client(sdk.parseNetwork(readFile("devnet/network.toml").toString()));
  const alice = sdk.parseKeyFile(readFile("devnet/keys/alice.key").toString());
  await assert.rejects(client.pay(alice, request, { signal: context.signal }), sdk.UsedInGenesisError);
});
