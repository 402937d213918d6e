# TypeScript's `trustIndex` did not read the blocks of a range that the index refused

**Found by** an independent tester (a model), by reading. It reproduced with a mocked refusal.

**Symptom.** `followDeposits` got no page from a gateway whose statement gave `out_of_range`, although that gateway had the blocks.

**Cause.** Only rows without proofs led to the blocks.

**Fix.** A refused range is read from the same gateway's blocks. Go has such a fallback too.

**Test.** "the blocks replace an index that refuses the range" in `deposits.test.ts`.

**Cost.** One more request for a range whose blocks are pruned too.
