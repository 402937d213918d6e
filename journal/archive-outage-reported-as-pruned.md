# An outage of the only archive was reported as pruning

**Found by.** An independent tester (a model).

**Symptom.** `deposits --follow` exited with 8 while the one validator with old blocks restarted.

**Cause.** A majority's answer counted as pruning, however the others failed.

**Fix.** A stream of blocks ends with `ErrHistoryPruned` only if every endpoint says so (`requireUnanimousPruning`), as in the TypeScript client. Otherwise it is an
outage, whose error names the endpoint. `GetHeader`, and a statement's search for a time, have the same rule.

**Test.** `TestHeaderOfAnUnreachableArchiveIsNotPruned`, `TestFollowerOutlastsAnOutageOfTheOnlyArchive`. `TestPrunedHistoryIsAnErrorAndNeverAGap` had required the wrong answer, and now prunes all four validators.

**Cost.** A follower with a pruned cursor, and a new `payout` store on a pruned network, wait while any listed endpoint is down. The exchange logs that.

**Not fixed.** Statuses, `GetEncodedBlocks` and the open start of a statement keep the majority rule. Nothing tells a stopped archive from a stopped validator that has
pruned the block too, so one of those would block waits, statements and a gateway's backfill. `TestKnownBugStatusReportsAnArchiveOutageAsPruning` shows it.
