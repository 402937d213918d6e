# The exchange closed a withdrawal while its gateways caught up

**Superseded** by [payout on payment IDs](../payout-on-payment-ids.md), which removed tests that this entry names.

**Found by.** An independent tester (a model).

**Symptom.** After a 45 s outage of both gateways, a withdrawal was closed as `unknown`, refunded, and never paid.

**Cause.** One unproven status, that the endpoints lack blocks, was final.

**Fix.** The move to package `payout` had already removed it. `applyStatus` makes such a status a `Failure`, and `convertEntry` keeps the withdrawal open.

**Test.** `TestOnlyAProofEndsATransaction`, `TestOneOfTwoGatewaysCannotCloseAWithdrawal`.
