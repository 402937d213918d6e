// Why a destination declines a transfer: foreseen before signing, and proven afterwards.

import { decodeWhole, type Reader } from "./codec.ts";
import { RejectionError } from "./errors.ts";
import { type Denom, MAX_DENOMS } from "./state.ts";
import type { DeclineCause } from "./status.ts";
import type { UnsignedTransaction } from "./transaction.ts";

export const INBOUND_HISTORY_KEY = Uint8Array.of(13);
const MAX_INBOUND_CHANGES = 16;

/** Throws if the ledger destinationId, which has denoms, would decline the transfer of payment. */
export function checkInbound(payment: UnsignedTransaction, destinationId: string, denoms: Denom[]): void {
  const homePrefix = `${destinationId}/`;
  const name = payment.denom.startsWith(homePrefix) ? payment.denom.slice(homePrefix.length) : `${payment.ledgerId}/${payment.denom}`;
  const denom = denoms.find((listed) => listed.name === name);
  const createError = (code: string, reason: string) => new RejectionError(code, `${destinationId} would decline the transfer: ${reason}`);
  if (!denom) throw createError("unknown_denom", `it has not listed ${name}`);
  if (denom.paused) throw createError("denom_paused", `it has paused ${name}`);
  const { maxInflow } = denom.flowLimit;
  if (maxInflow > 0n && payment.amount > maxInflow - payment.fee / 3n) {
    throw createError("flow_limit_exceeded", `amount ${payment.amount} and its delivery share exceed the inflow limit of ${maxInflow}`);
  }
}

/** Returns why the block at height declined a packet. history is the encoded inbound history of that or a later block. */
export function findDeclineCause(history: Uint8Array, packet: { denom: string; hasPredecessor: boolean }, height: bigint): DeclineCause {
  const readDenom = (reader: Reader) => ({
    denom: reader.readString(),
    changes: reader.readList(MAX_INBOUND_CHANGES, () => ({ firstHeight: reader.readUint(), policy: reader.readByte() })),
  });
  const listed = decodeWhole(history, (reader) => reader.readList(MAX_DENOMS, () => readDenom(reader))).find(({ denom }) => denom === packet.denom);
  if (!listed) return "unlisted";
  const change = listed.changes.findLast(({ firstHeight }) => firstHeight <= height);
  // The policies are unlisted, open, limited and paused. Under a limit, a predecessor may have been the declined one.
  const causes: DeclineCause[] = packet.hasPredecessor ? ["unlisted", "out_of_order", "unknown", "paused"] : ["unlisted", "unknown", "over_limit", "paused"];
  return (change && causes.at(change.policy)) ?? "unknown";
}
