// The primitive types of docs/encoding.md.

import { createHash } from "node:crypto";

import { bech32m } from "@scure/base";

export const HASH_SIZE = 32;
export const ADDRESS_SIZE = 20;
const MAX_AMOUNT_SIZE = 32;

export function computeHash(...parts: Uint8Array[]): Buffer {
  return createHash("sha256").update(Buffer.concat(parts)).digest();
}

/** Returns the RFC 6962 root of leaves. */
export function computeMerkleRoot(leaves: Uint8Array[]): Buffer {
  if (leaves.length === 0) return computeHash();
  if (leaves.length === 1) return computeHash(Buffer.of(0), leaves[0]);
  const leftCount = 2 ** (31 - Math.clz32(leaves.length - 1));
  const left = computeMerkleRoot(leaves.slice(0, leftCount));
  return computeHash(Buffer.of(1), left, computeMerkleRoot(leaves.slice(leftCount)));
}

export function requireEqual(field: string, actual: Uint8Array, expected: Uint8Array): void {
  if (Buffer.compare(actual, expected) === 0) return;
  const [actualHex, expectedHex] = [actual, expected].map((value) => Buffer.from(value).toString("hex"));
  throw new Error(`${field} is ${actualHex}, expected ${expectedHex}`);
}

export function encodeUint(value: bigint): Buffer {
  if (value !== BigInt.asUintN(64, value)) throw new RangeError(`uint ${value} does not fit 64 bits`);
  const encoded: number[] = [];
  for (; value >= 0x80n; value >>= 7n) encoded.push(Number(value & 0x7fn) | 0x80);
  return Buffer.of(...encoded, Number(value));
}

export function encodeString(value: string): Buffer {
  return Buffer.concat([encodeUint(BigInt(Buffer.byteLength(value))), Buffer.from(value)]);
}

export function encodeAmount(value: bigint): Buffer {
  if (value !== BigInt.asUintN(8 * MAX_AMOUNT_SIZE, value)) {
    throw new RangeError(`amount ${value} does not fit ${MAX_AMOUNT_SIZE} bytes`);
  }
  const encoded: number[] = [];
  for (; value > 0n; value >>= 8n) encoded.unshift(Number(value & 0xffn));
  return Buffer.of(encoded.length, ...encoded);
}

/** Returns the binary form of address, which must belong to ledgerId. */
export function parseAddress(address: string, ledgerId: string): Buffer {
  const { prefix, words } = bech32m.decode(address as `${string}1${string}`);
  if (prefix !== ledgerId) throw new Error(`address ${address} has prefix ${prefix}, expected ${ledgerId}`);
  const decoded = Buffer.from(bech32m.fromWords(words));
  if (decoded.length !== ADDRESS_SIZE) {
    throw new Error(`address ${address} has ${decoded.length} bytes, expected ${ADDRESS_SIZE}`);
  }
  return decoded;
}

/** Decodes consecutive fields, and throws on truncated or non-canonical input. */
export class Reader {
  #remaining: Buffer;

  constructor(encoded: Buffer) {
    this.#remaining = encoded;
  }

  readFixed(size: number): Buffer {
    if (size > this.#remaining.length) {
      throw new RangeError(`field needs ${size} bytes, but ${this.#remaining.length} remain`);
    }
    const field = this.#remaining.subarray(0, size);
    this.#remaining = this.#remaining.subarray(size);
    return field;
  }

  readByte(): number {
    return this.readFixed(1)[0];
  }

  readUint(): bigint {
    let value = 0n;
    for (let size = 1; size <= 10; size++) {
      const byte = this.readByte();
      value |= BigInt(byte & 0x7f) << BigInt(7 * (size - 1));
      if (byte >= 0x80) continue;
      if (encodeUint(value).length === size) return value;
      break;
    }
    throw new RangeError(`uint ${value} is not in its shortest form`);
  }

  readBytes(): Buffer {
    return this.readFixed(Number(this.readUint()));
  }

  readList<Element>(readElement: () => Element): Element[] {
    const elements: Element[] = [];
    for (let count = this.readUint(); count > 0n; count--) elements.push(readElement());
    return elements;
  }

  requireEnd(): void {
    if (this.#remaining.length > 0) throw new RangeError(`input has ${this.#remaining.length} trailing bytes`);
  }
}
