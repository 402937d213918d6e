# `audit --from` passed although the other ledger's range was partly pruned

**Found by** an independent tester (a model).

**Symptom.** Exit code 0, with packets that were sent inside the given range in `unchecked_packets`.

**Cause.** [The earlier fix](audit-range-skips-other-ledger.md) failed only if no block of the other ledger was checked.

**Fix.** The exit code is also 8 if the missing blocks had verified a block of the range, and so can have credited its packets, or if the audit
meets a packet that they sent. The range of an idle ledger, whose last verified header is pruned, still passes.

**Tests.** `TestMissingBlocksOfTheOtherLedgerFailOnlyARangeThatNeedsThem` and `TestOtherLedgerFollowsARangeThatValidatorsHavePruned` in `internal/audit`.

**Cost.** Such a range needs `--from` for both ledgers, or an archive.
