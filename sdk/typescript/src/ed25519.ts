// Ed25519. Node.js signs and verifies about ten times as fast as the portable library, so its module is used where it exists.

import { ed25519 } from "@noble/curves/ed25519.js";
import { base64urlnopad } from "@scure/base";
import { SIGNATURE_SIZE } from "./codec.ts";

interface KeyInput {
  format: "jwk";
  key: { kty: "OKP"; crv: "Ed25519"; x: string; d?: string };
}

/** The part of node:crypto that is used here. An import would break browsers and their bundlers. */
interface NodeCrypto {
  createPrivateKey(input: KeyInput): object;
  sign(algorithm: null, message: Uint8Array, key: object): Uint8Array;
  verify(algorithm: null, message: Uint8Array, key: KeyInput, signature: Uint8Array): boolean;
}

const runtime = globalThis as { process?: { getBuiltinModule?: (name: string) => unknown } };
const nodeCrypto = runtime.process?.getBuiltinModule?.("node:crypto") as NodeCrypto | undefined;

function describeKey(publicKey: Uint8Array, seed?: Uint8Array): KeyInput {
  return { format: "jwk", key: { kty: "OKP", crv: "Ed25519", x: base64urlnopad.encode(publicKey), ...(seed && { d: base64urlnopad.encode(seed) }) } };
}

export function createKeyPair(seed: Uint8Array): { publicKey: Uint8Array; sign: (message: Uint8Array) => Uint8Array } {
  const ownSeed = Uint8Array.from(seed);
  const publicKey = ed25519.getPublicKey(seed);
  if (!nodeCrypto) return { publicKey, sign: (message) => ed25519.sign(message, ownSeed) };
  const privateKey = nodeCrypto.createPrivateKey(describeKey(publicKey, ownSeed));
  return { publicKey, sign: (message) => Uint8Array.from(nodeCrypto.sign(null, message, privateKey)) };
}

/** Follows ZIP 215, as the ledgers do. Node.js accepts a subset of those signatures, so only its acceptance is final. */
export function isValidSignature(publicKey: Uint8Array, message: Uint8Array, signature: Uint8Array): boolean {
  if (signature.length !== SIGNATURE_SIZE) return false;
  return !!nodeCrypto?.verify(null, message, describeKey(publicKey), signature) || ed25519.verify(signature, message, publicKey, { zip215: true });
}
