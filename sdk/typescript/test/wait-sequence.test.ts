import assert from "node:assert/strict";
import { test } from "node:test";
import { EndpointPool } from "../src/endpoints.ts";
import { SequencedWaits } from "../src/wait-sequence.ts";

for (const isRejected of [false, true]) {
  await test(`a proven account sequence resumes the waits up to it, and keeps the higher ones in order (isRejected ${isRejected})`, () => {
    const waits = new SequencedWaits("kestrel", new EndpointPool("kestrel", [], [], { validatorCount: 0, operatorCount: 0, hasSingleMember: false }));
    const resumedNumbers: bigint[] = [];
    const transactions = [0n, 1n, 2n, 3n, 4n, 5n].map((number) => ({ sender: "alice", number, encoded: "", onPredecessorRemoved: () => void resumedNumbers.push(number) }));
    for (const transaction of transactions) waits.addTransaction(transaction);
    waits.removeTransaction(transactions[0], isRejected, 3n);
    assert.deepEqual(resumedNumbers, [1n, 2n, 3n]);
    assert.deepEqual(transactions.map((transaction) => waits.hasPredecessor(transaction)), [false, false, false, false, true, true]);
  });
}
