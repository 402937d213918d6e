// Proves an executed transaction from whole events, because only gateways build transfer proofs.

import { equalBytes } from "@noble/curves/utils.js";
import { hex } from "@scure/base";
import { Reader, requireValid } from "./codec.ts";
import type { Endpoint } from "./endpoint.ts";
import type { Answer } from "./endpoints.ts";
import { MAX_EVENTS_SIZE, verifyBlockEvents } from "./events.ts";
import type { Ledger } from "./ledger.ts";
import { OPERATION } from "./operation.ts";
import type { State, Status } from "./status.ts";
import { EVENT, type PacketLocation, readBatchHeader, readOutcome, readPacketFields, readPayment, type Route, skipPayment } from "./transfer-proof.ts";
import { parseFields, parseList, parseUint } from "./transport.ts";

/** The entries of open_channel and close_channel have a channel_id. */
const CHANNEL_OPERATIONS = [OPERATION.openChannel, OPERATION.closeChannel];

type Events = { kind: number; body: Uint8Array }[];

function listBodies(events: Events, expectedKind: number): Reader[] {
  return events.filter(({ kind, body }) => kind === expectedKind && body.length > 0).map(({ body }) => new Reader(body));
}

export interface Inclusion {
  status: Status;
  /** Is set for a transfer. */
  location?: PacketLocation;
}

/** Throws unless the verified events of the block at height show that it executed the transaction id. */
export function describeInclusion(events: Events, id: string, height: bigint, route: Route): Inclusion {
  const { location, ...details } = findInclusion(events, id, route);
  return { status: { id, state: location ? "saved" : "executed", included: { ledgerId: route.sourceId, height }, ...details }, location };
}

export function listsTransaction(events: Events, id: string): boolean {
  return !!findEntry(events, hex.decode(id));
}

function findInclusion(events: Events, id: string, route: Route): Partial<Pick<Status, "state" | "payment">> & { location?: PacketLocation } {
  const idBytes = hex.decode(id);
  for (const sends of listBodies(events, EVENT.sendsExecuted)) {
    for (let remainingCount = sends.readUint(); remainingCount > 0n; remainingCount--) {
      if (equalBytes(sends.readHash(), idBytes)) return { payment: readPayment(sends, { ...route, destinationId: route.sourceId }) };
      skipPayment(sends);
    }
  }
  const entry = findEntry(events, idBytes);
  requireValid(entry && entry.operation !== OPERATION.send, `the block lacks transaction ${id}`);
  if (entry.transfer) return findPacket(events, entry.transfer, route);
  return entry.operation === OPERATION.cancelPayment ? { state: "cancelled" } : {};
}

function findEntry(events: Events, idBytes: Uint8Array) {
  for (const entries of listBodies(events, EVENT.transactionsIncluded)) {
    entries.readByte(); // The marker of version 2
    for (let remainingCount = entries.readUint(); remainingCount > 0n; remainingCount--) {
      const isMatch = equalBytes(entries.readHash(), idBytes);
      const operation = entries.readByte();
      if (operation === OPERATION.transfer) {
        const transfer = { streamId: entries.readUint(), batchIndex: entries.readUint(), packetIndex: Number(entries.readUint()), fee: entries.readAmount() };
        if (isMatch) return { operation, transfer };
      } else if (isMatch) return { operation };
      if (CHANNEL_OPERATIONS.includes(operation)) entries.readUint();
    }
  }
  return undefined;
}

function findPacket(events: Events, { fee, ...location }: Omit<PacketLocation, "batchHeader"> & { fee: bigint }, route: Route) {
  for (const batch of listBodies(events, EVENT.batchSent)) {
    const { streamId, batchIndex, encoded } = readBatchHeader(batch);
    if (streamId !== location.streamId || batchIndex !== location.batchIndex) continue;
    const packets = new Reader(batch.readBytes());
    for (let index = 0; index < location.packetIndex; index++) {
      skipPayment(packets);
      readPacketFields(packets);
    }
    return { payment: { ...readPayment(packets, route), fee, ...readPacketFields(packets) }, location: { ...location, batchHeader: encoded } };
  }
  requireValid(false, `the block lacks batch ${location.batchIndex}`);
}

/** Returns the state that the events of kind give the packet at location, if any. */
export function findOutcome(events: Events, kind: number, location: PacketLocation): State | undefined {
  const entries = listBodies(events, kind).filter(({ remaining }) => equalBytes(remaining.subarray(0, location.batchHeader.length), location.batchHeader));
  return entries.map((entry) => readOutcome({ kind, entry }, location)).find(Boolean);
}

/**
 * Asks a quorum of validators for the credit of a packet if isIncoming, and otherwise for its settlement. A validator
 * that has pruned blocks after the batch's own does not count for the absence of a settlement. onPruning is called for each
 * validator whose pruned blocks may have the outcome.
 */
export function queryOutcome(ledger: Ledger, location: PacketLocation, isIncoming: boolean, signal?: AbortSignal, onPruning?: () => void): Promise<Partial<Status>> {
  const { streamId, batchIndex, batchHeader, packetIndex } = location;
  const request = { streamId: String(streamId), batchIndex: String(batchIndex), incoming: isIncoming, packetIndex };
  const kind = isIncoming ? EVENT.batchReceived : EVENT.batchSettled;
  const { sourceHeight } = readBatchHeader(new Reader(batchHeader));
  const prunedValidators = new Set<Endpoint>();
  const isUnprunedQuorum = (answers: Answer<unknown>[]) => ledger.pool.isQuorum(answers.filter(({ endpoint }) => !prunedValidators.has(endpoint)));
  const send = async (validator: Endpoint, requestSignal: AbortSignal): Promise<Partial<Status>> => {
    const response = await validator.callLedger(ledger.id, "GetBatchEvents", request, { signal: requestSignal, maxSize: MAX_EVENTS_SIZE });
    // Nothing bounds the height of a credit from below.
    const isPruned = parseUint(response.firstHeight) > (isIncoming ? 1n : sourceHeight + 1n);
    if (isPruned) onPruning?.();
    if (isPruned && !isIncoming) prunedValidators.add(validator);
    // One block receives a batch, and one settles a packet.
    for (const block of parseList(response.blocks, 1)) {
      const { header, events } = await verifyBlockEvents(ledger, validator, parseFields(block), requestSignal);
      const state = findOutcome(events, kind, location);
      if (state) return { state, outcome: { ledgerId: ledger.id, height: header.height } };
    }
    return {};
  };
  const { pool } = ledger;
  return pool.runQuery(
    {
      goal: `reported on batch ${batchIndex}`,
      initialCount: 1,
      send,
      selectResult: (answers, isLast) => answers.find(({ value }) => value.state)?.value ?? (isUnprunedQuorum(answers) || isLast ? {} : undefined),
      signal,
    },
    pool.listValidators(),
  );
}
