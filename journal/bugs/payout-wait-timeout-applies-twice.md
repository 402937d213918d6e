# `payout` could run for twice its `--wait-timeout`

**Superseded** by [payout on payment IDs](../payout-on-payment-ids.md), which removed tests that this entry names.

**Found by.** An independent tester (a model).

**Symptom.** With `--wait-timeout 30s`, a 20 s pause of the other ledger and no relayer, the command ended after 50 s.

**Cause.** The search of the other ledger and the payment each started their own timeout.

**Fix.** They share one deadline.

**Test.** `TestPayoutWaitTimeoutCoversTheSearchAndThePayment`.

**Cost.** None.
