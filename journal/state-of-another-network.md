# A cursor of another network skipped deposits

**Found by.** An independent tester (a model).

**Symptom.** `deposits --cursor`, far above the tip, exited with 0. Followers waited silently for that height.

**Cause.** Any height above the tip counted as a block that is not finalized yet.

**Fix.** `CheckStartHeight` rejects a height that exceeds the tip by more blocks than the time since the tip allows, plus two. A plain comparison with the tip would
reject a right cursor whenever the endpoints lag. A follower repeats the check until it has reached its cursor. The TypeScript client has the same rule.
For the exchange, see [exchange-database-accepts-other-ledger.md](exchange-database-accepts-other-ledger.md).

**Test.** `TestCursorFarAboveTheTipIsRejected`, `deposits_cursor.txtar`, `deposits.test.ts`.

**Cost.** A follower cannot start at a future height.

**Not fixed.** A bare cursor of another network that is below the tip. That needs the network in the cursor's text, which is documented as `HEIGHT:INDEX`
and as the key of a deposit, so a new form could make a program credit one twice.
`TestKnownBugCursorOfAnotherLedgerSkipsDeposits` shows it.
