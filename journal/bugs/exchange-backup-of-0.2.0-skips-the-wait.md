# A backup of release 0.2.0 without open withdrawals did not wait for pending payments

**Superseded** by [payout on payment IDs](../payout-on-payment-ids.md), which removed tests that this entry names.

**Found by** a developer (a model), as a case of [unannounced-payment-is-repeated](unannounced-payment-is-repeated.md).

**Symptom.** On a ledger that began with protocol version 3, such a database signed at once. A payment that 0.2.0 had signed after the backup could still be pending.

**Cause.** Only an import makes the payer wait there, and the migration imported only open withdrawals.

**Fix.** It also imports one paid withdrawal of 0.2.0.

**Test.** `TestBackupOfRelease020WithoutOpenWithdrawalsWaitsForPendingPayments`.

**Cost.** Five minutes without a signature, once, as after any other upgrade from 0.2.0.

**Still open.** A database without any transaction of 0.2.0, or one that was already converted, equals one whose key that release never used. Only a wait of five minutes
at each start covers it. That was tried: `TestRandomKillsLoseAndRepeatNoPayment` then failed, because an exchange that restarts more often never signs. It was not kept.
