// Keys, signatures and addresses.

import { ed25519 } from "@noble/curves/ed25519.js";
import { randomBytes } from "@noble/hashes/utils.js";
import { bech32m, hex } from "@scure/base";
import { ADDRESS_SIZE, computeHash, SIGNATURE_SIZE } from "./codec.ts";
import { RejectionError, sanitizeText } from "./errors.ts";
import { describeKey, nodeCrypto } from "./node-crypto.ts";

export const SEED_SIZE = 32;

/** An Ed25519 key. It can stay in WebCrypto or in a hardware wallet. */
export interface Signer {
  publicKey: Uint8Array;
  sign(message: Uint8Array<ArrayBuffer>): Uint8Array | Promise<Uint8Array>;
}

export function generateSeed(): Uint8Array {
  return randomBytes(SEED_SIZE);
}

export function createSigner(seed: Uint8Array): Signer {
  const ownSeed = Uint8Array.from(seed);
  const publicKey = ed25519.getPublicKey(seed);
  const native = nodeCrypto;
  if (!native) return { publicKey, sign: (message) => ed25519.sign(message, ownSeed) };
  const privateKey = native.createPrivateKey(describeKey(publicKey, ownSeed));
  return { publicKey, sign: (message) => Uint8Array.from(native.sign(null, message, privateKey)) };
}

/** Returns the signer of an unencrypted key file of the command line. */
export function parseKeyFile(text: string): Signer {
  // The error of JSON.parse would quote the file, and with it the seed.
  const seed = /"seed"\s*:\s*"([0-9a-f]{64})"/i.exec(text)?.[1];
  if (!seed) throw new RejectionError("invalid_field", "the key file has no unencrypted seed");
  return createSigner(hex.decode(seed));
}

export function getAddress(ledgerId: string, publicKey: Uint8Array): string {
  return formatAddress(ledgerId, computeHash(publicKey).subarray(0, ADDRESS_SIZE));
}

export function formatAddress(ledgerId: string, address: Uint8Array): string {
  return bech32m.encode(ledgerId, bech32m.toWords(address));
}

export function parseAddress(text: string): { ledgerId: string; address: Uint8Array } {
  const decoded = bech32m.decodeUnsafe(text.trim()) as ReturnType<typeof bech32m.decode> | undefined;
  const address = decoded && (bech32m.fromWordsUnsafe(decoded.words) as Uint8Array | undefined);
  if (!decoded || address?.length !== ADDRESS_SIZE) {
    throw new RejectionError("invalid_field", `"${sanitizeText(text)}" is not an address with a valid checksum; check it for a typo`);
  }
  return { ledgerId: decoded.prefix, address };
}

/** Follows ZIP 215, as the ledgers do. Node.js accepts a subset of those signatures, so only its acceptance is final. */
export function isValidSignature(publicKey: Uint8Array, message: Uint8Array, signature: Uint8Array): boolean {
  if (signature.length !== SIGNATURE_SIZE) return false;
  return !!nodeCrypto?.verify(null, message, describeKey(publicKey), signature) || ed25519.verify(signature, message, publicKey, { zip215: true });
}
