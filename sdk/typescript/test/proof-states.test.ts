// Runs the cases with which the Go SDK checks the state that it derives from a proof.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { hex } from "@scure/base";
import cases from "../../../client/testdata/proof-states/cases.json" with { type: "json" };
import { InvalidProofError, parseNetwork, verifyProofFile } from "../src/index.ts";
import { REPOSITORY_ROOT } from "./harness.ts";

const network = parseNetwork(readFileSync(join(REPOSITORY_ROOT, "client/testdata/proof-states/network.toml"), "utf8"));

for (const { name, expected, file } of cases) {
  await test(`${name} is ${expected.state}`, () => {
    const verifyFile = () => verifyProofFile(network, hex.decode(file));
    if (expected.state === "invalid") {
      assert.throws(verifyFile, InvalidProofError);
      return;
    }
    const { state, included, outcome, declined } = verifyFile();
    const actual = [state, Number(included?.height), outcome && Number(outcome.height), declined?.cause];
    assert.deepEqual(actual, [expected.state, expected.included_height, expected.outcome_height, expected.decline_cause]);
  });
}
