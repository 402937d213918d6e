# A wall clock that stepped back stalled a ledger

**Found by.** A model that reviewed release 0.2.0. It left no script.

**Symptom.** The clock tests shift only the validator's own clock, so we built the binary with a `time.Now` whose wall reading steps back 60 s.
With 1 s slots and three of four validators stepped, a 15 s old ledger finalized 9 blocks in 44 s. A 75 s old one lost one slot, or four with all stepped.

**Cause.** There were two.

1. Before `genesis_time`, the next slot is slot 1, however far away. Every wait for it ran to its upper bound, several times per height.
2. CometBFT's rate limiter samples by the wall clock. After a step its 100 ms sample does not end, so at 1 GiB/s a connection blocks after 107 MB, until the clock
   has caught up. An idle ledger sends too little to show that; we found it by reading.

**Fix.** Before the genesis, a height starts one interval after the previous one. The rate limiter is disabled, since it limited nothing else. The young ledger then finalized 44 blocks in 44 s.
The height during which the step happens can still take a few slots.

**Tests.** `TestClockThatStepsBeforeGenesisKeepsTheBlockInterval`, `TestConnectionCarriesBlocksAfterTheWallClockStepsBack`.
