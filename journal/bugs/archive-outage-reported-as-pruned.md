# An outage of the only archive was reported as pruning

**Found by.** An independent tester (a model).

**Symptom.** `deposits --follow` exited with 8 while the one validator with old blocks restarted.

**Cause.** A majority's answer counted as pruning, however the others failed.

**Fix.** An error is `ErrHistoryPruned` only if every listed process has answered (`newPruningError`). Otherwise it is
`ErrArchiveUnavailable`, an outage that names the endpoint. That covers streams, headers, blocks, statuses, waits and the start of a
statement, and the TypeScript client has the same rule. Nothing tells a stopped archive from a stopped validator that has pruned
the block too, so callers that can continue without the block accept both (`IsHistoryMissing`): signing, and a gateway's backfill,
which asks again later.

**Test.** `client/archive_test.go`, `archive.test.ts`, `TestHeaderOfAnUnreachableArchiveIsNotPruned`, `TestFollowerOutlastsAnOutageOfTheOnlyArchive`.
`TestPrunedHistoryIsAnErrorAndNeverAGap` and `TestPrunedTransferIsNeverReportedAsNotIncluded` had required the wrong answer, and now
prune all four validators.

**Cost.** While any listed endpoint is down, a follower with a pruned cursor, a wait for a pruned outcome and a new `payout` store
on a pruned network all wait. A statement without a start may need `--from` meanwhile.
