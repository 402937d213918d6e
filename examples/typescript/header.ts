// Header verification: the six steps under "Headers" in docs/encoding.md.

import { ed25519 } from "@noble/curves/ed25519.js";

import { computeHash, computeMerkleRoot, HASH_SIZE, Reader, requireEqual } from "./codec.ts";
import { computeBlockHash, decodeMessage, encodeMessage, encodePrecommit, SIGNATURE_PRESENT } from "./consensus.ts";
import type { Messages } from "./consensus.ts";

const PUBLIC_KEY_SIZE = 32;
const TRAILER_TAG = Buffer.of(0xff);
const TRAILER_SIZE = TRAILER_TAG.length + 3 * HASH_SIZE;

export interface Validator {
  publicKey: Buffer;
  power: bigint;
}

export interface VerifiedHeader {
  height: bigint;
  protocolRoot: Buffer;
  balancesRoot: Buffer;
  eventsRoot: Buffer;
  /** The set that signs the next height. */
  nextValidators: Validator[];
}

/** Returns the height that a header claims, without verifying it. */
export function peekHeight(encoded: Buffer): bigint {
  return BigInt(decodeMessage("Header", new Reader(encoded).readBytes()).height);
}

/** Throws unless more than two thirds of the power of trusted finalized the header on ledgerId. */
export function verifyHeader(encoded: Buffer, ledgerId: string, trusted: Validator[]): VerifiedHeader {
  const reader = new Reader(encoded);
  const header = decodeMessage("Header", reader.readBytes());
  const commit = decodeMessage("Commit", reader.readBytes());
  const trailer = reader.readFixed(TRAILER_SIZE);
  const trailerPath = reader.readList(() => reader.readFixed(HASH_SIZE));
  const changedSet = reader.readList(() => ({ publicKey: reader.readFixed(PUBLIC_KEY_SIZE), power: reader.readUint() }));
  reader.requireEnd();

  if (header.chainId !== ledgerId) {
    throw new Error(`chain_id is ${JSON.stringify(header.chainId)}, expected ${ledgerId}`);
  }
  if (commit.height !== header.height) throw new Error(`commit height is ${commit.height}, expected ${header.height}`);
  requireEqual("block_id.hash", decodeMessage("BlockID", commit.blockId).hash, computeBlockHash(header));
  requireEqual("validators_hash", header.validatorsHash, computeValidatorsHash(trusted));
  verifyCommit(commit, ledgerId, trusted);

  const trailerLeaf = computeHash(Buffer.of(0), computeHash(trailer));
  const dataHash = trailerPath.reduce((node, sibling) => computeHash(Buffer.of(1), sibling, node), trailerLeaf);
  requireEqual("data_hash", header.dataHash, dataHash);

  const nextValidators = changedSet.length > 0 ? changedSet : trusted;
  requireEqual("next_validators_hash", header.nextValidatorsHash, computeValidatorsHash(nextValidators));
  return { height: BigInt(header.height), ...decodeTrailer(trailer), nextValidators };
}

function decodeTrailer(trailer: Buffer) {
  const reader = new Reader(trailer);
  requireEqual("trailer tag", reader.readFixed(TRAILER_TAG.length), TRAILER_TAG);
  return {
    protocolRoot: reader.readFixed(HASH_SIZE),
    balancesRoot: reader.readFixed(HASH_SIZE),
    eventsRoot: reader.readFixed(HASH_SIZE),
  };
}

function verifyCommit(commit: Messages["Commit"], ledgerId: string, trusted: Validator[]): void {
  if (commit.signatures.length !== trusted.length) {
    throw new Error(`commit has ${commit.signatures.length} entries, expected ${trusted.length}`);
  }
  let signedPower = 0n;
  let totalPower = 0n;
  for (const [index, validator] of sortForConsensus(trusted).entries()) {
    totalPower += validator.power;
    const { blockIdFlag, timestamp, signature } = commit.signatures[index];
    if (blockIdFlag !== SIGNATURE_PRESENT) continue;
    const precommit = encodePrecommit(ledgerId, commit, timestamp);
    if (!ed25519.verify(signature, precommit, validator.publicKey, { zip215: true })) {
      throw new Error(`commit signature at index ${index} is invalid`);
    }
    signedPower += validator.power;
  }
  if (3n * signedPower <= 2n * totalPower) {
    throw new Error(`commit has power ${signedPower} of ${totalPower}, expected more than two thirds`);
  }
}

/** Orders validators by descending power, then ascending address. */
function sortForConsensus(validators: Validator[]): Validator[] {
  return validators.toSorted(
    (first, second) =>
      Number(second.power - first.power) || Buffer.compare(computeHash(first.publicKey), computeHash(second.publicKey)),
  );
}

function computeValidatorsHash(validators: Validator[]): Buffer {
  return computeMerkleRoot(
    sortForConsensus(validators).map(({ publicKey, power }) =>
      encodeMessage("SimpleValidator", { pubKey: { ed25519: publicKey }, votingPower: power.toString() }),
    ),
  );
}
