// Decides which payment the text of an ID names, as pure functions. `proofrelay payout` and the custody service pay a text
// under its normalized spelling, after they have used its exact spelling for a claim: a send to themselves that names the other.
// The Go package paytext has the same rules, and its vectors keep the two equal.

import type { Status, UnusedId } from "./status.ts";

const CLAIM_MEMO = /^proofrelay\/claim\/v1\/([^/]*)\/([0-9a-f]{32})$/;

/** What has used one payment ID. `claim` names the normalized spelling on the same ledger, and `foreign` any other payment ID. */
export interface Use {
  kind: "unknown" | "none" | "claim" | "foreign" | "cancelled" | "refunded" | "paid";
  /** That of the transaction or, with `none`, of the attestation. */
  height: bigint;
}

export type Spelling = "exact" | "normalized";

export interface Verdict {
  /** `closing` means that one spelling is cancelled or refunded, and that the other can still be paid. */
  state: "open" | "paid" | "unknown" | "reserved" | "closing" | "cancelled" | "refunded";
  /** The spelling that decides state or, with `open`, under which to pay. */
  spelling: Spelling;
  /** Nothing ties that payment, refund or cancel to the exact spelling, so it may belong to another text. */
  isAmbiguous: boolean;
  /** The spellings that a cancel must use. */
  open: Spelling[];
}

/** Returns the spelling under which `proofrelay payout` and the custody service pay id. */
export function normalizeId(id: string): string {
  if (/^\p{ASCII}*$/u.test(id)) return /^\d+(\.0+)?$/.test(id) ? id.replace(/\.0+$/, "").replace(/^0+(?=\d)/, "") : id.toLowerCase();
  return id.normalize("NFD").replace(/./gsu, foldCase).replace(/i\u0307+/g, "i").normalize("NFC");
}

/** Converts one code point, so that its neighbors have no effect. The second pass turns the capital sharp s into ss. */
function foldCase(character: string): string {
  return character.toUpperCase().toLowerCase().toUpperCase().toLowerCase();
}

export function formatClaimMemo(ledgerId: string, paymentId: string): string {
  return `proofrelay/claim/v1/${ledgerId}/${paymentId}`;
}

/** Reports whether status is that of a claim, which pays nobody. */
export function isClaim({ payment }: Status): boolean {
  return !!payment && payment.sender === payment.receiver && payment.amount === 1n && CLAIM_MEMO.test(payment.memo);
}

/** Converts the result of a lookup. claimMemo is that of a claim of the normalized spelling. */
export function describeUse(found: Status | UnusedId | Error, claimMemo: string): Use {
  if (found instanceof Error) return { kind: "unknown", height: 0n };
  if (found.state === "unused") return { kind: "none", height: found.unusedHeight };
  const height = found.included?.height ?? 0n;
  if (isClaim(found)) return { kind: found.payment?.memo === claimMemo ? "claim" : "foreign", height };
  return { kind: found.state === "cancelled" || found.state === "refunded" ? found.state : "paid", height };
}

/** Returns the state of a text whose two spellings differ. validityBlocks is the longest validity of a transaction without a sequence. */
export function decideText(uses: Record<Spelling, Use>, validityBlocks: bigint): Verdict {
  const { exact, normalized } = uses;
  const findKind = (kind: Use["kind"]) => (["exact", "normalized"] as const).find((spelling) => uses[spelling].kind === kind);
  // Once the exact spelling has ended, nobody can claim it. Only a transaction that release 0.4.0 signed before can then pay the text.
  const hasExpired = (exact.kind === "cancelled" || exact.kind === "refunded") && normalized.height >= exact.height + validityBlocks;
  const open = (["exact", "normalized"] as const).filter((spelling) => uses[spelling].kind === "none" && !hasExpired);
  const describeEnd = (state: Verdict["state"], spelling: Spelling): Verdict => {
    const isAmbiguous = spelling === "normalized" && exact.kind !== "claim" && exact.kind !== "foreign";
    return { state, spelling, isAmbiguous, open: state === "closing" ? open : [] };
  };
  const [paid, unknown, foreign, end] = [findKind("paid"), findKind("unknown"), findKind("foreign"), findKind("refunded") ?? findKind("cancelled")];
  if (paid) return describeEnd("paid", paid);
  if (unknown) return { state: "unknown", spelling: unknown, isAmbiguous: false, open };
  if (foreign) return { state: "reserved", spelling: foreign, isAmbiguous: false, open: [] };
  if (!end) return { state: "open", spelling: exact.kind === "claim" ? "normalized" : "exact", isAmbiguous: false, open };
  if (open.length > 0) return describeEnd("closing", end);
  return describeEnd(uses[end].kind === "refunded" ? "refunded" : "cancelled", end);
}
