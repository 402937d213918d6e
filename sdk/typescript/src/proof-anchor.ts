// The anchors of a "PRF3" file, which link each header without votes to a signed one. docs/encoding.md has the layout.

import { hex } from "@scure/base";
import { ACCUMULATOR_KEY, computeTreeRoot, decodeAccumulator, decodeSeal, hashBlockLeaf, SEAL_KEY } from "./accumulator.ts";
import { decodeWhole, type Reader, requireEqual, requireValid } from "./codec.ts";
import { computeBlockHash, decodeHeader, getConsensusTime, getParentHash, type Header, requireVersion2, verifyContent } from "./header.ts";
import { computePathRoot, readPath } from "./merkle.ts";
import type { LedgerConfig } from "./network.ts";
import { verifyEntry } from "./state.ts";

const MAX_LINKS = 4;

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
export function verifyLink(anchor: ProofAnchor, header: Header, ledger: LedgerConfig): { commitTime: number; signed: Header[] } | undefined {
  const blockHash = hex.encode(computeBlockHash(header));
  const link = anchor.links.find(({ successor }) => hex.encode(getParentHash(successor)) === blockHash);
  if (!link) return undefined;
  verifyContent(header, ledger);
  return { commitTime: getConsensusTime(link.successor), signed: verifyPath(anchor, link.successor, link.path) };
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
  const root = computePathRoot(hashBlockLeaf(header), path);
  const tree = decodeAccumulator(verifyValue(accumulator, ACCUMULATOR_KEY));
  const { firstHeight, leafCount } = tree;
  if (header.height >= firstHeight) {
    requireValid(path.leafCount === leafCount && path.index === header.height - firstHeight, `the path is not that of height ${header.height}`);
    requireEqual("the accumulator's root", root, computeTreeRoot(tree));
    return [accumulator.header];
  }
  requireValid(seal, `height ${header.height} precedes the accumulator, and the anchor has no seal`);
  const sealed = decodeSeal(verifyValue(seal, SEAL_KEY));
  requireValid(path.leafCount === sealed.leafCount, "the path has another leaf_count than the seal");
  requireEqual("the seal's root", root, sealed.root);
  return [accumulator.header, seal.header];
}
