// The two wire types of the protobuf messages that headers and ICS-23 proofs contain.

import { concatBytes } from "@noble/hashes/utils.js";
import { encodeBytes, encodeUint, Reader, requireValid } from "./codec.ts";

const WIRE_VARINT = 0;
const WIRE_FIXED64 = 1;
const WIRE_BYTES = 2;
const EMPTY = new Uint8Array();

/** A decoded message. An absent field has its zero value. */
export class Message {
  readonly #integers = new Map<number, bigint>();
  readonly #byteFields: { fieldNumber: number; value: Uint8Array }[] = [];

  constructor(encoded: Uint8Array) {
    for (const reader = new Reader(encoded); reader.remaining.length > 0; ) {
      const tag = reader.readByte();
      const wireType = tag & 7;
      requireValid(tag < 0x80 && (wireType === WIRE_VARINT || wireType === WIRE_BYTES), `protobuf tag ${tag} is not expected`);
      if (wireType === WIRE_VARINT) this.#integers.set(tag >> 3, reader.readUint());
      else this.#byteFields.push({ fieldNumber: tag >> 3, value: reader.readBytes() });
    }
  }

  getInteger(fieldNumber: number): bigint {
    return this.#integers.get(fieldNumber) ?? 0n;
  }

  getBytes(fieldNumber: number): Uint8Array {
    return this.listBytes(fieldNumber).at(-1) ?? EMPTY;
  }

  listBytes(fieldNumber: number): Uint8Array[] {
    return this.#byteFields.filter((field) => field.fieldNumber === fieldNumber).map(({ value }) => value);
  }
}

function encodeField(fieldNumber: number, wireType: number, payload: Uint8Array): Uint8Array {
  return concatBytes(Uint8Array.of((fieldNumber << 3) | wireType), payload);
}

/** Unlike a scalar field, a message field is present even if it is empty. */
export function encodeMessageField(fieldNumber: number, value: Uint8Array): Uint8Array {
  return encodeField(fieldNumber, WIRE_BYTES, encodeBytes(value));
}

export function encodeBytesField(fieldNumber: number, value: Uint8Array): Uint8Array {
  return value.length === 0 ? EMPTY : encodeMessageField(fieldNumber, value);
}

export function encodeIntegerField(fieldNumber: number, value: bigint): Uint8Array {
  return value === 0n ? EMPTY : encodeField(fieldNumber, WIRE_VARINT, encodeUint(value));
}

export function encodeFixed64Field(fieldNumber: number, value: bigint): Uint8Array {
  const payload = new Uint8Array(8);
  new DataView(payload.buffer).setBigUint64(0, value, true);
  return value === 0n ? EMPTY : encodeField(fieldNumber, WIRE_FIXED64, payload);
}
