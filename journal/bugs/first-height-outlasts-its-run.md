# A lower first height was ignored, and a row was paid twice

**Superseded** by [payout on payment IDs](../payout-on-payment-ids.md), which removed tests that this entry names.

**Found by.** An independent tester (a model).

**Symptom.** After a lost store, a new file ran with `--first-height` at the tip. An old file then ran with `--first-height 1`, and was paid again.
The example exchange's `-first-withdrawal-height` sets the same option.

**Cause.** The cursor moved past the skipped blocks, and the store did not record that it lacked their payments.

**Fix.** The store records each skipped range with the cursor. Before it signs, a payer reads those from its own `FirstHeight` on.
An exchange database of release 0.2.0 has no such record, so its cursor still counts as read.

**Test.** `TestFirstHeightAppliesOnlyToItsPayer`, `TestCheckUnusedIDsReadsSkippedBlocks`.

**Cost.** If the skipped blocks are pruned, every run that signs needs the flag, not only the first.
