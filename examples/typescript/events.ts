// Verification of a block's events, and the lookup of a transfer's batch in them.

import { computeHash, computeMerkleRoot, HASH_SIZE, Reader, requireEqual } from "./codec.ts";
import type { BatchHeader, BatchId } from "./proofs.ts";
import { KIND_TRANSFER } from "./transfer.ts";

const EVENT_TRANSACTIONS_INCLUDED = 1;
const EVENT_BATCH_SENT = 2;

/** An Event message in JSON. It has either body or bodyHash, in base64. */
export interface EventMessage {
  kind: number;
  body?: string;
  bodyHash?: string;
}

export function verifyEvents(events: EventMessage[], eventsRoot: Buffer): void {
  const leaves = events.map(({ kind, body, bodyHash }) => {
    const hash = body ? computeHash(Buffer.from(body, "base64")) : Buffer.from(bodyHash ?? "", "base64");
    return Buffer.concat([Buffer.of(kind), hash]);
  });
  requireEqual("events_root", computeMerkleRoot(leaves), eventsRoot);
}

/** Returns the batch that carries the transfer transactionId, according to verified events. */
export function findBatch(events: EventMessage[], transactionId: string): BatchHeader {
  const inclusion = selectBodies(events, EVENT_TRANSACTIONS_INCLUDED)
    .flatMap((reader) => reader.readList(() => readInclusion(reader)))
    .find(({ id, kind }) => id === transactionId && kind === KIND_TRANSFER);
  if (!inclusion) throw new Error(`no transactions_included event has transfer ${transactionId}`);
  const batch = selectBodies(events, EVENT_BATCH_SENT)
    .map(readBatchHeader)
    .find(({ channelId, batchIndex }) => channelId === inclusion.channelId && batchIndex === inclusion.batchIndex);
  if (!batch) throw new Error(`no batch_sent event has transfer ${transactionId}`);
  return batch;
}

function selectBodies(events: EventMessage[], selectedKind: number): Reader[] {
  return events.flatMap(({ kind, body }) => (kind === selectedKind && body ? new Reader(Buffer.from(body, "base64")) : []));
}

function readBatchId(reader: Reader): BatchId {
  return { channelId: reader.readUint(), batchIndex: reader.readUint() };
}

function readInclusion(reader: Reader) {
  return {
    id: reader.readFixed(HASH_SIZE).toString("hex"),
    kind: reader.readByte(),
    ...readBatchId(reader),
    packetIndex: reader.readUint(),
  };
}

function readBatchHeader(reader: Reader): BatchHeader {
  return {
    ...readBatchId(reader),
    ordered: reader.readByte() === 1,
    sourceHeight: reader.readUint(),
    firstSequence: reader.readUint(),
    packetCount: reader.readUint(),
    packetsRoot: reader.readFixed(HASH_SIZE),
  };
}
