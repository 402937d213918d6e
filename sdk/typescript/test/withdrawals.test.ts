// Runs the README's recipe for withdrawals, as it is printed, with the packed package. WITHDRAWAL_COUNT sets the size.

import assert from "node:assert/strict";
import { randomUUID } from "node:crypto";
import { test } from "node:test";
import { pathToFileURL } from "node:url";
import { WebSocket } from "ws";
import type { Client, Signer } from "../src/index.ts";
import { createProject } from "./harness.ts";

const WITHDRAWAL_COUNT = Number(process.env.WITHDRAWAL_COUNT ?? 40);
const FEE = 6n;

function createDatabase<Withdrawal extends { id: string }>(withdrawals: Withdrawal[]) {
  const states = new Map<string, string>();
  return {
    states,
    listUnfinished: (maxCount: number) => Promise.resolve(withdrawals.filter(({ id }) => !states.has(id)).slice(0, maxCount)),
    setState: (id: string, state: string) => Promise.resolve(void states.set(id, state)),
  };
}

await test("the README's recipe pays each withdrawal once", { timeout: 900_000 }, async (context) => {
  const { sdk, compileExample, readFile } = await createProject(context, "--validators 4 --relayers 1 --gateways 3 --block-intervals 500ms,1s");
  const { payWithdrawals } = (await import(pathToFileURL(await compileExample(1)).href)) as {
    payWithdrawals: (client: Client, signer: Signer, database: ReturnType<typeof createDatabase>, signal: AbortSignal) => Promise<void>;
  };
  const network = sdk.parseNetwork(readFile("devnet/network.toml").toString());
  const alice = sdk.parseKeyFile(readFile("devnet/keys/alice.key").toString());
  const auditor = new sdk.Client(network);
  const getBalance = async (address: string, denom: string) => (await auditor.getBalances(address)).amounts.get(denom) ?? 0n;
  const createWithdrawals = () => {
    const receiver = sdk.getAddress("osprey", sdk.createSigner(sdk.generateSeed()).publicKey);
    return Array.from({ length: WITHDRAWAL_COUNT }, (_, index) => ({ id: randomUUID(), receiver, amount: BigInt(1000 + index) }));
  };
  type Withdrawals = ReturnType<typeof createWithdrawals>;
  /** Each run has a new client and a database without states. */
  const runPayer = async (withdrawals: Withdrawals, options = {}, signal = context.signal) => {
    const database = createDatabase(withdrawals);
    await payWithdrawals(new sdk.Client(network, options), alice, database, signal);
    return [...database.states.values()];
  };
  const checkPaidOnce = async (withdrawals: Withdrawals, runPayers: () => Promise<string[][]>) => {
    const sender = sdk.getAddress("kestrel", alice.publicKey);
    const initialBalance = await getBalance(sender, "uusd");
    for (const states of await runPayers()) assert.equal(states.filter((state) => ["credited", "acknowledged"].includes(state)).length, withdrawals.length);
    const totalAmount = withdrawals.reduce((sum, { amount }) => sum + amount, 0n);
    assert.equal(await getBalance(withdrawals[0].receiver, "kestrel/uusd"), totalAmount);
    assert.equal(initialBalance - (await getBalance(sender, "uusd")), totalAmount + FEE * BigInt(withdrawals.length));
  };

  await context.test("after the loss of the database", async () => {
    const withdrawals = createWithdrawals();
    await checkPaidOnce(withdrawals, async () => [await runPayer(withdrawals), await runPayer(withdrawals)]);
    assert.deepEqual(await runPayer([{ ...withdrawals[0], amount: 1n }]), ["conflict"]);
  });

  await context.test("after a crash with payments in flight", async () => {
    const withdrawals = createWithdrawals();
    const controller = new AbortController();
    let watchCount = 0;
    const abortAtHalf: typeof fetch = async (url, options) => {
      const response = await fetch(url, options);
      if ((url as string).endsWith("WatchTransaction") && ++watchCount >= WITHDRAWAL_COUNT / 2) controller.abort();
      return response;
    };
    await checkPaidOnce(withdrawals, async () => {
      await assert.rejects(runPayer(withdrawals, { fetch: abortAtHalf }, controller.signal), { name: "AbortError" });
      return [await runPayer(withdrawals)];
    });
  });

  await context.test("with two concurrent payers", async () => {
    const withdrawals = createWithdrawals();
    await checkPaidOnce(withdrawals, () => Promise.all([runPayer(withdrawals), runPayer(withdrawals, { WebSocket })]));
  });
});
