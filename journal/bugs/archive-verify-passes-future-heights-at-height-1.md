# `archive verify` took future heights for lost old blocks

**Found by** an independent tester (a model).

**Symptom.** At height 1 of a new network, `--last-height 1000` exited with 0, and called heights 2 to 1,000 lost blocks from before protocol version 4.

**Cause.** The state of height 1 has no accumulator, so the anchor looked like one of an earlier version. For such an anchor, the check took every unlisted height for an old gap, also above the
copy and above the ledger. A stale copy of a network that had not activated version 4 passed in the same way.

**Fix.** An anchor at height 1 also reads the active version. An old gap lies below the last block that the copy lists. A `--last-height` above the ledger gives exit code 4.

**Test.** `TestFirstBlockOfVersion4IsNotBeforeTheAccumulator` and `TestCheckTakesNoHeightAboveTheCopyForAnOldGap`.

**Cost.** One more state query, at height 1 only.
