// The files are those of the Go SDK's TestCurrentNetworkFileVerifiesAnOldPayment: a retired set signed the transfer's blocks.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { hex } from "@scure/base";
import { parseNetwork, verifyProofFile } from "../src/index.ts";

const readText = (name: string) => readFileSync(new URL(`testdata/${name}`, import.meta.url), "utf8");
const network = parseNetwork(readText("anchored-network.toml"));
const contents = hex.decode(readText("anchored-proof.hex").trim());

await test("a network file with the current set verifies an anchored proof", () => {
  const verified = verifyProofFile(network, contents);
  assert.equal(verified.state, "acknowledged");
  assert.equal(verified.signers.length, 1);
  assert.ok(verified.signers[0].height > (verified.outcome?.height ?? 0n));
});

await test("no changed byte of an anchored proof changes its result", () => {
  const expected = verifyProofFile(network, contents);
  for (let index = 0; index < contents.length; index += 7) {
    let verified;
    try {
      verified = verifyProofFile(network, contents.with(index, contents[index] ^ 1));
    } catch {
      continue;
    }
    assert.deepEqual(verified, expected, `byte ${index}`);
  }
});
