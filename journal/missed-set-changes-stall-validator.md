# A validator that has missed two set changes stalls if few peers have either

**Found by** a developer (a model), as a limit of [an earlier fix](crash-during-set-change-halts-ledger.md).

**Symptom.** Of 11 configured peers, two lack both changes, two have the first, and one has both. The validator repeats `no quorum of the 11
configured peers confirms header`. It confirms that header if the last of them has only the first change. This was shown on the syncer, not on processes.

**Cause.** `findUndisputedChange` requires all peers to list the same last change, and otherwise over a third of `peers` must serve each header.

**Fix.** Not tried: that condition is what refuses a change that retired keys have forged, and a wider rule needs a new safety argument.
`--trusted-header`, or the removal of absent hosts from `peers`, ends the stall.

**Test.** `TestKnownBugValidatorThatMissedTwoSetChangesStalls`.
