# A backlog that could not be paid blocked other withdrawals

**Superseded** by [payout on payment IDs](../payout-on-payment-ids.md), which removed tests that this entry names.

**Found by.** An independent tester (a model).

**Symptom.** Behind 20,000 withdrawals of a paused denom, one of another denom was not paid for minutes.

**Cause.** They were signed and resubmitted in every round, until the gateways throttled the sender. In package `payout` they also filled each round, and an
unfunded denom could not pay for the round's announcement.

**Fix.** The payer signs nothing that the source's pause or outflow quota would refuse, and at most 100 unfunded withdrawals. Refused ones do not count
toward a round's size. The announcement uses a funded denom.

**Test.** `TestUnpayableBacklogDoesNotBlockOtherWithdrawals`, `TestAnnouncementUsesAFundedDenom`, `payout.txtar`.

Transactions that were signed just before a pause, or before the balance ran out, are still resubmitted until their window ends.
