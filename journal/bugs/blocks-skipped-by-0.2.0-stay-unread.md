# Blocks that an exchange database of release 0.2.0 skipped stayed unread

**Superseded** by [payout on payment IDs](../payout-on-payment-ids.md), which removed tests that this entry names.

**Found by** an independent tester (a model), as a lead. A test on a devnet reproduced it, with a database that holds 0.2.0's search cursor.

**Symptom.** Release 0.2.0 began a database with a `-first-withdrawal-height` above a payment. After the upgrade, a start without that flag paid the withdrawal again.

**Cause.** That release stored only its search cursor, and the migration took every lower block as read.

**Fix.** Before it pays, the example reads the retained blocks from `-first-withdrawal-height` to that cursor once (`Payer.ReadRetainedBlocks`).

**Test.** `TestBlocksThatRelease020SkippedAreRead`.

**Cost.** The first withdrawals after the upgrade wait for that read, and for an endpoint that is down and may have pruned blocks. Deposits do not wait.
For blocks that every endpoint has pruned, the declaration given to 0.2.0 stands. Nothing shows whether it read or skipped them, and a refusal would stop every
upgraded exchange without an archive until its operator repeated that declaration.

A later lead was about that case. With the paying blocks removed from every endpoint, the test above pays twice. That needs a false `-first-withdrawal-height`, which is the operator's
declaration that those blocks paid nothing, and has the same effect in every release. It is therefore not listed as a bug. The same holds for blocks from before the network file's
validator set, which a start with an earlier file reads (`TestGapBeforeALaterSetIsSearchedOnce`).
