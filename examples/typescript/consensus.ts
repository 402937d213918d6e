// CometBFT's protobuf messages, and the hashes and sign bytes derived from them.

import { fileURLToPath } from "node:url";

import protobuf from "protobufjs";

import { computeMerkleRoot } from "./codec.ts";

const schema = protobuf.loadSync(fileURLToPath(new URL("consensus.proto", import.meta.url)));
const VOTE_TYPE_PRECOMMIT = 2;
export const SIGNATURE_PRESENT = 2;

/** Fields 6 to 14 of Header. */
const HASH_FIELDS = [
  "lastCommitHash",
  "dataHash",
  "validatorsHash",
  "nextValidatorsHash",
  "consensusHash",
  "appHash",
  "lastResultsHash",
  "evidenceHash",
  "proposerAddress",
] as const;

export interface Messages {
  Header: Record<"version" | "time" | "lastBlockId" | (typeof HASH_FIELDS)[number], Uint8Array> & {
    chainId: string;
    height: string;
  };
  BlockID: { hash: Uint8Array };
  Commit: {
    height: string;
    round: number;
    blockId: Uint8Array;
    signatures: { blockIdFlag: number; timestamp: Uint8Array; signature: Uint8Array }[];
  };
}

export function decodeMessage<Name extends keyof Messages>(name: Name, encoded: Uint8Array): Messages[Name] {
  const type = schema.lookupType(name);
  return type.toObject(type.decode(encoded), { longs: String, defaults: true }) as Messages[Name];
}

export function encodeMessage(name: string, fields: Record<string, unknown>): Uint8Array {
  const type = schema.lookupType(name);
  return type.encode(type.fromObject(fields)).finish();
}

export function computeBlockHash(header: Messages["Header"]): Buffer {
  return computeMerkleRoot([
    header.version,
    encodeMessage("BytesValue", { value: Buffer.from(header.chainId) }),
    encodeMessage("Int64Value", { value: header.height }),
    header.time,
    header.lastBlockId,
    ...HASH_FIELDS.map((field) => encodeMessage("BytesValue", { value: header[field] })),
  ]);
}

/** Returns the bytes that a validator signed at timestamp to precommit the block of commit. */
export function encodePrecommit(chainId: string, commit: Messages["Commit"], timestamp: Uint8Array): Uint8Array {
  const { height, round, blockId } = commit;
  const vote = encodeMessage("CanonicalVote", { type: VOTE_TYPE_PRECOMMIT, height, round, blockId, timestamp, chainId });
  return protobuf.Writer.create().bytes(vote).finish();
}
