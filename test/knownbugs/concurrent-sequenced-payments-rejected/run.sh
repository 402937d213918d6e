#!/usr/bin/env bash
# Payments with consecutive account sequences all execute if one client submits them in order, without awaiting each.
# CONTROL=1 signs them without sequences.
# shellcheck source-path=SCRIPTDIR source=../common.sh
. "$(dirname "$0")/../common.sh"
mkdir -p package/sdk && cp "$checkout"/{package.json,package-lock.json,tsconfig.json} package/ && cp -r "$checkout/sdk/typescript" package/sdk/
(cd package && npm ci --ignore-scripts && node_modules/.bin/esbuild sdk/typescript/src/index.ts --bundle --format=esm --outfile=../client.mjs) \
  >npm.log 2>&1 || fail_setup "the TypeScript client does not build"
cat >pay.mjs <<'END'
import { readFileSync } from "node:fs";
import { Client, getAddress, parseKeyFile, parseNetwork } from "./client.mjs";

const client = new Client(parseNetwork(readFileSync("devnet/network.toml", "utf8")));
const [alice, bob] = ["alice", "bob"].map((name) => parseKeyFile(readFileSync(`devnet/keys/${name}.key`, "utf8")));
const request = { receiver: getAddress("kestrel", bob.publicKey), denom: "uusd", amount: 1n };
const transactions = [];
for (let sequence = 0n; sequence < 500n; sequence++) {
  transactions.push(await client.signSend(alice, process.argv[2] === "1" ? request : { ...request, sequence }));
}
const results = await Promise.all(transactions.map((signed) => client.submitAndWait(signed).then(({ state }) => state, ({ code }) => code)));
if (results.some((result) => result !== "executed" && result !== "wrong_sequence")) throw new Error(`results are ${[...new Set(results)]}`);
console.log(String(results.filter((result) => result === "wrong_sequence").length));
END
start_devnet --gateways 3 --block-intervals 2s,12s
rejected_count=$(timeout 200 node pay.mjs "$CONTROL") || fail_setup "pay.mjs"
[ "$rejected_count" = 0 ] || report_bug "$rejected_count of 500 payments that were submitted in order ended with wrong_sequence"
report_pass "all 500 payments are executed"
