// The events of one block, as LedgerService lists them.

import { concatBytes } from "@noble/hashes/utils.js";
import { computeHash, requireEqual } from "./codec.ts";
import type { Endpoint } from "./endpoint.ts";
import { decodeHeader, requireVersion2 } from "./header.ts";
import type { Ledger } from "./ledger.ts";
import { computeMerkleRoot } from "./merkle.ts";
import { type Fields, parseBytes, parseFields, parseList } from "./transport.ts";

/** A list of blocks ends after the one that passes 8 MiB, which adds at most as much, and is in base64. */
export const MAX_EVENTS_SIZE = 24 << 20;

/** Verifies a BlockEvents message. An omitted body is empty. A leaf of events_root names its kind, so no event can be hidden. */
export async function verifyBlockEvents(ledger: Ledger, endpoint: Endpoint, block: Fields, signal: AbortSignal) {
  const header = decodeHeader(parseBytes(block.header));
  requireVersion2(header);
  const events = parseList(block.events, Infinity).map((message, index) => {
    const fields = parseFields(message);
    const body = parseBytes(fields.body);
    const leaf = concatBytes(Uint8Array.of(Number(fields.kind)), body.length > 0 ? computeHash(body) : parseBytes(fields.bodyHash));
    // The kind is read back from the leaf, because that is the value that the root covers.
    return { index, kind: leaf[0], leaf, body };
  });
  requireEqual("events_root", computeMerkleRoot(events.map(({ leaf }) => leaf)), header.trailer.eventsRoot);
  return { header, events, commitTime: await ledger.authenticateHeader(endpoint, header, signal) };
}
