// Node.js signs and verifies about ten times as fast as the portable library, so its module is used where it exists.

import { base64urlnopad } from "@scure/base";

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
export const nodeCrypto = runtime.process?.getBuiltinModule?.("node:crypto") as NodeCrypto | undefined;

export function describeKey(publicKey: Uint8Array, seed?: Uint8Array): KeyInput {
  return { format: "jwk", key: { kty: "OKP", crv: "Ed25519", x: base64urlnopad.encode(publicKey), ...(seed && { d: base64urlnopad.encode(seed) }) } };
}
