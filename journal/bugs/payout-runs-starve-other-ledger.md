# Successive `payout` runs on one ledger can starve the key's run on the other

**Superseded** by [payout on payment IDs](../payout-on-payment-ids.md), which removed tests that this entry names.

**Found by** an independent tester (a model), in a [wait that was undone](unannounced-payment-is-repeated.md). It remains where every run waits: on protocol version 2.

**Symptom.** While a loop paid files on Kestrel, a run on Osprey paid nothing in 380 s. Nothing is paid twice.

**Cause.** A run that finds the other ledger's store locked releases its own and sleeps up to 3 s, which avoids a deadlock. The next run of the loop takes both stores, and holds them for its whole wait.

**Fix.** Not tried. It needs a queue of the waiting runs. If the runs of one ledger kept their store instead, they would starve the other's.

**Test.** `TestKnownBugSuccessivePayoutRunsStarveTheOtherLedger`. It is a race, so it does not always show.
