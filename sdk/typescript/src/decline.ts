// Why a destination declines a transfer: foreseen before signing, and proven afterwards.

import { formatAmount } from "./amount.ts";
import { decodeWhole, type Reader } from "./codec.ts";
import { RejectionError, UnavailableError } from "./errors.ts";
import type { Ledger } from "./ledger.ts";
import { type Denom, MAX_DENOMS } from "./state.ts";
import type { DeclineCause } from "./status.ts";
import type { UnsignedTransaction } from "./transaction.ts";

export const INBOUND_HISTORY_KEY = Uint8Array.of(13);
const MAX_INBOUND_CHANGES = 16;

/**
 * Throws if a ledger would now refuse or decline the transfer of payment, whose denom on the paying ledger is sent.
 * tip is that of destination, and has no denoms while that is unreachable.
 */
export async function checkTransfer(payment: UnsignedTransaction, sent: Denom, destination: Ledger, tip: { height: bigint; value?: Denom[] }, signal?: AbortSignal): Promise<void> {
  if (sent.paused) throw new RejectionError("denom_paused", `${payment.ledgerId} has paused the transfers of ${sent.name}`);
  if (!tip.value) return;
  const homePrefix = `${destination.id}/`;
  const isVoucher = payment.denom.startsWith(homePrefix);
  const name = isVoucher ? payment.denom.slice(homePrefix.length) : `${payment.ledgerId}/${payment.denom}`;
  const denom = tip.value.find((listed) => listed.name === name);
  const createError = (code: string, reason: string) => new RejectionError(code, `${destination.id} would decline the transfer: ${reason}`);
  if (!denom) throw createError("unknown_denom", `it has not listed ${name}`);
  if (denom.paused) throw createError("denom_paused", `it has paused ${name}`);
  const { maxInflow } = denom.flowLimit;
  if (maxInflow === 0n) return;
  const format = (amount: bigint) => formatAmount(amount, { ...(isVoucher ? denom : sent), name: sent.name });
  const checkQuota = (quota: bigint, quotaName: string) => {
    if (payment.amount <= quota - payment.fee / 3n) return;
    throw createError("flow_limit_exceeded", `${format(payment.amount)} and a third of the fee exceed its ${quotaName} of ${format(quota)}`);
  };
  checkQuota(maxInflow, "inflow limit");
  const usedAmount = await destination.inflowUsage.getUsedAmount(tip.value.indexOf(denom), tip.height, signal).catch((error: unknown) => {
    // Signing does not need the destination.
    if (!(error instanceof UnavailableError)) throw error;
    return 0n;
  });
  // Governance can lower the limit below the used quota.
  checkQuota(usedAmount < maxInflow ? maxInflow - usedAmount : 0n, "remaining inflow quota");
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
