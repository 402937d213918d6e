// The steps under "Transfer proofs" in docs/encoding.md.

import { hex } from "@scure/base";
import { ADDRESS_SIZE, decodeWhole, Reader, requireEqual, requireValid } from "./codec.ts";
import { findDeclineCause, INBOUND_HISTORY_KEY } from "./decline.ts";
import { decodeHeader, getCommitTime, parseTrustedHeader, requireVersion2, type TrustedHeader } from "./header.ts";
import { formatAddress } from "./keys.ts";
import { computePathRoot, hashLeaf, type MerklePath, readPath } from "./merkle.ts";
import { OPERATION } from "./operation.ts";
import { verifyEntry } from "./state.ts";
import type { Decline, ProvenPayment, State, Status } from "./status.ts";

export const EVENT = { transactionsIncluded: 1, batchSent: 2, batchReceived: 3, batchSettled: 4, sendsExecuted: 6, blockSummary: 7, paymentsRecorded: 11 };

interface LeafProof {
  leaf: Uint8Array;
  path: MerklePath;
}

export interface Route {
  sourceId: string;
  destinationId: string;
}

/** Identifies the packet of a transfer in later events. */
export interface PacketLocation {
  streamId: bigint;
  batchIndex: bigint;
  batchHeader: Uint8Array;
  packetIndex: number;
}

/** What a transfer proof shows, provided that each of its headers is authentic. */
export interface ConditionalStatus {
  status: Status;
  headers: { ledgerId: string; header: TrustedHeader }[];
  /** Is set for a transfer. */
  location?: PacketLocation;
}

/**
 * Maps a transfer proof to the state that it shows. It checks everything except the headers, which the caller must verify.
 * headerSlots has the headers, in base64, that a proof from a socket may name by their index.
 */
export function readTransferProof(encoded: Uint8Array, route: Route & { destinationIntervalMs: number }, headerSlots: readonly unknown[] = []): ConditionalStatus {
  return decodeWhole(encoded, (reader) => {
    reader.readFormat("PRP1");
    const header = readHeader(reader, headerSlots);
    const inclusion = readEntry(reader, header, EVENT.transactionsIncluded).entry;
    const id = inclusion.readHash();
    const operation = inclusion.readByte();
    const state = operation === OPERATION.cancelPayment ? "cancelled" : "executed";
    const status: Status = { id: hex.encode(id), state, included: { ledgerId: route.sourceId, height: header.height } };
    const headers = [{ ledgerId: route.sourceId, header }];
    const hasPayment = operation === OPERATION.transfer || operation === OPERATION.send;
    requireValid(reader.readBool() === hasPayment, `the presence of a payment does not match operation ${operation}`);

    if (operation === OPERATION.send) {
      const send = readEntry(reader, header, EVENT.sendsExecuted).entry;
      requireEqual("ID of the send", send.readHash(), id);
      status.payment = readPayment(send, { ...route, destinationId: route.sourceId });
    }
    if (operation !== OPERATION.transfer) {
      requireValid(!reader.readBool(), `operation ${operation} has no outcome`);
      return { status, headers };
    }

    const packet = readPacket(reader, header, inclusion, route);
    status.state = "saved";
    status.payment = packet.payment;
    if (reader.readBool()) {
      const outcomeHeader = readHeader(reader, headerSlots);
      const outcome = readOutcome(readEntry(reader, outcomeHeader, EVENT.batchReceived, EVENT.batchSettled), packet);
      requireValid(outcome, `the outcome does not include packet ${packet.packetIndex}`);
      const ledgerId = outcome === "credited" ? route.destinationId : route.sourceId;
      status.state = outcome;
      status.outcome = { ledgerId, height: outcomeHeader.height };
      headers.push({ ledgerId, header: outcomeHeader });
    }
    if (reader.remaining.length > 0) {
      status.declined = readDecline(reader, packet, route.destinationIntervalMs, () => {
        const destinationHeader = readHeader(reader);
        headers.push({ ledgerId: route.destinationId, header: destinationHeader });
        return destinationHeader;
      });
    }
    return { status, headers, location: packet };
  });
}

function readDecline(reader: Reader, packet: ProvenPacket, blockIntervalMs: number, readDestinationHeader: () => TrustedHeader): Decline {
  const { denom, sequence, timeoutHeight } = packet.payment;
  reader.readFormat("PRD1");
  const header = readDestinationHeader();
  const { height } = header;
  const isCredited = readOutcome(readEntry(reader, header, EVENT.batchReceived), packet);
  requireValid(!isCredited && height < timeoutHeight, `block ${height} did not decline packet ${packet.packetIndex}`);
  const refundTime = new Date(getCommitTime(header) + Number(timeoutHeight - height) * blockIntervalMs);
  const history = reader.readBytes();
  if (history.length === 0) return { cause: "unknown", height, refundTime };
  const historyHeader = readDestinationHeader();
  requireValid(historyHeader.height >= height, `the inbound history is of height ${historyHeader.height}, expected at least ${height}`);
  verifyEntry(historyHeader.trailer.protocolRoot, { key: INBOUND_HISTORY_KEY, value: history }, reader.readBytes());
  return { cause: findDeclineCause(history, { denom, hasPredecessor: packet.isOrdered && sequence > 0n }, height), height, refundTime };
}

