// Header verification: the six steps under "Headers" in docs/encoding.md. docs/consensus.proto has the field numbers.

import { concatBytes, utf8ToBytes } from "@noble/hashes/utils.js";
import { hex } from "@scure/base";
import { computeHash, decodeWhole, encodeBytes, MAX_HEADER_SIZE, type Reader, requireEqual, requireValid } from "./codec.ts";
import { isValidSignature } from "./keys.ts";
import { Memo } from "./memo.ts";
import { computeMerkleRoot, hashChildren, hashLeaf, MAX_PATH_LENGTH } from "./merkle.ts";
import { computeChainId, type LedgerConfig } from "./network.ts";
import { encodeBytesField, encodeFixed64Field, encodeIntegerField, encodeMessageField, Message } from "./protobuf.ts";
import { parseBytes } from "./transport.ts";
import { isValidSet, readValidators, type Validator, ValidatorSet } from "./validators.ts";

const HEADER = { version: 1, chainId: 2, height: 3, time: 4, lastBlockId: 5, dataHash: 7, validatorsHash: 8, nextValidatorsHash: 9 };
const HEADER_BYTES_FIELDS = [6, 7, 8, 9, 10, 11, 12, 13, 14];
const COMMIT = { height: 1, round: 2, blockId: 3, signatures: 4 };
const COMMIT_SIGNATURE = { flag: 1, timestamp: 3, signature: 4 };
const TIMESTAMP = { seconds: 1, nanoseconds: 2 };
const FLAG_PRESENT = 2n;
const VOTE_TYPE_PRECOMMIT = 2n;
const TRAILER_TAG_VERSION_1 = 0xff;
const TRAILER_TAG_VERSION_2 = 0xfe;
const MAX_DECODED_HEADERS = 32;

/** Concurrent calls get the same few headers. Decoding trusts nothing, so all clients share the results. */
const decodedHeaders = new Memo<Header>(MAX_DECODED_HEADERS);
const commitTimes = new WeakMap<Message, number>();

export interface Trailer {
  protocolRoot: Uint8Array;
  balancesRoot: Uint8Array;
  eventsRoot: Uint8Array;
  networkId: Uint8Array;
  entriesRoot: Uint8Array;
  setChainHash: Uint8Array;
  recoveryId: Uint8Array;
  activationHeight: bigint;
  maxTransactionsPerSecond: bigint;
}

/** Until verifyHeader succeeds, none of it can be trusted. */
export interface Header {
  encoded: Uint8Array;
  height: bigint;
  validatorsHash: string;
  nextValidatorsHash: string;
  /** Absent in a version 1 header, which serves only as a change of the validator set. */
  trailer?: Trailer;
  consensus: Message;
  commit: Message;
  encodedTrailer: Uint8Array;
  trailerPath: Uint8Array[];
  encodedNextValidators: Uint8Array;
  /** Empty unless the set changes. */
  nextValidators: Validator[];
}

/** A version 2 header that a trusted set has signed. */
export interface TrustedHeader extends Header {
  trailer: Trailer;
}

export function decodeHeader(encoded: Uint8Array): Header {
  requireValid(encoded.length <= MAX_HEADER_SIZE, `header has ${encoded.length} bytes, expected at most ${MAX_HEADER_SIZE}`);
  return decodeWhole(encoded, (reader) => {
    const consensus = new Message(reader.readBytes());
    const commit = new Message(reader.readBytes());
    const fromTrailer = reader.remaining;
    return {
      encoded,
      height: consensus.getInteger(HEADER.height),
      validatorsHash: hex.encode(decodeWhole(consensus.getBytes(HEADER.validatorsHash), (field) => field.readHash())),
      nextValidatorsHash: hex.encode(decodeWhole(consensus.getBytes(HEADER.nextValidatorsHash), (field) => field.readHash())),
      consensus,
      commit,
      trailer: readTrailer(reader),
      encodedTrailer: fromTrailer.subarray(0, fromTrailer.length - reader.remaining.length),
      trailerPath: reader.readList(MAX_PATH_LENGTH, () => reader.readHash()),
      encodedNextValidators: reader.remaining,
      nextValidators: readValidators(reader),
    };
  });
}

/** Decodes a version 2 header in base64. The caller must verify the result, and must not modify it. */
export function parseTrustedHeader(text: unknown = ""): TrustedHeader {
  requireValid(typeof text === "string", "header is not a string");
  const header = decodedHeaders.getOrCompute(text, () => decodeHeader(parseBytes(text)));
  requireVersion2(header);
  return header;
}

function readTrailer(reader: Reader): Trailer | undefined {
  const tag = reader.readByte();
  const roots = { protocolRoot: reader.readHash(), balancesRoot: reader.readHash(), eventsRoot: reader.readHash() };
  if (tag === TRAILER_TAG_VERSION_1) return undefined;
  requireValid(tag === TRAILER_TAG_VERSION_2, `trailer has tag ${tag}, which is not of protocol version 1 or 2`);
  return {
    ...roots,
    networkId: reader.readHash(),
    entriesRoot: reader.readHash(),
    setChainHash: reader.readHash(),
    recoveryId: reader.readHash(),
    activationHeight: reader.readUint(),
    maxTransactionsPerSecond: reader.readUint(),
  };
}

export function requireVersion2(header: Header): asserts header is TrustedHeader {
  requireValid(header.trailer, `block ${header.height} has protocol version 1, but this client needs version 2`);
}

