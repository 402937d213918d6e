# Small validators that miss the first blocks stay at height 0

**Found by** an independent tester (a model).

**Symptom.** With genesis powers of 100, 1, 1 and 1, the small validators were paused for 5 s across `genesis_time`. A minute later they were still at height 0.

**Cause.** By reading: only one peer has block 1, which is not [more than a third of `peers`](sync-quorum-ignores-voting-power.md), and no lease exists at height 0.

**Fix.** Not tried yet.

**Test.** `test/knownbugs/small-validators-never-leave-genesis` is an expected failure.
