import assert from "node:assert/strict";
import { test } from "node:test";
import * as sdk from "../src/index.ts";
import { simulatePrunedArchives } from "./faults.ts";
import { startDevnet } from "./harness.ts";

interface Message {
  rows?: { kind: string; proof?: string }[];
  blocks?: { events: { kind: number; body?: string; bodyHash?: string }[] }[];
}

await test("deposits on a devnet", { timeout: 300_000 }, async (context) => {
  const { runCommand, readFile, writeFile } = await startDevnet(context, "--validators 1 --relayers 1 --block-intervals 300ms,500ms");
  const network = sdk.parseNetwork(readFile("devnet/network.toml").toString());
  const [alice, bob] = ["alice", "bob"].map((name) => sdk.parseKeyFile(readFile(`devnet/keys/${name}.key`).toString()));
  const receiver = sdk.getAddress("osprey", bob.publicKey);
  const otherReceiver = sdk.getAddress("osprey", alice.publicKey);
  const client = new sdk.Client(network);
  const payment = { receiver, denom: "uosp", amount: 5n, memo: "order 7" };

  // The first block of deposits exceeds a page of the index.
  const rows = Array.from({ length: 300 }, (_, index) => `${index},${index % 2 ? receiver : otherReceiver},1,uusd`);
  writeFile("rows.csv", ["id,receiver,amount,denom", ...rows].join("\n"));
  await runCommand("payout rows.csv --store payout.db --key devnet/keys/alice.key");
  const transfer = await client.submitAndWait(await client.signTransfer(alice, { ...payment, denom: "uusd" }), { until: "credited" });
  await client.submitAndWait(await client.signSend(bob, payment));
  await client.submitAndWait(await client.signSend(bob, { ...payment, receiver: otherReceiver }));
  const send = await client.submitAndWait(await client.signSend(alice, payment));
  const lastHeight = send.included?.height ?? 0n;

  /** Rejects with the first failure. */
  const listDeposits = async (options: { trustIndex?: boolean }, editMessage?: (message: Message) => unknown) => {
    const editResponse: typeof fetch = async (url, options) => {
      const response = await fetch(url, options);
      const message = (await response.json()) as Message;
      await editMessage?.(message);
      return Response.json(message, { status: response.status });
    };
    const onFailure = (error: Error) => {
      if (/events_root|not a deposit/.test(error.message)) throw error;
    };
    const follower = new sdk.Client(network, { fetch: editResponse, useValidators: false });
    const result = { deposits: [] as sdk.Deposit[], isProvenComplete: true };
    for await (const page of follower.followDeposits(receiver, { ...options, firstHeight: 1n, onFailure, signal: context.signal })) {
      result.deposits.push(...page.deposits);
      result.isProvenComplete &&= page.isProvenComplete;
      if (page.nextHeight > lastHeight) break;
    }
    return result;
  };
  const omitTransactionIds = (deposits: sdk.Deposit[]) => deposits.map((deposit) => ({ ...deposit, transactionId: undefined }));
  const complete = await listDeposits({});
  const listEvents = (message: Message) => message.blocks?.flatMap(({ events }) => events).filter(({ body }) => body) ?? [];

  await context.test("the index and the blocks give the same deposits, and only the blocks prove them complete", async () => {
    const indexed = await listDeposits({ trustIndex: true });
    assert.deepEqual([complete.isProvenComplete, indexed.isProvenComplete], [true, false]);
    assert.equal(complete.deposits.length, 152);
    assert.deepEqual(omitTransactionIds(indexed.deposits), omitTransactionIds(complete.deposits));
    assert.deepEqual(complete.deposits.at(-1), {
      id: `osprey:${send.id}`, height: lastHeight, time: complete.deposits.at(-1)?.time, sender: otherReceiver, denom: "uosp", amount: 5n, memo: "order 7", transactionId: send.id,
    });
    const credit = indexed.deposits.at(-2);
    assert.deepEqual(credit, { ...credit, sender: transfer.payment?.sender, denom: "kestrel/uusd", sequence: transfer.payment?.sequence, transactionId: transfer.id });
  });

  await context.test("each deposit has the unique id that the command line prints", async () => {
    const ids = complete.deposits.map(({ id }) => id);
    assert.equal(new Set(ids).size, ids.length);
    const output = await runCommand(`deposits ${receiver}`);
    assert.deepEqual([...output.matchAll(/ deposit (\S+)$/gm)].map(([, id]) => id), ids);
  });

  await context.test("each deposit has the time that the command line prints", async () => {
    const lines = (await runCommand(`deposits ${receiver} --json`)).split("\n").map((line) => JSON.parse(line) as { deposit?: { time: string } });
    assert.deepEqual(complete.deposits.map(({ time }) => time), lines.flatMap(({ deposit }) => (deposit ? new Date(deposit.time) : [])));
  });

  await context.test("repeated rows, missing proofs and omitted bodies change nothing", async () => {
    const repeated = await listDeposits({ trustIndex: true }, ({ rows: page }) => page && page.length < 50 && page.push(...page));
    assert.deepEqual(omitTransactionIds(repeated.deposits), omitTransactionIds(complete.deposits));
    const unproven = await listDeposits({ trustIndex: true }, (message) => message.rows?.forEach((row) => delete row.proof));
    assert.deepEqual(unproven.deposits, complete.deposits);
    const omitBodies = async (message: Message) => {
      for (const event of listEvents(message)) {
        event.bodyHash = Buffer.from(await crypto.subtle.digest("SHA-256", Buffer.from(event.body ?? "", "base64"))).toString("base64");
        delete event.body;
      }
    };
    assert.deepEqual(await listDeposits({}, omitBodies), complete);
  });

  await context.test("the blocks replace an index that refuses the range", async () => {
    const refuseStatements: typeof fetch = (url, options) =>
      (url as string).endsWith("/GetStatement") ? Promise.resolve(Response.json({ code: "out_of_range" }, { status: 400 })) : fetch(url, options);
    const follower = new sdk.Client(network, { fetch: refuseStatements, useValidators: false });
    const pages = follower.followDeposits(receiver, { trustIndex: true, firstHeight: lastHeight, signal: AbortSignal.timeout(60_000) });
    assert.deepEqual((await pages.next()).value.deposits, complete.deposits.filter(({ height }) => height === lastHeight));
  });

  await context.test("a follower waits for a block that the gateway may still copy, but not for a pruned one", async (subtest) => {
    simulatePrunedArchives(subtest);
    const readPage = (headers: Record<string, string>) => {
      let hasBlocks = false;
      const refuseBlocks: typeof fetch = (url, options) =>
        !hasBlocks && (url as string).endsWith("/GetBlockEvents") ? Promise.resolve(Response.json({ code: "out_of_range" }, { status: 400, headers })) : fetch(url, options);
      const follower = new sdk.Client(network, { fetch: refuseBlocks, useValidators: false });
      const onFailure = (error: Error) => (hasBlocks ||= error.message.includes("out_of_range"));
      return follower.followDeposits(receiver, { firstHeight: lastHeight, onFailure, signal: context.signal }).next();
    };
    assert.deepEqual((await readPage({ "Proofrelay-Upstream-Failed": "true" })).value.deposits, complete.deposits.filter(({ height }) => height === lastHeight));
    await assert.rejects(readPage({}), /out_of_range/);
  });

  await context.test("a first height of another ledger is rejected", async () => {
    const pages = client.followDeposits(receiver, { firstHeight: lastHeight + 100_000n, signal: AbortSignal.timeout(60_000) });
    await assert.rejects(pages.next(), /may belong to another ledger or network/);
  });

  await context.test("a cursor resumes only on its own ledger and network", async () => {
    const getPage = async (address: string, options: sdk.FollowOptions) => (await client.followDeposits(address, { ...options, signal: context.signal }).next()).value;
    const first = await getPage(receiver, { firstHeight: 1n });
    const second = await getPage(receiver, { cursor: first.cursor });
    assert.ok(second.nextHeight > first.nextHeight);
    assert.deepEqual([...first.deposits, ...second.deposits], complete.deposits.filter(({ height }) => height < second.nextHeight));
    await assert.rejects(getPage(sdk.getAddress("kestrel", bob.publicKey), { cursor: first.cursor }), /belongs to another ledger or network/);
    await assert.rejects(getPage(receiver, { cursor: "2:0@osprey/0000000000000000" }), /belongs to another ledger or network/);
  });

  await context.test("a gateway can neither invent a deposit nor hide one by default", async () => {
    await assert.rejects(listDeposits({ trustIndex: true }, (message) => message.rows?.forEach((row) => (row.kind = "deposit"))), /not a deposit/);
    assert.deepEqual(await listDeposits({}, (message) => message.rows?.pop()), complete);
    await assert.rejects(listDeposits({}, (message) => listEvents(message).forEach((event) => (event.kind = 1))), /events_root/);
    assert.deepEqual(await listDeposits({}, (message) => listEvents(message).forEach((event) => (event.kind += 256))), complete);
  });
});
