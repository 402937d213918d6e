import { concatBytes } from "@noble/hashes/utils.js";
import { hex } from "@scure/base";
import { computeHash, PUBLIC_KEY_SIZE, type Reader } from "./codec.ts";
import { computeMerkleRoot } from "./merkle.ts";
import { encodeBytesField, encodeIntegerField, encodeMessageField } from "./protobuf.ts";

export const MAX_VALIDATORS = 100;
const MAX_POWER = 1n << 40n;

export interface Validator {
  /** In lowercase hexadecimal. */
  publicKey: string;
  power: bigint;
}

export class ValidatorSet {
  /** In the order of a commit: by descending power, then ascending address. */
  readonly members: Validator[];
  /** The hexadecimal hash by which headers name the set. */
  readonly hash: string;

  constructor(members: Validator[]) {
    this.members = members
      .map((member) => ({ member, address: hex.encode(computeHash(hex.decode(member.publicKey))) }))
      .sort((first, second) => Number(second.member.power - first.member.power) || (first.address < second.address ? -1 : 1))
      .map(({ member }) => member);
    const encodeMember = ({ publicKey, power }: Validator) =>
      concatBytes(encodeMessageField(1, encodeBytesField(1, hex.decode(publicKey))), encodeIntegerField(2, power));
    this.hash = hex.encode(computeMerkleRoot(this.members.map(encodeMember)));
  }

  /** Reports whether the members among publicKeys hold more than thirds / 3 of the power. Each counts once. */
  exceedsThirds(thirds: 1n | 2n, publicKeys: string[]): boolean {
    const sumPower = (members: Validator[]) => members.reduce((sum, { power }) => sum + power, 0n);
    return 3n * sumPower(this.members.filter(({ publicKey }) => publicKeys.includes(publicKey))) > thirds * sumPower(this.members);
  }
}

export function isValidSet(members: Validator[]): boolean {
  const distinctCount = new Set(members.map(({ publicKey }) => publicKey)).size;
  const hasValidSize = members.length >= 1 && members.length <= MAX_VALIDATORS && distinctCount === members.length;
  return hasValidSize && members.every(({ power }) => power >= 1n && power <= MAX_POWER);
}

export function readValidators(reader: Reader): Validator[] {
  return reader.readList(MAX_VALIDATORS, () => ({ publicKey: hex.encode(reader.readFixed(PUBLIC_KEY_SIZE)), power: reader.readUint() }));
}
