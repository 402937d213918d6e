# A first height above the tip paid twice

**Superseded** by [payout on payment IDs](../payout-on-payment-ids.md), which removed tests that this entry names.

**Found by.** An independent tester (a model).

**Symptom.** An exchange on Osprey got Kestrel's height as `-first-withdrawal-height`. A restored backup paid a withdrawal again.

**Cause.** The height was not checked, and disabled the search for earlier payments. Package `payout` no longer stored it, but limited it to the tip,
which still paid twice if every start had the flag.

**Fix.** `readHistory` rejects it with `CheckStartHeight`, also for `payout --first-height`. The migration resets such a stored height of release 0.2.0.

**Test.** `TestFirstHeightAboveTheTipIsRefused`, `TestFutureSearchCursorOfRelease020PaysOnce`.
