# A restored copy from before a key's first vote signed one position twice

**Found by** an independent tester (a model), once, after a snapshot. **Partly fixed.**

**Symptom.** The ledger needed the validator, and it logged `resuming from the local signing state` although that state was stale.

**Cause.** A state passes as current unless a later vote of the key is known. A restarted validator knew only the votes of its latest commit,
which needs just a quorum. Block sync shows the returning validator its own earlier votes, but a snapshot does not.

**Fix.** A start reads stored commits, newest first, until every member has a vote, and at most 4,096.

**Test.** `TestRestoredCopyFromBeforeTheFirstVoteDoesNotResume`.

**Cost.** Up to 4,096 reads at a start while a member is absent. Their time was not measured.

**Second fix.** From each start until a clean stop, the file ends with its own birth time (`signer/binding.go`). A file with another file's birth time is a copy that
may be outdated, and is fenced like a missing one. `TestBackupOfARunningValidatorDoesNotResumeAfterAnUnseenVote` failed before, and
`TestOnlyACopyOfAFileInUseWaitsForItsFence` has the cases. It costs one sync at each start and stop. A ledger that needs a validator whose directory was copied after a crash
now waits for the operator's override. Rejected designs:

| Design | Reason |
|---|---|
| The inode number | ext4 reuses it at once, and FUSE and FAT change it at a reboot, which would halt a ledger after a power loss. |
| The change time | `chown -R`, which systemd and Kubernetes run on volumes, would fence every validator. |
| Keeping the binding after a clean stop | Every move of a needed validator would halt its ledger, and the override that ends the halt has the same risk. |

**Open.** A rolled-back volume keeps the birth time, and a copy of a stopped validator is also how one is moved. If no peer that answers holds a vote that the copy lacks, the validator has the same disk and gets the same answers as one that never cast it,
which must sign. The trust model counts it as Byzantine for that height. `TestKnownBugRestoredCopyResumesAfterAnUnseenVote` is the expected failure.
