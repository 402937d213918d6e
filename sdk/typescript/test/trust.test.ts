import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { Endpoint } from "../src/endpoint.ts";
import { EndpointPool } from "../src/endpoints.ts";
import { parseGatewayOperators } from "../src/network.ts";
import { ClaimTracker, isQuorum, type Roster } from "../src/trust.ts";
import { REPOSITORY_ROOT } from "./harness.ts";

/** A claim of party or, with isChange, a change that set signed. */
interface Step {
  party: string;
  isChange?: boolean;
  set: string;
  height: number;
  seconds?: number;
  expectedSet?: string;
  expectedHeight?: number;
}

const cases = JSON.parse(readFileSync(join(REPOSITORY_ROOT, "internal/trust/testdata/cases.json"), "utf8")) as {
  quorums: (Partial<Roster> & { name: string; parties: string[]; isQuorum?: boolean })[];
  confirmations: (Partial<Roster> & { name: string; steps: Step[] })[];
};

const createRoster = (fields: Partial<Roster>) => ({ validatorCount: 0, operatorCount: 0, ...fields });
const parseParty = (text: string) => ({ isOperator: text.startsWith("o"), index: Number(text[1]) });

await test("quorums are those of the Go implementation", () => {
  for (const testCase of cases.quorums) {
    assert.equal(isQuorum(createRoster(testCase), testCase.parties.map(parseParty)), testCase.isQuorum ?? false, testCase.name);
  }
});

for (const testCase of cases.confirmations) {
  await test(testCase.name, () => {
    const changeHeights = new Map<string, bigint>();
    const tracker = new ClaimTracker(createRoster(testCase), changeHeights);
    for (const step of testCase.steps) {
      const nowMs = 1000 * (step.seconds ?? 0);
      if (step.isChange) changeHeights.set(step.set, BigInt(step.height));
      else tracker.recordClaim(parseParty(step.party), { validatorsHash: step.set, height: BigInt(step.height), requestTimeMs: nowMs });
      const confirmed = tracker.findConfirmed(nowMs);
      assert.deepEqual([confirmed?.validatorsHash, confirmed && Number(confirmed.height)], [step.expectedSet, step.expectedHeight]);
    }
  });
}

await test("an entry of gateways lists the processes of one operator", () => {
  assert.deepEqual(parseGatewayOperators(["https://a1/, https://a2\nhttps://a3", "https://b"]), [["https://a1", "https://a2", "https://a3"], ["https://b"]]);
  assert.throws(() => parseGatewayOperators(["https://a https://b", "https://b"]), /each URL only once/);
  assert.throws(() => parseGatewayOperators([" "]), /one or more/);
});

await test("one gateway and one validator do not outvote the honest validators", async () => {
  const gateway = new Endpoint("http://127.0.0.1:1/gateway", { isOperator: true, index: 0 }, { fetch });
  const validators = Array.from({ length: 21 }, (_, index) => new Endpoint(`http://127.0.0.1:1/validator/${index}`, { isOperator: false, index }, { fetch }));
  const pool = new EndpointPool("kestrel", [gateway], validators, { operatorCount: 1, validatorCount: validators.length });
  const forgers = pool.listEndpoints().slice(0, 2);
  assert.equal(await pool.findAgreement("confirm a block", (endpoint) => Promise.resolve(forgers.includes(endpoint) ? "forged" : "genuine")), "genuine");
});
