# A cursor of another network skipped deposits

**Found by.** An independent tester (a model).

**Symptom.** `deposits --cursor`, far above the tip, exited with 0. Followers waited silently for that height.

**Cause.** Any height above the tip counted as a block that is not finalized yet.

**Fix.** `CheckStartHeight` rejects a height that exceeds the tip by more blocks than the time since the tip allows, plus two. A plain comparison with the tip would
reject a right cursor whenever the endpoints lag. A follower repeats the check until it has reached its cursor. The TypeScript client has the same rule.
For the exchange, see [exchange-database-accepts-other-ledger.md](exchange-database-accepts-other-ledger.md).

**Test.** `TestCursorFarAboveTheTipIsRejected`, `deposits_cursor.txtar`, `deposits.test.ts`.

**Cost.** A follower cannot start at a future height.

## Below the tip

**Cause.** A cursor did not name its ledger.

**Fix.** A page's cursor ends with `@LEDGER/NETWORK`, which followers check, in both SDKs and `deposits`. A deposit's cursor keeps its
text, because it is the documented key of a deposit, and a new form could make a program credit one twice. The command prints the
checked form beside it, as `resume_cursor`.

**Test.** `TestCursorOfAnotherLedgerOrNetworkIsRejected`, `deposits_cursor.txtar`, `deposits.test.ts`.

**Cost.** A program that parses a page's cursor itself must allow for the suffix, and 0.2.0 cannot read it.

**Limit.** A cursor without a suffix is only a position. `42:0` from 0.2.0 is the same text on every ledger, so no check can tell a
right one from a wrong one. The first stored page replaces it. [deposit-ids.md](../deposit-ids.md) ended this limit by refusing such cursors.