export function computeBlockHash({ consensus, height }: Header): Uint8Array {
  return computeMerkleRoot([
    consensus.getBytes(HEADER.version),
    encodeBytesField(1, consensus.getBytes(HEADER.chainId)),
    encodeIntegerField(1, height),
    consensus.getBytes(HEADER.time),
    consensus.getBytes(HEADER.lastBlockId),
    ...HEADER_BYTES_FIELDS.map((fieldNumber) => encodeBytesField(1, consensus.getBytes(fieldNumber))),
  ]);
}

export function getParentHash({ consensus }: Header): Uint8Array {
  return new Message(consensus.getBytes(HEADER.lastBlockId)).getBytes(1);
}

/** Returns the commit time of the previous block, in Unix milliseconds. Unlike the votes, the block hash covers it. */
export function getConsensusTime({ consensus }: Header): number {
  return decodeTimestamp(consensus.getBytes(HEADER.time));
}

/** Returns the median time of the votes of a verified header, in Unix milliseconds. */
export function getCommitTime(header: Header): number {
  const time = commitTimes.get(header.commit) ?? computeCommitTime(header.commit) ?? getConsensusTime(header);
  commitTimes.set(header.commit, time);
  return time;
}

function decodeTimestamp(encoded: Uint8Array): number {
  const timestamp = new Message(encoded);
  return Number(timestamp.getInteger(TIMESTAMP.seconds)) * 1e3 + Number(timestamp.getInteger(TIMESTAMP.nanoseconds)) / 1e6;
}

function computeCommitTime(commit: Message): number | undefined {
  const times = commit
    .listBytes(COMMIT.signatures)
    .map((entry) => new Message(entry))
    .filter((entry) => entry.getInteger(COMMIT_SIGNATURE.flag) === FLAG_PRESENT)
    .map((entry) => decodeTimestamp(entry.getBytes(COMMIT_SIGNATURE.timestamp)));
  return times.toSorted((first, second) => first - second)[times.length >> 1];
}

/** Throws unless more than two thirds of signers finalized header on ledger. Returns the public keys that voted. */
export function verifyHeader(header: Header, ledger: LedgerConfig, signers: ValidatorSet): string[] {
  verifyContent(header, ledger);
  requireValid(header.validatorsHash === signers.hash, `validators_hash is ${header.validatorsHash}, expected ${signers.hash}`);
  return verifyCommit(header, signers);
}

/** Is verifyHeader without the votes: it checks that the block hash binds every other part of header. */
export function verifyContent(header: Header, ledger: LedgerConfig): void {
  const { consensus, commit, trailer, height } = header;
  if (trailer) {
    requireEqual("network_id", trailer.networkId, hex.decode(ledger.networkId));
    const { activationHeight } = trailer;
    requireValid(activationHeight >= 1n && activationHeight <= height, `activation_height is ${activationHeight}, expected 1 to ${height}`);
  } else {
    requireValid(ledger.genesisVersion === 1, `block ${height} has protocol version 1, which this network never ran`);
  }
  requireEqual("chain_id", consensus.getBytes(HEADER.chainId), utf8ToBytes(computeChainId(ledger)));
  requireValid(commit.getInteger(COMMIT.height) === height, `commit is not of height ${height}`);
  requireEqual("block_id.hash", new Message(commit.getBytes(COMMIT.blockId)).getBytes(1), computeBlockHash(header));

  const dataHash = header.trailerPath.reduce((node, sibling) => hashChildren(sibling, node), hashLeaf(computeHash(header.encodedTrailer)));
  requireEqual("data_hash", consensus.getBytes(HEADER.dataHash), dataHash);
  const { nextValidators, nextValidatorsHash } = header;
  const isNextSetValid =
    nextValidatorsHash === header.validatorsHash
      ? nextValidators.length === 0
      : isValidSet(nextValidators) && new ValidatorSet(nextValidators).hash === nextValidatorsHash;
  requireValid(isNextSetValid, "next_validators does not match next_validators_hash");
}

function verifyCommit({ consensus, commit, height }: Header, signers: ValidatorSet): string[] {
  const entries = commit.listBytes(COMMIT.signatures);
  requireValid(entries.length === signers.members.length, `commit has ${entries.length} entries, expected ${signers.members.length}`);
  const voters = signers.members.flatMap(({ publicKey }, index) => {
    const entry = new Message(entries[index]);
    if (entry.getInteger(COMMIT_SIGNATURE.flag) !== FLAG_PRESENT) return [];
    const canonicalVote = concatBytes(
      encodeIntegerField(1, VOTE_TYPE_PRECOMMIT),
      encodeFixed64Field(2, height),
      encodeFixed64Field(3, commit.getInteger(COMMIT.round)),
      encodeMessageField(4, commit.getBytes(COMMIT.blockId)),
      encodeMessageField(5, entry.getBytes(COMMIT_SIGNATURE.timestamp)),
      encodeBytesField(6, consensus.getBytes(HEADER.chainId)),
    );
    const isValid = isValidSignature(hex.decode(publicKey), encodeBytes(canonicalVote), entry.getBytes(COMMIT_SIGNATURE.signature));
    requireValid(isValid, `commit signature at index ${index} is invalid`);
    return publicKey;
  });
  requireValid(signers.exceedsThirds(2n, voters), "commit does not have more than two thirds of the voting power");
  return voters;
}
