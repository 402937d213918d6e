# After a late cancel, a paid ID was reported as cancelled

**Found by** an independent tester (a model), on the real programs of release 0.4.0.

**Symptom.** After `payout` had paid `INV-7`, `cancel --id INV-7` exited with 14. From then on `status`, `send` and `payout` advised a new ID.

**Cause.** The cancel used the spelling that had not paid, and each reader took the first used spelling.

**Fix.** `paytext.Decide` ranks any payment above any cancel, and a cancel that finds a payment signs nothing. `payout` looks up again each row that release 0.4.0 stored as cancelled or refunded.

**Test.** `TestIDsOfRelease040StillCount`.

**Cost.** One more lookup for each such stored row.
