/* global AbortSignal, Buffer, console */
import { readFileSync } from "node:fs";
import { Client, parseNetwork } from "./client.mjs";

const client = new Client(parseNetwork(readFileSync("devnet/network.toml", "utf8")));
const encoded = Buffer.from(readFileSync("order.tx", "utf8"), "base64");
const result = client.submitAndWait({ encoded }, { signal: AbortSignal.timeout(220_000) });
console.log(await result.then(({ state }) => state, (error) => `${error.name}: ${error.message}`));
