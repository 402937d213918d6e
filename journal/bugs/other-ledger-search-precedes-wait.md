# The other ledger was searched before the wait for release 0.2.0

**Superseded** by [payout on payment IDs](../payout-on-payment-ids.md), which removed tests that this entry names.

**Found by.** An independent tester (a model).

**Symptom.** A delayed payment of 0.2.0 executed while a run waited to pay its ID, with an edited denom, from the other ledger. That run paid it again.

**Cause.** `CheckUnusedIDs` checked for announced rounds only.

**Fix.** It also calls `checkUnannouncedRounds`. The command retries on the same payer, because on version 2 each new one waits anew. Both ledgers' waits start together.

**Test.** `TestCheckUnusedIDsOutlastsAnUnannouncedPayment`.

**Cost.** Such a run waits for the later of two window ends. `--ledger` skips the other ledger's.
