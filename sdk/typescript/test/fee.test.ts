import assert from "node:assert/strict";
import { test } from "node:test";
import * as sdk from "../src/index.ts";
import { startDevnet } from "./harness.ts";

await test("a default fee follows the lowest estimate of a quorum, up to the cap", { timeout: 300_000 }, async (context) => {
  const { readFile } = await startDevnet(context, "--validators 1 --relayers 1 --gateways 4 --block-intervals 300ms,500ms");
  const { signal } = context;
  const network = sdk.parseNetwork(readFile("devnet/network.toml").toString());
  const alice = sdk.parseKeyFile(readFile("devnet/keys/alice.key").toString());
  for (const ledger of network.ledgers) ledger.endpoints = [];
  const client = new sdk.Client(network);

  /** Pays while the first liarCount gateways estimate feeClass, and returns the proven fee. */
  const payForFee = async (liarCount: number, feeClass: number, maxFeeMultiple?: number) => {
    const liars = network.gateways.slice(0, liarCount);
    const wallet = new sdk.Client(network, {
      fetch: async (url, options) => {
        const response = await fetch(url, options);
        const isEdited = (url as string).endsWith("GetTips") && liars.some((liar) => (url as string).startsWith(`${liar}/`));
        if (!isEdited || !response.ok) return response;
        const { tips } = (await response.json()) as { tips: object[] };
        return Response.json({ tips: tips.map((tip) => ({ ...tip, feeClass })) });
      },
    });
    const signed = await wallet.signSend(alice, { receiver: sdk.getAddress("kestrel", alice.publicKey), denom: "uusd", amount: 5n, maxFeeMultiple });
    return (await client.submitAndWait(signed, { signal })).payment?.fee;
  };

  const leastFee = (await payForFee(0, 0)) ?? 0n;
  assert.ok(leastFee > 0n);
  assert.equal(await payForFee(1, 9), leastFee);
  assert.equal(await payForFee(4, 1), 2n * leastFee);
  assert.equal(await payForFee(4, 9), 4n * leastFee);
  assert.equal(await payForFee(4, 9, 1), leastFee);
  assert.equal(await payForFee(4, 9, 10), 8n * leastFee);
  assert.equal(await payForFee(4, 4_000_000_000, 1_000_000), 512n * leastFee);
  await assert.rejects(payForFee(0, 0, 0), /maxFeeMultiple is 0/);
});
