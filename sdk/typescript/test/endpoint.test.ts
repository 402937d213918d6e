import assert from "node:assert/strict";
import { test } from "node:test";
import { inspect } from "node:util";
import { Endpoint } from "../src/endpoint.ts";
import { parseGatewayOperators, parseNetwork } from "../src/network.ts";
import { CONFIRMATION_LIFETIME_MS } from "../src/trust.ts";

const PARTY = { isOperator: true, index: 0 };
const createTipsResponse = () => Promise.resolve(Response.json({ tips: [{ ledgerId: "kestrel" }] }));

await test("credentials of a URL go only into the Authorization header", async (context) => {
  const send = context.mock.fn<typeof fetch>(createTipsResponse);
  const endpoint = new Endpoint("http://operator:secret%2F%C3%A9@gateway.invalid", PARTY, { fetch: send });
  await endpoint.getTip("kestrel", 0);
  const [url, request] = send.mock.calls[0].arguments;
  assert.equal(new Headers(request?.headers).get("Authorization"), `Basic ${Buffer.from("operator:secret/é").toString("base64")}`);
  assert.doesNotMatch(inspect([url, endpoint]), /secret/);
});

await test("an invalid network file is refused without its passwords", () => {
  const hasNoPassword = (error: unknown) => !inspect(error).includes("secret");
  assert.throws(() => parseNetwork('gateways = ["http://operator:secret@gateway.invalid" x]'), hasNoPassword);
  assert.throws(() => parseGatewayOperators(["http://operator:12/secret@gateway.invalid"]), hasNoPassword);
  assert.throws(() => parseGatewayOperators(["http://a:secret@gateway.invalid", "http://b:secret@gateway.invalid"]), /only once/);
});

await test("a tip expires during a suspension, which stops timers but not the date", async (context) => {
  context.mock.timers.enable({ apis: ["Date"] });
  const send = context.mock.fn<typeof fetch>(createTipsResponse);
  const endpoint = new Endpoint("http://gateway.invalid", PARTY, { fetch: send });
  for (const [timeMs, expectedCount] of [[0, 1], [CONFIRMATION_LIFETIME_MS - 1, 1], [CONFIRMATION_LIFETIME_MS, 2]]) {
    context.mock.timers.setTime(timeMs);
    await endpoint.getTip("kestrel", CONFIRMATION_LIFETIME_MS);
    assert.equal(send.mock.callCount(), expectedCount);
  }
});
