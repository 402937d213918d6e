// The primitive types of docs/encoding.md.

import { equalBytes } from "@noble/curves/utils.js";
import { sha256 } from "@noble/hashes/sha2.js";
import { concatBytes, utf8ToBytes } from "@noble/hashes/utils.js";
import { hex } from "@scure/base";
import { InvalidProofError } from "./errors.ts";

export const HASH_SIZE = 32;
export const ADDRESS_SIZE = 20;
export const PUBLIC_KEY_SIZE = 32;
export const SIGNATURE_SIZE = 64;
export const MAX_HEADER_SIZE = 24 << 10;
const MAX_AMOUNT_SIZE = 32;
const MAX_UINT_SIZE = 10;

// Without ignoreBOM, a memo that starts with U+FEFF would lose it.
const textDecoder = new TextDecoder("utf-8", { fatal: true, ignoreBOM: true });

export function computeHash(...parts: Uint8Array[]): Uint8Array {
  return sha256(concatBytes(...parts));
}

export function requireValid(condition: unknown, message: string): asserts condition {
  if (!condition) throw new InvalidProofError(message);
}

export function requireEqual(field: string, actual: Uint8Array, expected: Uint8Array): void {
  if (equalBytes(actual, expected)) return;
  throw new InvalidProofError(`${field} is ${hex.encode(actual.subarray(0, 2 * expected.length))}, expected ${hex.encode(expected)}`);
}

export function encodeUint(value: bigint): Uint8Array {
  if (value !== BigInt.asUintN(64, value)) throw new RangeError(`uint ${value} does not fit 64 bits`);
  const encoded: number[] = [];
  for (; value >= 0x80n; value >>= 7n) encoded.push(Number(value & 0x7fn) | 0x80);
  return Uint8Array.of(...encoded, Number(value));
}

export function encodeBytes(value: Uint8Array): Uint8Array {
  return concatBytes(encodeUint(BigInt(value.length)), value);
}

export function encodeString(value: string): Uint8Array {
  return encodeBytes(utf8ToBytes(value));
}

export function encodeAmount(value: bigint): Uint8Array {
  if (value !== BigInt.asUintN(8 * MAX_AMOUNT_SIZE, value)) {
    throw new RangeError(`amount ${value} does not fit ${MAX_AMOUNT_SIZE} bytes`);
  }
  const encoded: number[] = [];
  for (; value > 0n; value >>= 8n) encoded.unshift(Number(value & 0xffn));
  return Uint8Array.of(encoded.length, ...encoded);
}

/** Returns the result of readValue, which must consume all of encoded. */
export function decodeWhole<Value>(encoded: Uint8Array, readValue: (reader: Reader) => Value): Value {
  const reader = new Reader(encoded);
  const value = readValue(reader);
  requireValid(reader.remaining.length === 0, `input has ${reader.remaining.length} trailing bytes`);
  return value;
}

/** Decodes consecutive fields without copying, and throws on truncated or non-canonical input. */
export class Reader {
  remaining: Uint8Array;

  constructor(encoded: Uint8Array) {
    this.remaining = encoded;
  }

  readFixed(size: number): Uint8Array {
    requireValid(size <= this.remaining.length, "input ends within a field");
    const field = this.remaining.subarray(0, size);
    this.remaining = this.remaining.subarray(size);
    return field;
  }

  readHash(): Uint8Array {
    return this.readFixed(HASH_SIZE);
  }

  readFormat(expected: string): void {
    requireValid(equalBytes(this.readFixed(expected.length), utf8ToBytes(expected)), `input does not start with ${expected}`);
  }

  readByte(): number {
    return this.readFixed(1)[0];
  }

  readBool(): boolean {
    const byte = this.readByte();
    requireValid(byte <= 1, `bool is ${byte}, expected 0 or 1`);
    return byte === 1;
  }

  readUint(): bigint {
    let value = 0n;
    for (let index = 0; index < MAX_UINT_SIZE; index++) {
      const byte = this.readByte();
      value |= BigInt(byte & 0x7f) << BigInt(7 * index);
      if (byte >= 0x80) continue;
      if ((byte > 0 || index === 0) && value < 1n << 64n) return value;
      break;
    }
    throw new InvalidProofError("uint exceeds 64 bits or is not in its shortest form");
  }

  readAmount(): bigint {
    const digits = this.readFixed(this.readByte());
    requireValid(digits.length <= MAX_AMOUNT_SIZE && digits[0] !== 0, "amount exceeds 256 bits or has a leading zero");
    return BigInt(`0x0${hex.encode(digits)}`);
  }

  readBytes(): Uint8Array {
    return this.readFixed(Number(this.readUint()));
  }

  readString(): string {
    const encoded = this.readBytes();
    try {
      return textDecoder.decode(encoded);
    } catch {
      throw new InvalidProofError("string is not valid UTF-8");
    }
  }

  readList<Element>(maxCount: number, readElement: () => Element): Element[] {
    const count = this.readUint();
    requireValid(count <= maxCount, `list has ${count} elements, expected at most ${maxCount}`);
    return Array.from({ length: Number(count) }, readElement);
  }
}
