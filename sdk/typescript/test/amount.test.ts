import assert from "node:assert/strict";
import { test } from "node:test";
import { formatAmount, parseAmount } from "../src/index.ts";

const usd = { name: "uusd", symbol: "USD", decimals: 6 };
const unnamed = { name: "kestrel/uusd", symbol: "", decimals: 6 };

await test("an amount parses as people type it", () => {
  for (const text of ["1.5", " 1.50 usd\r\n", "1.5USD", "01.500000000", "1500000 uusd"]) assert.equal(parseAmount(text, usd), 1_500_000n, text);
  assert.deepEqual([".5", "5.", "0"].map((text) => parseAmount(text, usd)), [500_000n, 5_000_000n, 0n]);
  assert.equal(parseAmount("15", unnamed), 15n);
});

await test("parsing reverses formatting", () => {
  for (const denom of [usd, unnamed, { ...usd, decimals: 0 }, { ...usd, decimals: 255 }]) {
    for (const amount of [0n, 1n, 1_000_000n, 9_007_199_254_740_993n, (1n << 256n) - 1n]) assert.equal(parseAmount(formatAmount(amount, denom), denom), amount);
  }
});

await test("an ambiguous or inexact amount is refused with its cause", () => {
  const causes = { "1,500": /comma/, "": /not a decimal/, ".": /not a decimal/, "-1": /not a decimal/, "1e3": /another unit/, "1 000": /separator/, "1.000.000": /separator/, "1'000": /separator/, "1_000 uusd": /separator/, "1 KES": /another unit/, "0.0000001": /6 decimals/, "1.5 uusd": /0 decimals/, ["9".repeat(78)]: /overflows/ };
  for (const [text, message] of Object.entries(causes)) assert.throws(() => parseAmount(text, usd), { code: "invalid_field", message }, text);
  assert.throws(() => parseAmount("1.5", unnamed), /0 decimals/);
  assert.throws(() => parseAmount("1 usd", { ...usd, name: "usd" }), /ambiguous/);
});
