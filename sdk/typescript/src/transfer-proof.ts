// The four steps under "Transfer proofs" in docs/encoding.md.

import { hex } from "@scure/base";
import { ADDRESS_SIZE, decodeWhole, Reader, requireEqual, requireValid } from "./codec.ts";
import { decodeHeader, requireVersion2, type TrustedHeader } from "./header.ts";
import { formatAddress } from "./keys.ts";
import { computePathRoot, hashLeaf, type MerklePath, readPath } from "./merkle.ts";
import type { ProvenPayment, State, Status } from "./status.ts";
import { OPERATION_SEND, OPERATION_TRANSFER } from "./transaction.ts";

const EVENT = { transactionsIncluded: 1, batchSent: 2, batchReceived: 3, batchSettled: 4, sendsExecuted: 6 };

interface LeafProof {
  leaf: Uint8Array;
  path: MerklePath;
}

interface Route {
  sourceId: string;
  destinationId: string;
}

/** What a transfer proof shows, provided that each of its headers is authentic. */
export interface ConditionalStatus {
  status: Status;
  headers: { ledgerId: string; header: TrustedHeader }[];
}

/** Checks everything in a transfer proof except its headers, which the caller must verify. */
export function readTransferProof(encoded: Uint8Array, route: Route): ConditionalStatus {
  return decodeWhole(encoded, (reader) => {
    reader.readFormat("PRP1");
    const header = readHeader(reader);
    const inclusion = readEntry(reader, header, EVENT.transactionsIncluded).entry;
    const id = inclusion.readHash();
    const operation = inclusion.readByte();
    const status: Status = { id: hex.encode(id), state: "executed", included: { ledgerId: route.sourceId, height: header.height } };
    const headers = [{ ledgerId: route.sourceId, header }];
    const hasPayment = operation === OPERATION_TRANSFER || operation === OPERATION_SEND;
    requireValid(reader.readBool() === hasPayment, `the presence of a payment does not match operation ${operation}`);

    if (operation === OPERATION_SEND) {
      const send = readEntry(reader, header, EVENT.sendsExecuted).entry;
      requireEqual("ID of the send", send.readHash(), id);
      status.payment = readPayment(send, { ...route, destinationId: route.sourceId });
    }
    if (operation !== OPERATION_TRANSFER) {
      requireValid(!reader.readBool(), `operation ${operation} has no outcome`);
      return { status, headers };
    }

    const { payment, ...position } = readPacket(reader, header, inclusion, route);
    if (!reader.readBool()) return { status: { ...status, state: "saved", payment }, headers };
    const outcomeHeader = readHeader(reader);
    const state = readOutcome(reader, outcomeHeader, position);
    const ledgerId = state === "credited" ? route.destinationId : route.sourceId;
    return {
      status: { ...status, state, payment, outcome: { ledgerId, height: outcomeHeader.height } },
      headers: [...headers, { ledgerId, header: outcomeHeader }],
    };
  });
}

function readHeader(reader: Reader): TrustedHeader {
  const header = decodeHeader(reader.readBytes());
  requireVersion2(header);
  return header;
}

function readLeafProof(reader: Reader): LeafProof {
  return { leaf: reader.readBytes(), path: readPath(reader) };
}

/** Reads an entry_proof, and checks it under the entries_root of header. */
function readEntry(reader: Reader, header: TrustedHeader, ...expectedKinds: number[]): { kind: number; entry: Reader } {
  const kind = reader.readByte();
  requireValid(expectedKinds.includes(kind), `event has kind ${kind}, expected ${expectedKinds.join(" or ")}`);
  const { leaf, path } = readLeafProof(reader);
  const eventHash = hashLeaf(Uint8Array.of(kind), computePathRoot(hashLeaf(leaf), path));
  requireEqual("entries_root", computePathRoot(eventHash, readPath(reader)), header.trailer.entriesRoot);
  return { kind, entry: new Reader(leaf) };
}

function readPayment(reader: Reader, { sourceId, destinationId }: Route): ProvenPayment {
  return {
    sender: formatAddress(sourceId, reader.readFixed(ADDRESS_SIZE)),
    receiver: formatAddress(destinationId, reader.readFixed(ADDRESS_SIZE)),
    denom: reader.readString(),
    amount: reader.readAmount(),
    fee: reader.readAmount(),
    memo: reader.readString(),
  };
}

function readPacket(reader: Reader, header: TrustedHeader, inclusion: Reader, route: Route) {
  const batch = readEntry(reader, header, EVENT.batchSent).entry;
  const batchHeader = batch.remaining;
  for (const field of ["stream_id", "batch_index"]) {
    requireValid(batch.readUint() === inclusion.readUint(), `${field} of the batch is not that of the transfer`);
  }
  const packetIndex = inclusion.readUint();
  batch.readBool(); // ordered
  batch.readUint(); // source_height
  batch.readUint(); // first_sequence
  const packetCount = batch.readUint();
  const { leaf, path } = readLeafProof(reader);
  requireValid(path.index === packetIndex && path.leafCount === packetCount, `packet is not at index ${packetIndex} of ${packetCount}`);
  requireEqual("packets_root", computePathRoot(hashLeaf(leaf), path), batch.readHash());

  const payment = decodeWhole(leaf, (packet) => {
    const common = readPayment(packet, route);
    requireValid(packet.readByte() === 0, "packet is not of protocol version 2");
    return { ...common, fee: inclusion.readAmount(), timeoutHeight: packet.readUint(), channelId: packet.readUint(), sequence: packet.readUint() };
  });
  return { payment, batchHeader, packetIndex: Number(packetIndex) };
}

function readOutcome(reader: Reader, header: TrustedHeader, position: { batchHeader: Uint8Array; packetIndex: number }): State {
  const { batchHeader, packetIndex } = position;
  const { kind, entry } = readEntry(reader, header, EVENT.batchReceived, EVENT.batchSettled);
  // After a fork, two different batches can have one ID, so the whole header must match.
  requireEqual("batch_header of the outcome", entry.readFixed(batchHeader.length), batchHeader);
  entry.readUint(); // proof_height
  entry.readFixed(ADDRESS_SIZE); // fee_receiver
  const bitmapStates: State[] = kind === EVENT.batchReceived ? ["credited"] : ["acknowledged", "refunded"];
  const state = bitmapStates.find(() => (entry.readBytes()[packetIndex >> 3] >> packetIndex % 8) & 1);
  requireValid(state, `the outcome does not include packet ${packetIndex}`);
  return state;
}
