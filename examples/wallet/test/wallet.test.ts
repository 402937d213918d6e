// The built page in Chromium, against a devnet. With WALLET_SCREENSHOTS set to a directory, the test saves a picture of each screen there.

import assert from "node:assert/strict";
import type { AddressInfo } from "node:net";
import { join } from "node:path";
import { test, type TestContext } from "node:test";
import type { Page } from "playwright-core";
import vectors from "../../../docs/mnemonic-vectors.json" with { type: "json" };
import * as sdk from "../../../sdk/typescript/src/index.ts";
import { formatAddress } from "../../../sdk/typescript/src/keys.ts";
import { restoreSeed } from "../../../sdk/typescript/src/mnemonic.ts";
import { launchBrowser } from "../../../sdk/typescript/test/browser.ts";
import { startDevnet } from "../../../sdk/typescript/test/harness.ts";
import { buildSite, serveSite } from "../site.ts";

const PASSWORD = "correct horse battery";
const MEMO = `<img src=x onerror="alert(1)"> \u202Eorder ${"7".repeat(60)}`;
const USD = { name: "uusd", symbol: "USD", decimals: 6 };
const PHONE = { width: 320, height: 640 };
const DESKTOP = { width: 1100, height: 800 };
const ACTION_TIMEOUT_MS = 90_000;

/** Checks that the page fits a phone's width. */
async function checkLayout(page: Page, name: string): Promise<void> {
  for (const viewport of [PHONE, DESKTOP]) {
    await page.setViewportSize(viewport);
    const overflow = await page.evaluate(() => Math.max(...[document.documentElement, ...document.querySelectorAll("dialog")].map((element) => element.scrollWidth - element.clientWidth)));
    assert.equal(overflow, 0, `${name} overflows a width of ${viewport.width} pixels`);
    if (process.env.WALLET_SCREENSHOTS) await page.screenshot({ path: join(process.env.WALLET_SCREENSHOTS, `${name}-${viewport.width}.png`), fullPage: true });
  }
}

/** Returns every record of the page's database, with bytes as decimal numbers between commas. */
async function readRecords(page: Page): Promise<Record<string, unknown>[]> {
  const text = await page.evaluate<string>(`(async () => {
    const getResult = (request) => new Promise((resolve) => (request.onsuccess = () => resolve(request.result)));
    const database = await getResult(indexedDB.open((await indexedDB.databases())[0].name));
    const records = await Promise.all([...database.objectStoreNames].map((name) => getResult(database.transaction(name).objectStore(name).getAll())));
    return JSON.stringify(records.flat(), (_, value) => (value?.byteLength ? new Uint8Array(value).join() : typeof value === "bigint" ? String(value) : value));
  })()`);
  return JSON.parse(text) as Record<string, unknown>[];
}

async function submitSetup(page: Page): Promise<void> {
  await page.getByLabel("New password").fill(PASSWORD);
  await page.getByLabel("Repeat the password").fill(PASSWORD);
  await page.getByRole("button", { name: "Open the wallet" }).click();
}

async function submitDraft(page: Page, receiver: string, amount: string): Promise<void> {
  await page.getByLabel("Pay with").selectOption({ label: "USD on Kestrel" });
  await page.getByLabel("Receiver's address").fill(receiver);
  await page.getByLabel("Amount").fill(amount);
  await page.getByRole("button", { name: "Review payment" }).click();
}

async function confirmReview(page: Page, password = PASSWORD): Promise<void> {
  await page.getByLabel("Password", { exact: true }).fill(password);
  await page.keyboard.press("Enter");
}

/** Fills the inputs of the backup check from words. */
async function enterWords(page: Page, words: string[]): Promise<void> {
  await page.getByLabel("I have written down").check();
  await page.getByRole("button", { name: "Continue" }).click();
  const labels = await page.getByText(/^Word \d+$/).allTextContents();
  assert.deepEqual([labels.length, await page.getByRole("listitem").count()], [3, 0]);
  for (const label of labels) await page.getByLabel(label, { exact: true }).fill(words[Number(label.split(" ")[1]) - 1]);
}

function waitForAlert(page: Page, text: string): Promise<void> {
  return page.getByRole("alert").filter({ hasText: text }).waitFor();
}

function waitForPayment(page: Page, amount: string, state: string): Promise<void> {
  return page.locator("#payments li").filter({ has: page.getByText(amount, { exact: true }) }).getByText(state, { exact: true }).waitFor();
}

