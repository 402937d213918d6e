# `payout` skipped blocks of the other ledger that were pruned while it waited

**Superseded** by [payout on payment IDs](../payout-on-payment-ids.md), which removed tests that this entry names.

**Found by.** An independent tester (a model).

**Symptom.** With a `history_retention` of 40 s and `--first-height 1`, a run paid an ID again whose block was served when the run began.

**Cause.** The window's first blocks were pruned, so the search waited for the next window before it read any block. By then the payment was pruned too.

**Fix.** During that wait, `CheckUnusedIDs` stores and searches the retained payments. It leaves the cursor, so the wait still covers a round whose announcement is pruned.

**Test.** `TestPayoutSearchesRetainedBlocksBeforeItWaitsForTheNextWindow`.

**Cost.** During that wait, each new block repeats the download of the window's retained blocks.
