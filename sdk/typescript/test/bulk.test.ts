import assert from "node:assert/strict";
import { test } from "node:test";
import { submitTransactions } from "../src/bulk.ts";
import { Endpoint } from "../src/endpoint.ts";
import { EndpointPool } from "../src/endpoints.ts";
import { createSigner, generateSeed, parseNetwork } from "../src/index.ts";
import { Ledger } from "../src/ledger.ts";

const publicKey = Buffer.from(createSigner(generateSeed()).publicKey).toString("hex");
const formatLedger = (id: string) => `{ id = "${id}", block_interval = "2s", validators = [{ public_key = "${publicKey}", power = 1 }] }`;
const [config] = parseNetwork(`
  version = 2
  genesis_version = 2
  genesis_time = 1970-01-01T00:00:00Z
  network_id = "${"1".repeat(64)}"
  ledgers = [${formatLedger("kestrel")}, ${formatLedger("osprey")}]`).ledgers;

// The second size is that of a payment with the keys and signatures of a 20-of-20 account.
for (const transactionSize of [200, 2100]) {
  await test(`5,000 transactions of ${transactionSize} bytes are submitted within the limits of a request`, async () => {
    const respond: typeof fetch = (_, options) => {
      const { transactions } = JSON.parse(Buffer.from(options?.body as Uint8Array).toString()) as { transactions: string[] };
      const isTooLarge = transactions.length > 4096 || transactions.length * transactionSize > 3 << 20;
      return Promise.resolve(Response.json({ results: transactions.map(() => ({})) }, { status: isTooLarge ? 400 : 200 }));
    };
    const gateway = new Endpoint("http://gateway.invalid", { isOperator: true, index: 0 }, { fetch: respond });
    const ledger = new Ledger(config, new EndpointPool("kestrel", [gateway], [], { operatorCount: 1, validatorCount: 0 }));
    const transactions = Array.from({ length: 5000 }, () => new Uint8Array(transactionSize));
    assert.deepEqual(await submitTransactions(ledger, transactions), transactions.map(() => undefined));
  });
}
