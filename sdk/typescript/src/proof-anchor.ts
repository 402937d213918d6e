// The anchors of a "PRF3" file, which link each header without votes to a signed one. docs/encoding.md has the layout.

import { concatBytes } from "@noble/hashes/utils.js";
import { hex } from "@scure/base";
import { computeHash, decodeWhole, type Reader, requireEqual, requireValid } from "./codec.ts";
import { computeBlockHash, decodeHeader, getParentHash, type Header, requireVersion2 } from "./header.ts";
import { computePathRoot, hashChildren, hashLeaf, readPath } from "./merkle.ts";
import { Message } from "./protobuf.ts";
import { verifyEntry } from "./state.ts";

const ACCUMULATOR_KEY = Uint8Array.of(17);
const SEAL_KEY = Uint8Array.of(18);
const MAX_LINKS = 4;
const MAX_PEAKS = 64;
const TIME_FIELD = 4;
const DATA_HASH_FIELD = 7;

interface StateProof {
  header: Header;
  value: Uint8Array;
  proof: Uint8Array;
}

export interface ProofAnchor {
  accumulator: StateProof;
  seal?: StateProof;
  links: { successor: Header; path: Uint8Array }[];
}

/** Reads an optional anchor, and verifies nothing. */
export function readAnchor(reader: Reader): ProofAnchor | undefined {
  if (!reader.readBool()) return undefined;
  const readStateProof = () => ({ header: decodeHeader(reader.readBytes()), value: reader.readBytes(), proof: reader.readBytes() });
  return {
    accumulator: readStateProof(),
    seal: reader.readBool() ? readStateProof() : undefined,
    links: reader.readList(MAX_LINKS, () => ({ successor: decodeHeader(reader.readBytes()), path: reader.readBytes() })),
  };
}

/**
 * Returns undefined if anchor has no link to header. Otherwise it verifies that link, and returns the commit time of
 * header in Unix milliseconds, and the headers whose signatures the caller must verify.
 */
export function verifyLink(anchor: ProofAnchor, header: Header): { commitTime: number; signed: Header[] } | undefined {
  const blockHash = hex.encode(computeBlockHash(header));
  const link = anchor.links.find(({ successor }) => hex.encode(getParentHash(successor)) === blockHash);
  if (!link) return undefined;
  const dataHash = header.trailerPath.reduce((node, sibling) => hashChildren(sibling, node), hashLeaf(computeHash(header.encodedTrailer)));
  requireEqual("data_hash", header.consensus.getBytes(DATA_HASH_FIELD), dataHash);
  const time = new Message(link.successor.consensus.getBytes(TIME_FIELD));
  return { commitTime: Number(time.getInteger(1)) * 1e3 + Number(time.getInteger(2)) / 1e6, signed: verifyPath(anchor, link.successor, link.path) };
}

function verifyValue({ header, value, proof }: StateProof, key: Uint8Array): Uint8Array {
  requireVersion2(header);
  verifyEntry(header.trailer.protocolRoot, { key, value }, proof);
  return value;
}

function verifyPath({ accumulator, seal }: ProofAnchor, header: Header, encodedPath: Uint8Array): Header[] {
  if (encodedPath.length === 0) {
    requireEqual("successor", computeBlockHash(header), computeBlockHash(accumulator.header));
    return [accumulator.header];
  }
  const path = decodeWhole(encodedPath, readPath);
  const height = new Uint8Array(8);
  new DataView(height.buffer).setBigUint64(0, header.height);
  const root = computePathRoot(hashLeaf(concatBytes(height, computeBlockHash(header))), path);
  const { firstHeight, leafCount, peaks } = decodeWhole(verifyValue(accumulator, ACCUMULATOR_KEY), (reader) => ({
    firstHeight: reader.readUint(),
    leafCount: reader.readUint(),
    peaks: reader.readList(MAX_PEAKS, () => reader.readHash()),
  }));
  if (header.height >= firstHeight) {
    requireValid(path.leafCount === leafCount && path.index === header.height - firstHeight, `the path is not that of height ${header.height}`);
    requireEqual("the accumulator's root", root, peaks.reduceRight((node, peak) => hashChildren(peak, node)));
    return [accumulator.header];
  }
  requireValid(seal, `height ${header.height} precedes the accumulator, and the anchor has no seal`);
  decodeWhole(verifyValue(seal, SEAL_KEY), (reader) => {
    requireValid(path.leafCount === reader.readUint(), "the path has another leaf_count than the seal");
    requireEqual("the seal's root", root, reader.readHash());
  });
  return [accumulator.header, seal.header];
}
