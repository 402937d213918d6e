import assert from "node:assert/strict";
import { test } from "node:test";
import { claimsUsedSequence, type Rejection, selectRejection } from "../src/rejections.ts";

const honest = { code: "expired", field: "valid_until_height", reason: "is below block height 7" };
const selectFrom = (values: (Rejection | null)[], isLast: boolean) => selectRejection(values.map((value) => ({ value })), ({ length }) => length >= 2, isLast);

await test("a rejection keeps the field of a quorum whose reasons differ", () => {
  const answers = [{ ...honest, field: "forged" }, honest, { ...honest, reason: "is below block height 8" }];
  assert.equal(selectFrom(answers, false), undefined);
  assert.equal(selectFrom(answers, true)?.message, "expired: valid_until_height: the endpoints agree on the code expired, but not on its details");
  assert.equal(selectFrom([...answers, honest], false)?.message, "expired: valid_until_height: is below block height 7");
  assert.equal(selectFrom([...answers, null], false), null);
});

await test("a rejection keeps the claim of a used sequence although the reasons differ", () => {
  const claimsUse = (...reasons: string[]) => claimsUsedSequence(selectFrom(reasons.map((reason) => ({ code: "wrong_sequence", field: "sequence", reason })), true) ?? assert.fail());
  assert.equal(claimsUse("is used; the next is 4", "is used; the next is 5"), true);
  assert.equal(claimsUse("the account's next is 4", "is used; the next is 4"), true);
  assert.equal(claimsUse("the account's next is 1", "the account's next is 2"), false);
});

await test("a code without a quorum for its field is no rejection", () => {
  assert.equal(selectFrom([{ ...honest, field: "forged" }, honest], true), undefined);
});
