# A restored copy from before a key's first vote signed one position twice

**Found by** an independent tester (a model), once, after a snapshot. **Partly fixed.**

**Symptom.** The ledger needed the validator, and it logged `resuming from the local signing state` although that state was stale.

**Cause.** A state passes as current unless a later vote of the key is known. A restarted validator knew only the votes of its latest commit,
which needs just a quorum. Block sync shows the returning validator its own earlier votes, but a snapshot does not.

**Fix.** A start reads stored commits, newest first, until every member has a vote, and at most 4,096.

**Test.** `TestRestoredCopyFromBeforeTheFirstVoteDoesNotResume`.

**Cost.** Up to 4,096 reads at a start while a member is absent. Their time was not measured.

**Open.** If no peer that answers holds a vote that the copy lacks, the validator has the same disk and gets the same answers as one that never cast it,
which must sign. The trust model counts it as Byzantine for that height. `TestKnownBugRestoredCopyResumesAfterAnUnseenVote` is the expected failure.
