# With a later validator set, an upgraded exchange needs every endpoint at each start

**Found by** an independent tester (a model). **Open; no fix was tried.** It is a cost of never taking a failed endpoint's blocks for pruned.

**Symptom.** A database of 0.2.0 had paid with a network file that pins a later validator set. After a restart with one validator paused, it paid nothing for 75 s.
One start with the genesis network file ended that.

**Cause.** Blocks that the file cannot verify stay recorded as unread. `ReadRetainedBlocks` therefore calls `FindGap` at each start, which needs every endpoint.

**Fix.** `FindOldestHeightFrom` alone would be unsafe: it passes verifiable blocks that only a slow archive has, which can pay twice. Recording
where the unverifiable range ends for the file's validator set would avoid the repeated search.

**Test.** `TestKnownBugGapBeforeALaterSetNeedsEveryEndpoint` is the expected failure.
