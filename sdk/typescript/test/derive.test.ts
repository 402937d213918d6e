import assert from "node:assert/strict";
import { test } from "node:test";
import { hex } from "@scure/base";
import vectors from "../../../docs/mnemonic-vectors.json" with { type: "json" };
import { createSigner, deriveSeed } from "../src/index.ts";
import { generateMnemonic, restoreSeed } from "../src/mnemonic.ts";

await test("derived keys equal the vectors of SLIP-10, as in the Go SDK", () => {
  const masterSeed = hex.decode("000102030405060708090a0b0c0d0e0f");
  const expectedByPath = {
    m: "2b4be7f19ee27bbf30c667b642d5f4aa69fd169872f8fc3059c08ebae2eb19e7",
    "m/0'": "68e0fe46dfb67e368c75379acec591dad19df3cde26e63b93a8e704f1dade7a3",
    " M/0h/1H ": "b1d0bad404bf35da785a64ca1ac54b2617211d2777696fbffaf208f746ae84f2",
    "m/0'/1'/2'/2'/1000000000'": "8f94d394a8e8fd6b1bc2f3f49f5c47e385281d5c17e65324b0f62483e37e8793",
  };
  for (const [path, expected] of Object.entries(expectedByPath)) assert.equal(hex.encode(deriveSeed(masterSeed, path)), expected);
  for (const path of ["", "0'", "m/", "m/0", "m/-1'", "m/0x1'", "m/2147483648'", "m/1''"]) assert.throws(() => deriveSeed(masterSeed, path), /hardened indexes/, path);
  assert.throws(() => deriveSeed(masterSeed.subarray(1), "m"), /has 15 bytes/);
});

await test("a mnemonic restores the key of the shared vectors", () => {
  for (const { name, input, seed, public_key: publicKey } of vectors.valid) {
    const restored = restoreSeed(input);
    assert.deepEqual([hex.encode(restored), hex.encode(createSigner(restored).publicKey)], [seed, publicKey], name);
  }
});

await test("an invalid mnemonic is refused with its cause", () => {
  for (const { name, input, cause, position } of vectors.invalid) {
    const message = new RegExp(cause === "unknown_word" ? `word ${position} is not in` : cause.replace("_", " "));
    assert.throws(() => restoreSeed(input), { code: "invalid_mnemonic", message }, name);
  }
});

await test("generated mnemonics have 24 words and distinct keys", () => {
  const [first, second] = [generateMnemonic(), generateMnemonic()];
  assert.equal(first.split(" ").length, 24);
  assert.equal(new Set([restoreSeed(first), restoreSeed(first, 1), restoreSeed(second)].map((seed) => hex.encode(seed))).size, 3);
});
