// Proofs of state entries.

import assert from "node:assert/strict";
import { test } from "node:test";
import { concatBytes } from "@noble/hashes/utils.js";
import { computeHash, encodeBytes } from "../src/codec.ts";
import { hashLeaf } from "../src/merkle.ts";
import { PARAMETERS_KEY, verifyEntry } from "../src/state.ts";

/** Verifies the only entry of a tree, with a proof that embeds the value, as those of a validator do. */
function verifyValue(valueSize: number): void {
  const value = new Uint8Array(valueSize);
  const root = hashLeaf(encodeBytes(PARAMETERS_KEY), encodeBytes(computeHash(value)));
  const existence = concatBytes(Uint8Array.of(0x12), encodeBytes(value));
  verifyEntry(root, { key: PARAMETERS_KEY, value }, concatBytes(Uint8Array.of(0x0a), encodeBytes(existence)));
}

await test("the largest state entry is provable", () => {
  verifyValue(64 << 10);
  assert.throws(() => {
    verifyValue(80 << 10);
  }, /expected at most/);
});
