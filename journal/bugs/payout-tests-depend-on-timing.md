# Tests of package `payout` could hang, or fail after an outage

**Superseded** by [payout on payment IDs](../payout-on-payment-ids.md), which removed tests that this entry names.

**Found by.** A model that read the tests.

**Symptom.** Without its fix, `TestFlowLimitCheckCountsTransfersInFlightOnce` could wait for a relayer that it had stopped. No intermittent failure was observed.

**Cause.** The helpers had no timeout. That test and `TestUnfundedAnnouncementIsReplacedAfterADepositInAnotherDenom` also asserted the result of a round that an outage may end early.

**Fix.** The helpers time out, a refusal is tested without paying, and such a round is repeated. The second test now asserts that the payment precedes the end of the window,
and gives each case a new network. `TestShorterWindowWaitsForAPendingRoundOfALostStore` needed no change, since it accepts an expiry. `TestShorterWindowDoesNotRepeatAPendingPayment` has five minutes for seconds of work.

**Test.** Those tests, ten times each.
