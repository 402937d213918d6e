// Runs the client against real validators. The devnet has no relayer, so a transfer stays in flight
// until the test runs `relayer --once`.

import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { mkdtempSync, readFileSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { test } from "node:test";
import { promisify } from "node:util";

import { LedgerClient } from "./client.ts";
import { readNetwork } from "./network.ts";
import { buildCommitmentKey, buildReceiptKey, computeCommitment } from "./proofs.ts";
import { signTransfer, type Transfer } from "./transfer.ts";

const STEP_TIMEOUT_MS = 120_000;
const runProgram = promisify(execFile);

await test("a transfer is proven on a devnet", async (context) => {
  const directory = mkdtempSync(join(tmpdir(), "proofrelay-typescript-"));
  const binary = join(directory, "proofrelay");
  const runCommand = async (command: string) =>
    (await runProgram(binary, command.split(" "), { cwd: directory, timeout: STEP_TIMEOUT_MS })).stdout.trim();

  await runProgram("go", ["build", "-o", binary, "../../cmd/proofrelay"], { cwd: import.meta.dirname });
  context.after(async () => {
    await runCommand("devnet down");
    rmSync(directory, { recursive: true });
  });
  await runCommand("devnet up --validators 4 --relayers 0 --block-intervals 300ms,500ms --base-port 0");

  const [sourceConfig, destinationConfig] = readNetwork(join(directory, "devnet/network.toml"));
  const source = new LedgerClient(sourceConfig);
  const destination = new LedgerClient(destinationConfig);
  const keyFile = JSON.parse(readFileSync(join(directory, "devnet/keys/alice.key"), "utf8")) as { seed: string };
  const seed = Buffer.from(keyFile.seed, "hex");
  const transfer: Transfer = {
    sourceId: sourceConfig.id,
    destinationId: destinationConfig.id,
    validUntilHeight: (await source.getLatestHeader()).height + 500n,
    receiver: await runCommand(`keys address devnet/keys/bob.key --ledger ${destinationConfig.id}`),
    denom: "uusd",
    amount: 2_500_000n,
    fee: 3n,
    memo: "commande n° 7",
    channelId: 0n,
    timeoutHeight: (await destination.getLatestHeader()).height + 1000n,
  };

  const signed = signTransfer(seed, transfer);
  await source.submitTransaction(signed);
  const batch = await source.waitForBatch(signed.id, AbortSignal.timeout(STEP_TIMEOUT_MS));
  const commitment = { key: buildCommitmentKey(batch), value: computeCommitment(transfer, batch) };
  const absentReceipt = { key: buildReceiptKey(batch), value: null };

  await context.test("the source proves the commitment", async () => {
    assert.ok((await source.proveState(commitment)) >= batch.sourceHeight);
    await assert.rejects(source.proveState({ ...commitment, value: null }), /non-membership proof/);
  });

  await context.test("the destination proves that it has no receipt", async () => {
    assert.ok((await destination.proveState(absentReceipt)) < transfer.timeoutHeight);
  });

  await context.test("a rejection names its cause", async () => {
    await assert.rejects(source.submitTransaction(signTransfer(seed, { ...transfer, fee: 1n })), /fee_too_low/);
  });

  await context.test("a resubmitted transfer is credited once", async () => {
    await source.submitTransaction(signed);
    const network = "--network devnet/network.toml";
    const feeReceivers = await Promise.all(
      [sourceConfig, destinationConfig].map(({ id }) => runCommand(`keys address devnet/keys/alice.key --ledger ${id}`)),
    );
    await runCommand(`relayer --once ${network} --fee-receiver ${feeReceivers.join(" --fee-receiver ")}`);
    assert.match(await runCommand(`balance ${transfer.receiver} kestrel/uusd ${network} --json`), /"2500000"/);
  });
});
