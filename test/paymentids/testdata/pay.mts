// Pays or cancels each request of a JSON file with the TypeScript client, and prints the state or the error's name of each.
// Usage: pay.mts NETWORK_FILE KEY_FILE REQUESTS_FILE

import { readFileSync } from "node:fs";
import { Client, parseKeyFile, parseNetwork } from "../../../sdk/typescript/src/index.ts";

const [network, key, requests] = process.argv.slice(2).map((path) => readFileSync(path, "utf8"));
const client = new Client(parseNetwork(network));
const signer = parseKeyFile(key);
const results = (JSON.parse(requests) as { ledgerId: string; id: string; receiver: string; denom: string; isCancel: boolean }[]).map(async (request) => {
  const result = request.isCancel ? client.cancelPayment(signer, { ...request, feeDenom: request.denom }) : client.pay(signer, { ...request, amount: 1000n });
  return result.then(
    ({ state }) => state,
    (error: unknown) => (error instanceof Error && error.name === "PaymentConflictError" ? error.name : String(error)),
  );
});
console.log(JSON.stringify(await Promise.all(results)));
