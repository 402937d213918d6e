// Verifies a WaitEvidence, with which a gateway shows that no other one has a later state either. Evidence selects whom a
// wait asks, and never decides a result.

import { decodeWhole } from "./codec.ts";
import type { Endpoint } from "./endpoint.ts";
import { getCommitTime, parseTrustedHeader, type TrustedHeader } from "./header.ts";
import type { Ledger } from "./ledger.ts";
import { buildReceiptKey, buildReceiveStateKey, verifyOptionalEntry } from "./state.ts";
import type { PacketLocation } from "./transfer-proof.ts";
import { type Fields, parseBytes } from "./transport.ts";
import { NO_TIME } from "./wait-schedule.ts";

/** How recently a quorum must have named the signers of evidence. It bounds the delay that a gateway can cause with retired keys. */
const MAX_SET_AGE_MS = 600_000;

/** Throws if the header of evidence has invalid signatures. Without hasRecentSigners, retired keys may have made them. */
export async function verifyEvidence(ledger: Ledger, gateway: Endpoint, evidence: Fields, signal: AbortSignal) {
  const { id, operators } = ledger;
  const header = parseTrustedHeader(evidence.header);
  const voters = await ledger.verifySignatures(gateway, header, signal);
  const signedTime = operators?.findStallTime(gateway, id, header.height, evidence.confirmations) ?? NO_TIME;
  // Nobody claims a current set for a halted ledger, so the confirmations of the evidence count too.
  const signersTime = operators?.findSignersTime(gateway, id, header, evidence.confirmations) ?? NO_TIME;
  const hasRecentSigners = Math.abs(Date.now() - signersTime) < MAX_SET_AGE_MS || (await ledger.includesRecentValidator(gateway, voters, MAX_SET_AGE_MS, signal));
  return { header, hasRecentSigners, blockTime: getCommitTime(header), signedTime };
}

/** Reports whether evidence proves that no block of the destination up to header has credited the batch. It throws for an invalid proof. */
export function provesNoCredit({ trailer }: TrustedHeader, batch: Pick<PacketLocation, "streamId" | "batchIndex">, evidence: Fields): boolean {
  if (!evidence.receiptProof) return false;
  verifyOptionalEntry(trailer.protocolRoot, { key: buildReceiptKey(batch), value: new Uint8Array() }, parseBytes(evidence.receiptProof));
  // A pruned receipt is absent too.
  const value = parseBytes(evidence.receiveState);
  verifyOptionalEntry(trailer.protocolRoot, { key: buildReceiveStateKey(batch), value }, parseBytes(evidence.receiveStateProof));
  return value.length === 0 || batch.batchIndex >= decodeWhole(value, (reader) => ({ prunedBelow: reader.readUint(), nextSequence: reader.readUint() })).prunedBelow;
}
