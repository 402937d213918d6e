import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { derivePaymentId } from "../src/payment-id.ts";
import { decideText, formatClaimMemo, normalizeId, type Use } from "../src/payment-text.ts";

interface Vectors {
  spellings: Record<string, string>;
  claim_memo: string;
  states: { exact: string; normalized: string; state: string; slot: string; ambiguous?: boolean; open?: string[] }[];
}

const vectors = JSON.parse(readFileSync(new URL("../../../internal/sdk/paytext/testdata/vectors.json", import.meta.url), "utf8")) as Vectors;

function parseUse(kind: string): Use {
  if (kind === "expired") return { kind: "none", height: 15n };
  return { kind: kind === "unproven" ? "unknown" : (kind as Use["kind"]), height: 5n };
}

await test("spellings and claims equal those of Go", () => {
  for (const [id, expected] of Object.entries(vectors.spellings)) assert.equal(normalizeId(id), expected);
  assert.equal(formatClaimMemo("kestrel", derivePaymentId("1")), vectors.claim_memo);
});

await test("the state of a text equals that of Go", () => {
  for (const { exact, normalized, state, slot, ambiguous = false, open = [] } of vectors.states) {
    const verdict = decideText({ exact: parseUse(exact), normalized: parseUse(normalized) }, 10n);
    assert.deepEqual(verdict, { state, spelling: slot, isAmbiguous: ambiguous, open }, `${exact}, ${normalized}`);
  }
});
