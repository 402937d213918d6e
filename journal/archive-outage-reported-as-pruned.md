# An outage of the only archive was reported as pruning

**Found by.** An independent tester (a model).

**Symptom.** `deposits --follow` exited with 8 while the one validator with old blocks restarted.

**Cause.** A majority's answer counted as pruning, however the others failed.

**Fix.** A stream of blocks ends with `ErrHistoryPruned` only if every endpoint says so (`requireUnanimousPruning`), as in the TypeScript client. Otherwise it is an
outage, whose error names the endpoint. Single queries such as `GetHeader` keep the majority rule: statements and a gateway's backfill continue past pruned
blocks, and one stopped validator would block them.

**Test.** `TestFollowerOutlastsAnOutageOfTheOnlyArchive`. `TestPrunedHistoryIsAnErrorAndNeverAGap` had required the wrong answer, and now prunes all four validators.

**Cost.** A follower with a pruned cursor, and a new exchange database on a pruned network, wait while any listed endpoint is down. The exchange logs that.
