// Runs the output of `npm pack` against real validators, gateways and a relayer. The subtests share one devnet, and
// the last two damage it.

import assert from "node:assert/strict";
import { test } from "node:test";
import { base64, hex } from "@scure/base";
import { WebSocket } from "ws";
import { decodeHeader, getCommitTime } from "../src/header.ts";
import type { Checkpoint, SignedTransaction, State } from "../src/index.ts";
import { sleep } from "../src/timers.ts";
import { callUnary, parseBytes, parseFields, parseList } from "../src/transport.ts";
import { runInBrowser } from "./browser.ts";
import { runOnMockClock } from "./clock.ts";
import { createFakeSockets, type Faults, injectFaults, repeatChunk, streamUpdate } from "./faults.ts";
import { forgeEmptyBalances, forgeNonInclusion, forgePaymentLookups } from "./forgery.ts";
import { createProject } from "./harness.ts";

await test("the installed package on a devnet", { timeout: 900_000 }, async (context) => {
  const project = await createProject(context, "--validators 4 --relayers 1 --gateways 4 --block-intervals 300ms,500ms");
  const { sdk, runCommand, readFile } = project;
  const { signal } = context;
  const networkText = readFile("devnet/network.toml").toString();
  const network = sdk.parseNetwork(networkText);
  const readKey = (name: string) => sdk.parseKeyFile(readFile(`devnet/${name}.key`).toString());
  const alice = readKey("keys/alice");
  const aliceAddress = sdk.getAddress("kestrel", alice.publicKey);
  const client = new sdk.Client(network, { WebSocket });
  const createPayment = (ledgerId = "osprey") => {
    const receiver = sdk.getAddress(ledgerId, sdk.createSigner(sdk.generateSeed()).publicKey);
    return { receiver, denom: "uusd", amount: 2_500_000n, memo: "\uFEFFcommande n° 7" };
  };
  const createFaultyClient = (faults: Faults, gateways = network.gateways) => {
    const injection = injectFaults(faults);
    return { injection, wallet: new sdk.Client({ ...network, gateways }, { fetch: injection.fetch, useValidators: false }) };
  };
  const callGateway = (path: string, request: Record<string, string>) => callUnary(`${network.gateways[0]}/${path}`, request, { fetch });
  let paid: SignedTransaction;

  await context.test("the README's example pays once, although it runs twice", async () => {
    const example = await project.compileExample(0);
    for (let runCount = 0; runCount < 2; runCount++) assert.match(await project.runProgram(process.execPath, [example]), /^(credited|acknowledged) 1500000n$/);
  });

  await context.test("a transfer that is submitted twice is credited once", async () => {
    const payment = createPayment();
    paid = await client.signTransfer(alice, payment);
    const states: State[] = [];
    const status = await client.submitAndWait(paid, { signal, onProgress: ({ state }) => states.push(state) });
    assert.deepEqual(states.slice(-2), ["credited", "acknowledged"]);
    assert.deepEqual(status.payment, { ...status.payment, ...payment, sender: aliceAddress, fee: 3n });
    assert.deepEqual(await client.submitAndWait(paid, { signal }), status);
    assert.deepEqual(await client.getStatus({ ledgerId: "kestrel", id: paid.id }), status);
    assert.deepEqual((await client.getBalances(payment.receiver)).amounts, new Map([["kestrel/uusd", payment.amount]]));
  });

  await context.test("without operator keys, a wallet makes 5 requests, or 8 if validators form its quorum", async (replayContext) => {
    // Real answers are replayed on a mock clock, so that no block is late.
    const { payment } = await client.getStatus(paid);
    assert.ok(payment);
    const tips = await callGateway("proofrelay.v1.GatewayService/GetTips", {});
    const { status: update } = await callGateway("proofrelay.v1.GatewayService/GetTransferProof", { id: paid.id });
    const balances = await callGateway("osprey/proofrelay.v1.LedgerService/GetBalances", { address: payment.receiver });
    const waitDurationMs = 700;
    const startTime = getCommitTime(decodeHeader(parseBytes(balances.header))) - waitDurationMs;
    for (const [gatewayCount, expectedRequestCount, expectedSocketCount] of [[1, 8, 1], [4, 5, 2]]) {
      let requestCount = 0;
      const sockets = createFakeSockets(async ({ watch }) => {
        requestCount++;
        if (watch) await sleep(waitDurationMs);
        return { tips, update, balances, submitResult: {} };
      });
      const answerAsValidator: typeof fetch = (url) => {
        requestCount++;
        const ledgerIndex = network.ledgers.findIndex(({ endpoints }) => endpoints.includes(new URL(url as string).origin));
        const { header, parameters, parametersProof } = parseFields(parseList(tips.tips, 2)[ledgerIndex]);
        return Promise.resolve(Response.json({ header, value: parameters, proof: parametersProof, results: [{}] }));
      };
      const gateways = network.gateways.slice(0, gatewayCount);
      const wallet = new sdk.Client({ ...network, gateways, gatewayKeys: [] }, { fetch: answerAsValidator, WebSocket: sockets.WebSocket });
      await runOnMockClock(replayContext, { startTime, tickMs: 1 }, async () => {
        await wallet.signTransfer(alice, createPayment());
        await wallet.submitAndWait(paid, { signal, until: "credited" });
        assert.equal((await wallet.getBalances(payment.receiver)).amounts.get("kestrel/uusd"), payment.amount);
      });
      assert.deepEqual([requestCount, sockets.counts.opened], [expectedRequestCount, expectedSocketCount]);
    }
  });

  await context.test("a wallet uses HTTP if a proxy refuses the socket", async () => {
    let socketCount = 0;
    class RefusedSocket extends WebSocket {
      constructor(url: string) {
        super(url.replace("/v1/wallet", "/missing"));
        socketCount++;
      }
    }
    const wallet = new sdk.Client({ ...network, gateways: network.gateways.slice(0, 1) }, { WebSocket: RefusedSocket, useValidators: false });
    assert.equal((await wallet.submitAndWait(await wallet.signTransfer(alice, createPayment()), { signal })).state, "acknowledged");
    assert.equal(socketCount, 1);
  });

  await context.test("a query succeeds although the only gateway lags for a moment", async () => {
    const faults: Faults = {};
    const respondOnce = (method: string, response: Response) => {
      faults[method] = () => {
        faults[method] = undefined;
        return response;
      };
    };
    respondOnce("GetTips", Response.json({ tips: [{ ledgerId: "osprey" }] }));
    respondOnce("GetBalances", Response.json({ code: "unavailable" }, { status: 503 }));
    const { injection, wallet } = createFaultyClient(faults, network.gateways.slice(0, 1));
    assert.ok((await wallet.getBalances(aliceAddress)).amounts.has("uusd"));
    assert.equal(injection.faultCount, 2);
  });

  await context.test("a send is executed, and an expired transfer is refunded", async () => {
    assert.equal((await client.submitAndWait(await client.signSend(alice, createPayment("kestrel")), { signal })).state, "executed");
    const relayer = project.processes.filter(({ name }) => name.startsWith("relayer"))[0];
    process.kill(relayer.pid, "SIGSTOP");
    let signed: SignedTransaction;
    try {
      const payment = createPayment();
      signed = await client.signTransfer(alice, { ...payment, timeoutMs: 1000 });
      const timeoutHeight = (await client.submitAndWait(signed, { signal, until: "saved" })).payment?.timeoutHeight ?? 0n;
      while ((await client.getBalances(payment.receiver)).height < timeoutHeight) signal.throwIfAborted();
    } finally {
      process.kill(relayer.pid, "SIGCONT");
    }
    assert.equal((await client.wait(signed, { signal, until: "credited" })).state, "refunded");
  });

  await context.test("a rejection names its cause, and only signed bytes prove non-inclusion", async () => {
    const underpaid = await client.signTransfer(alice, { ...createPayment(), fee: 1n });
    await assert.rejects(client.submitAndWait(underpaid, { signal }), { name: "RejectionError", code: "fee_too_low" });
    let lyingUrl: string | undefined;
    const forgeFirstRejection: typeof fetch = (url, options) => {
      if ((url as string).endsWith("/SubmitTransactions")) lyingUrl ??= url as string;
      if (url !== lyingUrl) return fetch(url, options);
      return Promise.resolve(Response.json({ results: [{ rejection: { code: "fee_too_low", reason: "forged" } }] }));
    };
    const wallet = new sdk.Client(network, { fetch: forgeFirstRejection, useValidators: false });
    await assert.rejects(wallet.submitAndWait(underpaid, { signal }), { code: "fee_too_low", message: /below the minimum/ });
    const misdescribed = { ...underpaid, validUntilHeight: 1n };
    assert.equal((await client.getStatus(misdescribed)).state, "unknown");

    const unsent = await client.signTransfer(alice, { ...createPayment(), validityMs: 1 });
    assert.equal((await client.wait(unsent, { signal })).state, "not_included");
    assert.equal((await client.submitAndWait(unsent, { signal })).state, "not_included");
    assert.equal((await client.getStatus({ ledgerId: "kestrel", id: unsent.id })).state, "unknown");
  });

  await context.test("a page of another origin pays with a WebCrypto key", async (browserContext) => {
    const result = await runInBrowser(browserContext, {
      "/client.js": readFile("node_modules/@proofrelay/client/dist/bundle.js").toString(),
      "/main.js": `
        import { Client, getAddress, parseKeyFile, parseNetwork } from "/client.js";
        const client = new Client(parseNetwork(${JSON.stringify(networkText)}));
        const keys = await crypto.subtle.generateKey("Ed25519", false, ["sign"]);
        const signer = {
          publicKey: new Uint8Array(await crypto.subtle.exportKey("raw", keys.publicKey)),
          sign: async (message) => new Uint8Array(await crypto.subtle.sign("Ed25519", keys.privateKey, message)),
        };
        const alice = parseKeyFile(${JSON.stringify(readFile("devnet/keys/alice.key").toString())});
        await client.submitAndWait(await client.signSend(alice, { receiver: getAddress("kestrel", signer.publicKey), denom: "uusd", amount: 50n }));
        const receiver = getAddress("osprey", signer.publicKey);
        const status = await client.submitAndWait(await client.signTransfer(signer, { receiver, denom: "uusd", amount: 47n }), { until: "credited" });
        export default status.state + " " + (await client.getBalances(receiver)).amounts.get("kestrel/uusd");`,
    });
    if (result !== undefined) assert.equal(result, "credited 47");
  });

  await context.test("sixty waits do not block a page's other requests to the only gateway", async (browserContext) => {
    const result = await runInBrowser(browserContext, {
      "/client.js": readFile("node_modules/@proofrelay/client/dist/bundle.js").toString(),
      "/main.js": `
        import { Client, parseKeyFile, parseNetwork } from "/client.js";
        const network = parseNetwork(${JSON.stringify(networkText)});
        const client = new Client({ ...network, gateways: network.gateways.slice(0, 1) });
        const alice = parseKeyFile(${JSON.stringify(readFile("devnet/keys/alice.key").toString())});
        const payment = { receiver: "${createPayment().receiver}", denom: "uusd", amount: 5n };
        const transfers = [];
        while (transfers.length < 60) transfers.push(await client.signTransfer(alice, payment));
        // Nothing is submitted yet, so each wait stays open.
        const waits = transfers.map((transfer) => client.wait(transfer, { until: "credited" }));
        await client.getBalances(payment.receiver);
        await Promise.all([...waits, ...transfers.map((transfer) => client.submitAndWait(transfer, { until: "saved" }))]);
        export default String((await client.getBalances(payment.receiver)).amounts.get("kestrel/uusd"));`,
    });
    if (result !== undefined) assert.equal(result, "300");
  });

  await context.test("a faulty gateway causes no false result", async (faultContext) => {
    const otherUpdate = parseFields((await callGateway("proofrelay.v1.GatewayService/GetTransferProof", { id: paid.id })).status);
    const cases: Record<string, [Faults, RegExp]> = {
      "drops the submission": [streamUpdate({ state: "TRANSACTION_STATE_PENDING" }), /^/],
      "invents a rejection": [
        {
          ...streamUpdate({ state: "TRANSACTION_STATE_REJECTED" }),
          SubmitTransactions: () => Response.json({ results: [{ rejection: { code: "insufficient_funds" } }] }),
        },
        /^/,
      ],
      "stays silent": [streamUpdate({}, 3_600_000), /^/],
      "claims a refund without a proof": [streamUpdate({ state: "TRANSACTION_STATE_REFUNDED" }), /no proof/],
      "claims non-inclusion without statements": [streamUpdate({ state: "TRANSACTION_STATE_NOT_INCLUDED" }), /a third/],
      "proves another transfer": [streamUpdate(otherUpdate), /proof is of transaction/],
      "sends an endless message": [{ WatchTransaction: (abort) => repeatChunk(new Uint8Array(1 << 18).fill(0xff), 1, abort) }, /exceeds/],
    };
    for (const [name, [faults, failurePattern]] of Object.entries(cases)) {
      await faultContext.test(name, async () => {
        const payment = createPayment();
        const oldBalances = await callGateway("osprey/proofrelay.v1.LedgerService/GetBalances", { address: payment.receiver });
        const signed = await client.signTransfer(alice, payment);
        const { injection, wallet } = createFaultyClient(faults);
        const failures: Error[] = [];
        const status = await wallet.submitAndWait(signed, { signal, onFailure: (error) => failures.push(error) });
        assert.deepEqual([status.id, status.state, status.payment?.receiver], [signed.id, "acknowledged", payment.receiver]);
        assert.ok(injection.faultCount > 0);
        assert.match(failures.join(), failurePattern);
        const staleWallet = createFaultyClient({ GetBalances: () => Response.json(oldBalances) }).wallet;
        assert.equal((await staleWallet.getBalances(payment.receiver)).amounts.get("kestrel/uusd"), payment.amount);
      });
    }
  });

  await context.test("queries fail over, and a signal ends a wait", async () => {
    const hang = (abort: AbortSignal) => repeatChunk(Uint8Array.of(32), 3_600_000, abort);
    for (const respond of [hang, () => new Response("null"), () => new Response("<html>", { status: 502 })]) {
      const { wallet } = createFaultyClient({ GetTips: respond, GetBalances: respond, GetTransferProof: respond });
      assert.ok((await wallet.getBalances(aliceAddress)).amounts.has("uusd"));
    }
    assert.equal((await createFaultyClient({ GetTransferProof: () => Response.json({}) }).wallet.getStatus(paid)).state, "acknowledged");
    const lone = createFaultyClient({ GetBalances: () => Response.json({}) }, network.gateways.slice(0, 1)).wallet;
    await assert.rejects(lone.getBalances(aliceAddress), sdk.UnavailableError);
    await assert.rejects(client.wait({ ledgerId: "kestrel", id: "0".repeat(64) }, { signal: AbortSignal.timeout(100) }), { name: "TimeoutError" });
  });

  await context.test("a set change is followed, and its retired keys prove nothing", async (forgeryContext) => {
    const [kestrel] = network.ledgers;
    const retired = [1, 2, 3].map((index) => readKey(`kestrel/validator/${index}/validator`));
    const request = { ...createPayment("kestrel"), ledgerId: "kestrel", id: "before the set change" };
    const earlierPayment = await client.pay(alice, request, { signal });
    const removals = retired.map(({ publicKey }) => `--remove ${hex.encode(publicKey)}`).join(" ");
    await runCommand(`governance propose validators --ledger kestrel ${removals} --output change.toml`);
    for (const index of [0, 1, 2]) await runCommand(`governance approve change.toml --key devnet/kestrel/validator/${index}/validator.key --output ${index}.approval`);
    await runCommand("governance submit change.toml 0.approval 1.approval 2.approval");

    let verified;
    do {
      const { id } = await client.submitAndWait(await client.signTransfer(alice, createPayment()), { signal });
      await runCommand(`status ${id} --proof ${id}.proof`);
      verified = sdk.verifyProofFile(network, readFile(`${id}.proof`));
      assert.equal(verified.id, id);
    } while (verified.signers[0].validators.length !== 1);
    assert.equal((await new sdk.Client(network).getStatus(paid)).state, "acknowledged");

    await forgeryContext.test("a checkpoint saves the set changes, and a socket carries them otherwise", async () => {
      const listChangeRequests = async (file: typeof network) => {
        const transports = new Set<string>();
        class RecordingSocket extends WebSocket {
          override send(data: string): void {
            if (data.includes("listSetChanges")) transports.add("socket");
            super.send(data);
          }
        }
        const recordRequest: typeof fetch = (url, options) => {
          if ((url as string).endsWith("/ListValidatorSetChanges")) transports.add("http");
          return fetch(url, options);
        };
        const wallet = new sdk.Client(file, { WebSocket: RecordingSocket, fetch: recordRequest, useValidators: false });
        assert.ok((await wallet.getBalances(aliceAddress)).amounts.has("uusd"));
        return [...transports];
      };
      const checkpoint = JSON.parse(JSON.stringify(await client.exportCheckpoint())) as Checkpoint;
      project.writeFile("devnet/refreshed.toml", networkText);
      await runCommand("network refresh --network devnet/refreshed.toml");
      const refreshed = sdk.parseNetwork(readFile("devnet/refreshed.toml").toString());
      const imported = sdk.importCheckpoint(network, checkpoint);
      assert.deepEqual({ ...imported.ledgers[0].checkpoint, height: 0n }, { ...refreshed.ledgers[0].checkpoint, height: 0n });
      assert.deepEqual(await Promise.all([network, imported, refreshed].map(listChangeRequests)), [["socket"], [], []]);
      assert.equal((await new sdk.Client(imported).getStatus(paid)).state, "acknowledged");
      assert.deepEqual(sdk.importCheckpoint(refreshed, checkpoint), refreshed);
      assert.throws(() => sdk.importCheckpoint(network, { ...checkpoint, network_id: "0".repeat(64) }), { code: "wrong_network" });
      assert.throws(() => sdk.importCheckpoint(network, { ...checkpoint, version: 2 }), /version/);
    });

    const { header } = await callGateway("kestrel/proofrelay.v1.LedgerService/GetHeader", {});
    const balances = await forgeEmptyBalances(kestrel, decodeHeader(parseBytes(header)), retired);
    const createForger = ({ status }: { status: object }, signingHeader = balances.header): Faults => ({
      GetTips: () => Response.json({ tips: [{ ledgerId: "kestrel", header: balances.header }] }),
      GetHeader: () => Response.json(balances),
      GetBalances: () => Response.json(balances),
      GetTransferProof: () => Response.json({ status: { ...status, header: signingHeader } }),
    });
    const forger = createForger(await forgeNonInclusion(kestrel, paid.id, paid.validUntilHeight, retired));
    assert.ok((await createFaultyClient(forger).wallet.getBalances(aliceAddress)).amounts.has("uusd"));
    assert.equal((await createFaultyClient(forger).wallet.getStatus(paid)).state, "acknowledged");

    // A client that knows no other endpoint accepts both, which shows that only the confirmation refused them.
    const createLoneClient = (faults: Faults) => createFaultyClient(faults, network.gateways.slice(0, 1)).wallet;
    assert.equal((await createLoneClient(forger).getBalances(aliceAddress)).amounts.size, 0);
    assert.equal((await createLoneClient(forger).getStatus(paid)).state, "not_included");
    const tooShort = await forgeNonInclusion(kestrel, paid.id, paid.validUntilHeight - 1n, retired);
    await assert.rejects(createLoneClient(createForger(tooShort)).getStatus(paid), /validity window/);
    const repeated = await forgeNonInclusion(kestrel, paid.id, paid.validUntilHeight, [retired[0], retired[0]]);
    await assert.rejects(createLoneClient(createForger(repeated)).getStatus(paid), /a third/);
    const first = await callGateway("kestrel/proofrelay.v1.LedgerService/GetHeader", { height: "1" });
    const premature = createForger(await forgeNonInclusion(kestrel, paid.id, paid.validUntilHeight, retired), first.header as string);
    await assert.rejects(createLoneClient(premature).getStatus(paid), /header 1 is below/);

    await forgeryContext.test("only the new set attests a payment ID", async () => {
      for (const wallet of [client, new sdk.Client(network)]) {
        assert.equal((await wallet.pay(alice, request, { signal })).id, earlierPayment.id);
        assert.equal((await wallet.findPayment(aliceAddress, "never used")).state, "unused");
      }
      const query = { sender: aliceAddress, paymentIds: [sdk.derivePaymentId(request.id)], height: 1n << 40n };
      const findWithSigners = async (signers: typeof retired) => {
        const lookups = await forgePaymentLookups(kestrel, query, signers);
        return createLoneClient({ GetPayments: () => Response.json(lookups) }).findPayment(aliceAddress, request.id);
      };
      await assert.rejects(findWithSigners(retired), sdk.UnavailableError);
      // The same forgery with the remaining key passes, which shows that only the signers made the first one fail.
      assert.equal((await findWithSigners([readKey("kestrel/validator/0/validator")])).state, "unused");
    });

    await forgeryContext.test("a page with one gateway asks validators", async (browserContext) => {
      const forgedAnswers = { GetTips: { tips: [{ ledgerId: "kestrel", header: balances.header }] }, GetHeader: balances, GetBalances: balances };
      const result = await runInBrowser(browserContext, {
        "/client.js": readFile("node_modules/@proofrelay/client/dist/bundle.js").toString(),
        "/main.js": `
          import { Client, parseNetwork } from "/client.js";
          const network = parseNetwork(${JSON.stringify(networkText)});
          const forgedAnswers = ${JSON.stringify(forgedAnswers)};
          const forgeAnswer = async (url, options) => {
            const answer = url.startsWith(network.gateways[0] + "/") && forgedAnswers[url.split("/").pop()];
            return answer ? Response.json(answer) : fetch(url, options);
          };
          const hasBalance = async (options) => {
            const client = new Client({ ...network, gateways: network.gateways.slice(0, 1) }, { fetch: forgeAnswer, ...options });
            return (await client.getBalances("${aliceAddress}")).amounts.has("uusd");
          };
          export default { byDefault: await hasBalance({}), withoutValidators: await hasBalance({ useValidators: false }) };`,
      });
      if (result !== undefined) assert.deepEqual(result, { byDefault: true, withoutValidators: false });
    });
  });

  await context.test("a wait resumes when the process of its gateway is killed", async () => {
    let watchedUrl = "";
    class RecordingSocket extends WebSocket {
      override send(data: string): void {
        if (data.includes('"watch"')) watchedUrl = new URL(this.url.replace("ws", "http")).origin;
        super.send(data);
      }
    }
    const wallet = new sdk.Client(network, { WebSocket: RecordingSocket, useValidators: false });
    const payment = createPayment();
    const signed = await wallet.signTransfer(alice, payment);
    const waiting = wallet.wait(signed, { signal });
    while (!watchedUrl) await sleep(10, signal);
    const killedUrl = watchedUrl;
    process.kill(project.processes.filter(({ name }) => name === `gateway/${network.gateways.indexOf(killedUrl)}`)[0].pid, "SIGKILL");
    await callUnary(`${network.ledgers[0].endpoints[0]}/proofrelay.v1.LedgerService/SubmitTransactions`, { transactions: [base64.encode(signed.encoded)] }, { fetch });
    assert.equal((await waiting).state, "acknowledged");
    assert.notEqual(watchedUrl, killedUrl);
  });
});