await test("the wallet in a browser", { timeout: 600_000 }, async (context) => {
  const browser = await launchBrowser(context);
  if (!browser) return;
  const { readFile, runCommand, processes } = await startDevnet(context, "--validators 1 --relayers 1 --gateways 1 --block-intervals 300ms,500ms");
  const networkText = readFile("devnet/network.toml").toString();
  const network = sdk.parseNetwork(networkText);
  const server = await serveSite(await buildSite(networkText), 0);
  context.after(() => server.close());
  const client = new sdk.Client(network);
  const alice = sdk.parseKeyFile(readFile("devnet/keys/alice.key").toString());
  const createReceiver = (ledgerId: string) => sdk.getAddress(ledgerId, sdk.createSigner(sdk.generateSeed()).publicKey);
  const listAmounts = async (address: string) => [...(await client.getBalances(address)).amounts.values()];
  const profile = await browser.newContext();
  profile.setDefaultTimeout(ACTION_TIMEOUT_MS);
  const pageErrors: string[] = [];
  profile.on("weberror", (error) => pageErrors.push(error.error().message));
  profile.on("console", (message) => /Content Security Policy|Trusted/.test(message.text()) && pageErrors.push(message.text()));
  const openTab = async (prepare?: (page: Page) => Promise<unknown>) => {
    const tab = await profile.newPage();
    await prepare?.(tab);
    await tab.goto(`http://127.0.0.1:${(server.address() as AddressInfo).port}/`);
    return tab;
  };
  const blockSubmissions = (tab: Page) => Promise.all([tab.routeWebSocket(/./, (socket) => socket.close()), tab.route(/SubmitTransactions|WatchTransaction/, (route) => route.abort())]);
  const pauseProcess = (subtest: TestContext, prefix: string) => {
    const pid = processes.find(({ name }) => name.startsWith(prefix))?.pid ?? assert.fail(`the devnet has no ${prefix}`);
    const resumeProcess = () => process.kill(pid, "SIGCONT");
    process.kill(pid, "SIGSTOP");
    subtest.after(resumeProcess);
    return resumeProcess;
  };
  const [{ input: mnemonic, public_key: publicKey }] = vectors.valid;
  const address = sdk.getAddress("kestrel", Buffer.from(publicKey, "hex"));
  let page = await openTab();

  await context.test("a new key has the address of the first words shown, needs their backup, and is stored only encrypted", async () => {
    await page.getByRole("button", { name: "Create a new key" }).waitFor();
    await checkLayout(page, "welcome");
    await page.getByRole("button", { name: "Create a new key" }).click();
    const words = await page.getByRole("listitem").allTextContents();
    await checkLayout(page, "backup");
    await page.getByRole("button", { name: "Back" }).click();
    await page.getByRole("button", { name: "Create a new key" }).click();
    assert.deepEqual(await page.getByRole("listitem").allTextContents(), words);
    await enterWords(page, words.map((word) => `${word}x`));
    await submitSetup(page);
    await waitForAlert(page, "your backup would not restore this key");
    await checkLayout(page, "check");
    await page.getByRole("button", { name: "Back" }).click();
    await enterWords(page, words.map((word) => `${word.toUpperCase()} `));
    await submitSetup(page);
    const seed = restoreSeed(words.join(" "));
    await page.getByText(sdk.getAddress("osprey", sdk.createSigner(seed).publicKey)).waitFor();
    const stored = JSON.stringify([await readRecords(page), await page.evaluate("JSON.stringify([localStorage, sessionStorage, document.cookie])")]);
    assert.match(stored, /"ciphertext":"[\d,]{90,}"/);
    for (const secret of [seed.join(), Buffer.from(seed).toString("hex"), words.slice(0, 2).join(" "), PASSWORD]) assert.ok(!stored.includes(secret));
    await page.getByRole("button", { name: "Remove the key from this browser" }).click();
    await page.getByRole("button", { name: "Remove the key", exact: true }).click();
  });

  await context.test("a restored key has the address of the shared vectors, and shows a deposit", async () => {
    await page.getByRole("button", { name: "Restore a key" }).click();
    await page.getByLabel("Recovery words").fill(mnemonic.replace("thank", "thanks"));
    await submitSetup(page);
    await waitForAlert(page, "Word 3 is not in");
    await page.getByLabel("Recovery words").fill(mnemonic);
    await submitSetup(page);
    await page.getByText(address).waitFor();
    const deposit = { ledgerId: "kestrel", denom: "uusd" };
    await client.pay(alice, { ...deposit, id: "1", receiver: address, amount: 100_000_000n });
    await client.pay(alice, { ...deposit, id: "2", receiver: sdk.getAddress("osprey", Buffer.from(publicKey, "hex")), amount: 2_500_000n }, { until: "credited" });
    for (const text of ["100 USD", "2.5 USD"]) await page.getByText(text, { exact: true }).waitFor();
  });

  await context.test("an invalid draft names its cause", async () => {
    const receiver = createReceiver("osprey");
    for (const [to, amount, cause] of [[receiver.slice(0, -1), "1", "check it for a typo"], [receiver, "1,5", "has a comma"], [receiver, "0", "above 0"], [receiver, "100", "does not cover"]]) {
      await submitDraft(page, to, amount);
      await waitForAlert(page, cause);
    }
  });

  await context.test("a point that may separate thousands gets a question only in a language with a decimal comma", async () => {
    const receiver = createReceiver("osprey");
    const tab = await openTab((created) => created.addInitScript('Object.defineProperty(navigator, "languages", { value: ["de-DE"] })'));
    for (const [amount, question] of [["1.000", "Do you mean 1000 or 1?"], ["12.345 USD", "Do you mean 12345 or 12.3450?"]]) {
      await submitDraft(tab, receiver, amount);
      await waitForAlert(tab, question);
    }
    for (const [current, amount] of [[tab, "12.3450"], [page, "12.345"]] as const) {
      await submitDraft(current, receiver, amount);
      await current.getByRole("dialog").getByText("12.345 USD", { exact: true }).waitFor();
      await current.keyboard.press("Escape");
    }
    await tab.close();
  });

  await context.test("a balance that no endpoint proves is unknown", async () => {
    const tab = await openTab((created) => Promise.all([created.routeWebSocket(/./, (socket) => socket.close()), created.route(/proofrelay\.v1/, (route) => route.abort())]));
    await tab.getByText("the balance is unknown").nth(1).waitFor();
    assert.deepEqual(await tab.getByLabel("Pay with").locator("option").allTextContents(), ["Balance unknown"]);
    await tab.close();
  });

  await context.test("a payment that signing would refuse is refused before the password", async () => {
    await submitDraft(page, formatAddress("osprey", new Uint8Array(20)), "1");
    await waitForAlert(page, "from which nobody can spend.");
    await page.getByLabel("Memo").fill("ü".repeat(129));
    await submitDraft(page, createReceiver("kestrel"), "1");
    await waitForAlert(page, "at most 256 bytes");
    assert.equal(await page.getByRole("dialog").count(), 0);
  });

  await context.test("an amount is cleared when the unit of its token changes", async () => {
    // A voucher is shown in base units while its home ledger is unreachable.
    let isKestrelBlocked = true;
    const isKestrelUrl = (url: URL) => url.pathname.startsWith("/kestrel/") || network.ledgers[0].endpoints.includes(url.origin);
    const tab = await openTab((created) => Promise.all([
      created.routeWebSocket(/./, (socket) => socket.close()),
      created.route(isKestrelUrl, (route) => (isKestrelBlocked ? route.abort() : route.continue())),
    ]));
    await tab.getByLabel("Pay with").selectOption({ label: "kestrel/uusd on Osprey" });
    await tab.getByLabel("Amount").fill("2");
    isKestrelBlocked = false;
    await waitForAlert(tab, "The unit has changed from kestrel/uusd to USD");
    assert.equal(await tab.getByLabel("Amount").inputValue(), "");
    await tab.close();
  });

  await context.test("the keyboard alone makes a transfer with the quoted fee, and its memo stays text", async () => {
    const receiver = createReceiver("osprey");
    await page.reload();
    await page.getByText("100 USD", { exact: true }).waitFor();
    await page.getByLabel("Pay with").selectOption({ label: "USD on Kestrel" });
    // Two copy buttons and the choice of funds precede the receiver, and "Use all" follows the amount.
    for (const [tabCount, text] of [[4, receiver], [1, "1.5"], [2, MEMO]] as const) {
      for (let index = 0; index < tabCount; index++) await page.keyboard.press("Tab");
      await page.keyboard.insertText(text);
    }
    await page.keyboard.press("Enter");
    await page.getByRole("dialog").getByText(/^In about \d seconds?$/).waitFor();
    const feeText = await page.locator("dt:text-is('Fee') + dd").innerText();
    await checkLayout(page, "review");
    await page.keyboard.insertText("another password");
    await page.keyboard.press("Enter");
    await waitForAlert(page, "The password is wrong");
    await confirmReview(page);
    await waitForPayment(page, "1.5 USD", "Delivered");
    const { payment } = await client.getStatus({ ledgerId: "kestrel", id: await page.locator("#payments code").last().innerText() });
    assert.deepEqual(payment, { ...payment, receiver, amount: 1_500_000n, fee: sdk.parseAmount(feeText, USD), memo: MEMO });
    assert.deepEqual([await page.locator("#payments bdi").textContent(), await page.locator("main img").count()], [MEMO, 0]);
  });

  await context.test("a tab that closes before its submission pays once on return, without the password", async () => {
    const receiver = createReceiver("kestrel");
    await page.close();
    page = await openTab(blockSubmissions);
    await submitDraft(page, receiver, "2");
    await confirmReview(page);
    await waitForPayment(page, "2 USD", "Sending");
    assert.deepEqual(await listAmounts(receiver), []);
    await page.close();
    const tabs = await Promise.all([openTab(), openTab()]);
    for (const tab of tabs) await waitForPayment(tab, "2 USD", "Delivered");
    await tabs[1].close();
    [page] = tabs;
    assert.deepEqual(await listAmounts(receiver), [2_000_000n]);
  });

  await context.test("a transfer that is delivered while the tab is closed shows its outcome on return", async (subtest) => {
    const resumeRelayer = pauseProcess(subtest, "relayer");
    const receiver = createReceiver("osprey");
    await submitDraft(page, receiver, "3");
    await confirmReview(page);
    await waitForPayment(page, "3 USD", "In transit");
    await page.reload();
    await waitForPayment(page, "3 USD", "In transit");
    await page.getByText("2.5 USD", { exact: true }).waitFor();
    await checkLayout(page, "wallet");
    const id = await page.locator("#payments li").first().locator("code").last().innerText();
    await page.close();
    resumeRelayer();
    await client.wait({ ledgerId: "kestrel", id });
    page = await openTab();
    await waitForPayment(page, "3 USD", "Delivered");
    assert.deepEqual(await listAmounts(receiver), [3_000_000n]);
  });

  await context.test("two tabs that confirm the same payment make one, and a repeat gets a warning", async () => {
    const receiver = createReceiver("kestrel");
    const tabs = [page, await openTab()];
    for (const tab of tabs) {
      await submitDraft(tab, receiver, "4");
      await tab.getByRole("dialog").waitFor();
    }
    await Promise.all(tabs.map((tab) => confirmReview(tab)));
    for (const tab of tabs) await tab.getByRole("dialog").waitFor({ state: "hidden" });
    const alerts = await Promise.all(tabs.map((tab) => tab.locator("#send .error").textContent()));
    assert.deepEqual(alerts.map((text) => text?.includes("Another tab")).sort(), [false, true]);
    await waitForPayment(page, "4 USD", "Delivered");
    await tabs[1].close();
    await submitDraft(page, receiver, "4");
    await page.getByText("You already sent 4 USD to this address").waitFor();
    await page.keyboard.press("Escape");
    assert.deepEqual(await listAmounts(receiver), [4_000_000n]);
  });

  await context.test("all is the balance less a pending payment, whether or not the balance shows it yet", async () => {
    const [balance] = await listAmounts(address);
    await page.close();
    page = await openTab(blockSubmissions);
    await submitDraft(page, createReceiver("kestrel"), "6");
    await confirmReview(page);
    await waitForPayment(page, "6 USD", "Sending");
    const { fee, encoded } = (await readRecords(page)).findLast(({ state }) => state === "pending") ?? {};
    for (const isExecuted of [false, true]) {
      if (isExecuted) await client.submitAndWait({ encoded: Uint8Array.from(String(encoded).split(","), Number) });
      await submitDraft(page, createReceiver("kestrel"), "all");
      await page.getByRole("dialog").waitFor();
      const total = await page.locator("dt:text-is('Total') + dd").innerText();
      assert.equal(total, `${sdk.formatAmount(balance - 6_000_000n - BigInt(String(fee)), USD)} from Kestrel`);
      await page.keyboard.press("Escape");
    }
    await page.close();
    page = await openTab();
    await waitForPayment(page, "6 USD", "Delivered");
  });

  await context.test("the review names a stalled ledger until it recovers", async (subtest) => {
    const resumeValidator = pauseProcess(subtest, "osprey/validator");
    await submitDraft(page, createReceiver("osprey"), "1");
    await page.getByRole("dialog").getByText("Unknown, because Osprey is stalled").waitFor();
    resumeValidator();
    await page.getByRole("dialog").getByText(/^In about/).waitFor();
    await page.keyboard.press("Escape");
  });

  await context.test("sending all leaves nothing, also at the width of a phone", async () => {
    await page.setViewportSize(PHONE);
    await page.getByLabel("Receiver's address").fill(createReceiver("osprey"));
    await page.getByRole("button", { name: "Use all" }).click();
    await page.keyboard.press("Enter");
    await page.getByRole("dialog").waitFor();
    const amount = await page.locator("dt:text-is('Amount') + dd").innerText();
    await confirmReview(page);
    await waitForPayment(page, amount, "Delivered");
    await page.getByText("No funds yet. Give").waitFor();
    assert.deepEqual(await listAmounts(address), []);
  });

  await context.test("a payment that the ledger refuses shows the cause, and stays unfinished until a proof ends it", async () => {
    const signer = sdk.createSigner(restoreSeed(mnemonic));
    const request = { ledgerId: "kestrel", denom: "uusd", receiver: createReceiver("kestrel"), amount: 6_000_000n };
    await client.pay(alice, { ...request, id: "3", receiver: address, amount: 7_000_000n });
    await submitDraft(page, request.receiver, "5");
    await page.getByRole("dialog").waitFor();
    await client.pay(signer, { ...request, id: "another device" });
    await confirmReview(page);
    await page.getByText("The ledger refused it (insufficient funds)").waitFor();
    await waitForPayment(page, "5 USD", "Sending");
    const { id } = (await readRecords(page)).findLast(({ state }) => state === "pending") ?? {};
    await client.cancelPayment(signer, { ledgerId: "kestrel", id: String(id), feeDenom: "uusd" });
    await waitForPayment(page, "5 USD", "Not sent");
    assert.deepEqual(await listAmounts(request.receiver), [request.amount]);
    // Only a reference leads from the transaction to the cancel that has used its payment ID.
    const reference = await page.locator("#payments li").first().getByText(/^Reference/).locator("code").innerText();
    await assert.rejects(runCommand(`status ${reference} --json`), { stdout: /"state": ?"cancelled"/ });
    await checkLayout(page, "reference");
  });

  await context.test("a transfer over the inflow quota is refused, and a declined one shows the time of its refund", async (subtest) => {
    await runCommand("governance propose flow-limit --ledger osprey --denom kestrel/uusd --max-inflow 5000000 --output limit.toml");
    await runCommand("governance approve limit.toml --key devnet/osprey/validator/0/validator.key --output limit.approval");
    await runCommand("governance submit limit.toml limit.approval");
    const request = { ledgerId: "kestrel", denom: "uusd", amount: 20_000_000n };
    await client.pay(alice, { ...request, id: "4", receiver: address });
    // The quota cannot show a transfer that no relayer has delivered.
    const resumeRelayer = pauseProcess(subtest, "relayer");
    for (const amount of ["4.5", "3.5"]) {
      await submitDraft(page, createReceiver("osprey"), amount);
      await confirmReview(page);
      await waitForPayment(page, `${amount} USD`, "In transit");
    }
    resumeRelayer();
    await page.locator("#payments").getByText("Declined", { exact: true }).waitFor();
    await page.getByText(/declined it \(over limit\)\. The amount and a third of the fee will be refunded at about .*\d:\d\d/).waitFor();
    await submitDraft(page, createReceiver("osprey"), "3");
    await page.getByRole("alert").getByText(/3 USD and a third of the fee exceed its remaining inflow quota of [01]\.499998 USD/).waitFor();
  });

  await context.test("the policy refuses HTML from strings, and the page has violated none of it", async () => {
    assert.deepEqual(pageErrors, []);
    await assert.rejects(page.evaluate('document.body.innerHTML = "<b>text</b>"'), /TrustedHTML/);
  });

  await context.test("a network file with credentials is not published", async () => {
    await assert.rejects(buildSite(networkText.replace("http://", "http://user:secret@")), /credentials/);
  });
});