/** Recomputes the refund time of status from commitTime, if the destination's block at height declined it. That header's votes may be unverified. */
export function setDeclineTime({ declined, payment }: Status, height: bigint, commitTime: number, blockIntervalMs: number): void {
  if (declined?.height === height && payment?.timeoutHeight) declined.refundTime = new Date(commitTime + Number(payment.timeoutHeight - height) * blockIntervalMs);
}

function readHeader(reader: Reader, headerSlots: readonly unknown[] = []): TrustedHeader {
  const encoded = reader.readBytes();
  if (encoded.length === 1) return parseTrustedHeader(headerSlots[encoded[0]]);
  const header = decodeHeader(encoded);
  requireVersion2(header);
  return header;
}

function readLeafProof(reader: Reader): LeafProof {
  return { leaf: reader.readBytes(), path: readPath(reader) };
}

/** Reads an entry_proof, and checks it under the entries_root of header. */
export function readEntry(reader: Reader, header: TrustedHeader, ...expectedKinds: number[]): { kind: number; entry: Reader } {
  const kind = reader.readByte();
  requireValid(expectedKinds.includes(kind), `event has kind ${kind}, expected ${expectedKinds.join(" or ")}`);
  const { leaf, path } = readLeafProof(reader);
  const eventHash = hashLeaf(Uint8Array.of(kind), computePathRoot(hashLeaf(leaf), path));
  requireEqual("entries_root", computePathRoot(eventHash, readPath(reader)), header.trailer.entriesRoot);
  return { kind, entry: new Reader(leaf) };
}

export function readPayment(reader: Reader, { sourceId, destinationId }: Route): ProvenPayment {
  return {
    sender: formatAddress(sourceId, reader.readFixed(ADDRESS_SIZE)),
    receiver: formatAddress(destinationId, reader.readFixed(ADDRESS_SIZE)),
    denom: reader.readString(),
    amount: reader.readAmount(),
    fee: reader.readAmount(),
    memo: reader.readString(),
  };
}

/** Is much faster than readPayment, which formats two addresses. */
export function skipPayment(reader: Reader): void {
  reader.readFixed(2 * ADDRESS_SIZE);
  // The denom, the amount, the fee and the memo each start with their size.
  for (let fieldIndex = 0; fieldIndex < 4; fieldIndex++) reader.readBytes();
}

/** Reads what follows the payment of a packet. */
export function readPacketFields(reader: Reader) {
  requireValid(reader.readByte() === 0, "packet is not of protocol version 2");
  return { timeoutHeight: reader.readUint(), channelId: reader.readUint(), sequence: reader.readUint() };
}

export function readBatchHeader(reader: Reader) {
  const start = reader.remaining;
  return {
    streamId: reader.readUint(),
    batchIndex: reader.readUint(),
    isOrdered: reader.readBool(),
    sourceHeight: reader.readUint(),
    firstSequence: reader.readUint(),
    packetCount: reader.readUint(),
    packetsRoot: reader.readHash(),
    encoded: start.subarray(0, start.length - reader.remaining.length),
  };
}

function readPacket(reader: Reader, header: TrustedHeader, inclusion: Reader, route: Route) {
  const { streamId, batchIndex, isOrdered, packetCount, packetsRoot, encoded } = readBatchHeader(readEntry(reader, header, EVENT.batchSent).entry);
  requireValid(streamId === inclusion.readUint() && batchIndex === inclusion.readUint(), "the ID of the batch is not that of the transfer");
  const packetIndex = inclusion.readUint();
  const { leaf, path } = readLeafProof(reader);
  requireValid(path.index === packetIndex && path.leafCount === packetCount, `packet is not at index ${packetIndex} of ${packetCount}`);
  requireEqual("packets_root", computePathRoot(hashLeaf(leaf), path), packetsRoot);
  const payment = decodeWhole(leaf, (packet) => ({ ...readPayment(packet, route), fee: inclusion.readAmount(), ...readPacketFields(packet) }));
  return { payment, streamId, batchIndex, batchHeader: encoded, packetIndex: Number(packetIndex), isOrdered };
}

type ProvenPacket = ReturnType<typeof readPacket>;

/** Returns undefined if the event has no bit of the packet set. */
export function readOutcome(
  { kind, entry }: { kind: number; entry: Reader },
  { batchHeader, packetIndex }: Pick<ProvenPacket, "batchHeader" | "packetIndex">,
): State | undefined {
  // After a fork, two different batches can have one ID, so the whole header must match.
  requireEqual("batch_header of the outcome", entry.readFixed(batchHeader.length), batchHeader);
  entry.readUint(); // proof_height
  entry.readFixed(ADDRESS_SIZE); // fee_receiver
  const bitmapStates: State[] = kind === EVENT.batchReceived ? ["credited"] : ["acknowledged", "refunded"];
  return bitmapStates.find(() => (entry.readBytes()[packetIndex >> 3] >> packetIndex % 8) & 1);
}
