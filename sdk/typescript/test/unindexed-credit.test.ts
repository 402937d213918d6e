// A transfer that is credited and not settled, at endpoints that lack its blocks.

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { connect, createServer } from "node:http2";
import type { AddressInfo } from "node:net";
import { test } from "node:test";
import * as sdk from "../src/index.ts";
import { startDevnet } from "./harness.ts";

await test("the receipt proves a credit that no index has", { timeout: 180_000 }, async (context) => {
  const { binary, directory, readFile, writeFile } = await startDevnet(context, "--validators 1 --relayers 0 --gateways 1 --block-intervals 300ms,500ms");
  const { signal } = context;
  const networkText = readFile("devnet/network.toml").toString();
  const network = sdk.parseNetwork(networkText);
  const alice = sdk.parseKeyFile(readFile("devnet/keys/alice.key").toString());
  const [sender, receiver] = ["kestrel", "osprey"].map((ledgerId) => sdk.getAddress(ledgerId, alice.publicKey));
  const client = new sdk.Client(network);
  const transfer = await client.signTransfer(alice, { receiver, denom: "uusd", amount: 5n });
  const saved = await client.submitAndWait(transfer, { until: "saved", signal });

  const hideIndexes: typeof fetch = async (url, options) =>
    /GetTransferProof|WatchTransaction/.test(url as string) ? Response.json({ code: "out_of_range" }, { status: 400 }) : fetch(url, options);
  const usePrunedValidators: typeof fetch = async (url, options) => {
    if ((url as string).startsWith(`${network.gateways[0]}/`)) throw new TypeError("fetch failed");
    return url === `${network.ledgers[1].endpoints[0]}/proofrelay.v1.LedgerService/GetBatchEvents` ? Response.json({ firstHeight: "2" }) : fetch(url, options);
  };
  const createWallets = () => [new sdk.Client(network, { fetch: hideIndexes, useValidators: false }), new sdk.Client(network, { fetch: usePrunedValidators })];
  for (const wallet of createWallets()) assert.deepEqual(await wallet.getStatus(transfer, { signal }), saved);

  // While the destination's state is unavailable, the source's proof stands.
  let hasDestinationState = false;
  const receiptUrls = [`${network.gateways[0]}/osprey`, network.ledgers[1].endpoints[0]].map((url) => `${url}/proofrelay.v1.LedgerService/GetStateProof`);
  const hideState = (send: typeof fetch): typeof fetch => async (url, options) =>
    !hasDestinationState && receiptUrls.includes(url as string) ? Response.json({ code: "internal" }, { status: 500 }) : send(url, options);
  const createWalletsWithoutState = () => [new sdk.Client(network, { fetch: hideState(hideIndexes), useValidators: false }), new sdk.Client(network, { fetch: hideState(usePrunedValidators) })];
  for (const wallet of createWalletsWithoutState()) assert.deepEqual(await wallet.getStatus(transfer, { signal }), saved);

  // The relayer reaches the source through a proxy that never forwards its settlements.
  const [sourceUrl] = network.ledgers[0].endpoints;
  const session = connect(sourceUrl).on("error", () => undefined);
  const proxy = createServer().listen(0, "127.0.0.1");
  proxy.on("stream", (stream, headers) => {
    stream.on("error", () => undefined);
    if (session.destroyed || /OfferRelay|SubmitRelay/.test(headers[":path"] ?? "")) return;
    const upstream = stream.pipe(session.request(headers)).on("error", () => stream.destroy());
    upstream.on("response", (responseHeaders) => {
      if (stream.destroyed) return;
      stream.respond(responseHeaders);
      upstream.pipe(stream);
    });
  });
  context.after(() => {
    session.destroy();
    proxy.close();
  });
  await once(proxy, "listening");
  writeFile("relayer.toml", networkText.replaceAll(sourceUrl, `http://127.0.0.1:${(proxy.address() as AddressInfo).port}`));
  const flags = `--network relayer.toml --endpoints validators --fee-receiver ${sender} --fee-receiver ${receiver}`;
  const relayer = spawn(binary, ["relayer", ...flags.split(" ")], { cwd: directory, stdio: "ignore" });
  context.after(() => relayer.kill());
  assert.equal((await client.wait(transfer, { until: "credited", signal })).state, "credited");

  const expected = { ...saved, state: "credited" };
  for (const wallet of createWallets()) assert.deepEqual(await wallet.getStatus(transfer, { signal }), expected);
  for (const wallet of createWallets()) assert.deepEqual(await wallet.wait(transfer, { until: "credited", signal }), expected);

  // A wait reports the inclusion during the outage, and the credit after it.
  for (const wallet of createWalletsWithoutState()) {
    hasDestinationState = false;
    const states: string[] = [];
    const onProgress = ({ state }: sdk.Status) => {
      states.push(state);
      hasDestinationState = true;
    };
    assert.deepEqual(await wallet.wait(transfer, { until: "credited", signal, onProgress }), expected);
    assert.deepEqual(states, ["saved", "credited"]);
  }
});
