// Key derivation by SLIP-10 for Ed25519.

import { hmac } from "@noble/hashes/hmac.js";
import { sha512 } from "@noble/hashes/sha2.js";
import { concatBytes, utf8ToBytes } from "@noble/hashes/utils.js";
import { RejectionError, sanitizeText } from "./errors.ts";
import { SEED_SIZE } from "./keys.ts";

const MIN_MASTER_SEED_SIZE = 16;
const MAX_MASTER_SEED_SIZE = 64;
const HARDENED_INDEX_BIT = 2 ** 31;

/**
 * Returns the seed for createSigner at path, such as "m/44'/1'/7'", below a masterSeed of 16 to 64 bytes. Ed25519 has
 * only hardened derivation, so each index must end with ', h or H.
 */
export function deriveSeed(masterSeed: Uint8Array, path: string): Uint8Array {
  if (masterSeed.length < MIN_MASTER_SEED_SIZE || masterSeed.length > MAX_MASTER_SEED_SIZE) {
    throw new RejectionError("invalid_field", `masterSeed has ${masterSeed.length} bytes, expected ${MIN_MASTER_SEED_SIZE} to ${MAX_MASTER_SEED_SIZE}`);
  }
  // A node is a private key followed by its chain code.
  let node = hmac(sha512, utf8ToBytes("ed25519 seed"), masterSeed);
  for (const index of parsePath(path)) {
    const message = concatBytes(Uint8Array.of(0), node.subarray(0, SEED_SIZE), new Uint8Array(4));
    new DataView(message.buffer).setUint32(1 + SEED_SIZE, index + HARDENED_INDEX_BIT);
    node = hmac(sha512, node.subarray(SEED_SIZE), message);
  }
  return node.slice(0, SEED_SIZE);
}

function parsePath(path: string): number[] {
  const indexes = (path.match(/\d+/g) ?? []).map(Number);
  if (/^m(\/\d+['h])*$/i.test(path.trim()) && indexes.every((index) => index < HARDENED_INDEX_BIT)) return indexes;
  throw new RejectionError("invalid_field", `path is "${sanitizeText(path)}", expected m and hardened indexes below ${HARDENED_INDEX_BIT}, such as m/44'/1'/7'`);
}
