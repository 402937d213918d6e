import assert from "node:assert/strict";
import { test } from "node:test";
import { type Rejection, selectRejection } from "../src/rejections.ts";

const honest = { code: "expired", field: "valid_until_height", reason: "is below block height 7" };
const selectFrom = (values: (Rejection | null)[], isLast: boolean) => selectRejection(values.map((value) => ({ value })), ({ length }) => length >= 2, isLast);

await test("a rejection keeps the field of a quorum whose reasons differ", () => {
  const answers = [{ ...honest, field: "forged" }, honest, { ...honest, reason: "is below block height 8" }];
  assert.equal(selectFrom(answers, false), undefined);
  assert.equal(selectFrom(answers, true)?.message, "expired: valid_until_height: the endpoints agree on the code expired, but not on its details");
  assert.equal(selectFrom([...answers, honest], false)?.message, "expired: valid_until_height: is below block height 7");
  assert.equal(selectFrom([...answers, null], false), null);
});

await test("a code without a quorum for its field is no rejection", () => {
  assert.equal(selectFrom([{ ...honest, field: "forged" }, honest], true), undefined);
});
