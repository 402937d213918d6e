import assert from "node:assert/strict";
import { execFile, spawn } from "node:child_process";
import { readdirSync, rmSync } from "node:fs";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { promisify } from "node:util";
import { REPOSITORY_ROOT, startDevnet } from "../../../sdk/typescript/test/harness.ts";
import { Books } from "../books.ts";
import { Custody } from "../custody.ts";
import { Exchange } from "../exchange.ts";

await test("the example exchange on a devnet", { timeout: 300_000 }, async (context) => {
  let stopService = () => Promise.resolve();
  context.after(() => stopService());
  const { directory, binary, runCommand, readFile } = await startDevnet(context, "--validators 1 --relayers 1 --gateways 0 --block-intervals 300ms,500ms");
  const serviceDirectory = join(directory, "devnet/custody");
  const booksPath = join(directory, "books.json");
  let url = "";
  const getToken = () => readFile("devnet/custody/token").toString().trim();

  async function startService() {
    const service = spawn(binary, ["custody", "--devnet", "devnet", "--listen", "127.0.0.1:0"], {
      cwd: directory,
      stdio: ["ignore", "ignore", "pipe"],
    });
    const exit = new Promise((resolve) => service.on("close", resolve));
    stopService = async () => {
      service.kill("SIGKILL");
      await exit;
    };
    url = await new Promise((resolve, reject) => {
      let log = "";
      createInterface(service.stderr).on("line", (line) => {
        log += `${line}\n`;
        const match = /(http:\S+)\/v1\/balances/.exec(line);
        if (match !== null) resolve(match[1]);
      });
      service.on("error", reject).on("close", () => reject(new Error(`the service has stopped:\n${log}`)));
    });
  }

  /** Each call reads the books again, as a restarted backend does. */
  const openExchange = () => new Exchange(new Books(booksPath), new Custody(url, getToken()));
  async function synchronizeUntil(condition: (books: Books) => boolean) {
    for (;;) {
      await openExchange().synchronize();
      if (condition(new Books(booksPath))) return;
      await sleep(100, undefined, { signal: context.signal });
    }
  }
  const getBalance = (books: Books) => books.getBalance("__proto__", "kestrel", "uusd");

  await startService();
  const address = await openExchange().getDepositAddress("__proto__", "kestrel");
  const deposit = (amount: number) => runCommand(`send ${address} ${amount} uusd --key devnet/keys/alice.key --wait`);
  await runCommand("keys new receiver.key --unencrypted");
  const receiver = await runCommand("keys address receiver.key --ledger osprey");
  const payment = { ledger: "kestrel", receiver, denom: "uusd", amount: "1000" };

  await context.test("credits a deposit, and refuses to overdraw it", async () => {
    await assert.rejects(openExchange().getDepositAddress("7", "heron"), /status 400/);
    await deposit(5000);
    await synchronizeUntil((books) => getBalance(books) === 5000n);
    assert.throws(() => openExchange().addOrder("w1", "__proto__", { ...payment, amount: "5001" }), /balance of 5000 uusd/);
  });

  await context.test("pays a withdrawal once, and returns the amount of a refused one", async () => {
    for (const id of ["w1", "w1"]) openExchange().addOrder(id, "__proto__", payment);
    assert.throws(() => openExchange().addOrder("w1", "__proto__", { ...payment, amount: "1" }), /another withdrawal/);
    openExchange().addOrder("w2", "__proto__", { ...payment, receiver: "nobody" });
    assert.equal(getBalance(new Books(booksPath)), 3000n);
    await synchronizeUntil(({ orders }) => orders.every(({ isFinal }) => isFinal));
    assert.deepEqual(new Books(booksPath).orders.map(({ state }) => state), ["paid", "cancelled"]);
    assert.equal(getBalance(new Books(booksPath)), 4000n);
    assert.match(await runCommand(`balance ${receiver} kestrel/uusd`), /^1000 /);
  });

  await context.test("credits each deposit once after the service's database is lost", async () => {
    await stopService();
    for (const name of readdirSync(serviceDirectory).filter((name) => name.startsWith("custody.db"))) rmSync(join(serviceDirectory, name));
    await deposit(70);
    await startService();
    // This gives the lost address a start height after its deposit.
    await new Custody(url, getToken()).registerAddresses([{ ledger: "kestrel", customer_id: "__proto__" }]);
    await synchronizeUntil(({ credits }) => credits.some(({ amount }) => amount === "70"));
    const env = { ...process.env, PROOFRELAY_CUSTODY_URL: url, PROOFRELAY_CUSTODY_TOKEN: getToken(), EXCHANGE_BOOKS: booksPath };
    const program = ["--import", "tsx", "examples/exchange/main.ts", "balance", "__proto__", "kestrel", "uusd"];
    assert.equal((await promisify(execFile)(process.execPath, program, { cwd: REPOSITORY_ROOT, env })).stdout, "4070\n");
  });
});
