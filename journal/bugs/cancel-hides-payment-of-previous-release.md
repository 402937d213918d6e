# A cancel hid a payment of release 0.3.0

**Found by** an independent tester (a model), on the real programs of release 0.4.0.

**Symptom.** After an upgrade, `cancel --id 17` exited with 0, and `payout` then listed the paid row as cancelled.

**Cause.** Only unused IDs were searched in the old blocks, and `cancel` did not search at all.

**Fix.** Every text that no payment ID shows as paid is searched, and a payment outranks a cancel.

**Test.** `TestPaymentsOfRelease030AreNotRepeated`.

**Cost.** Such a cancel still pays its fee, because it is submitted before the search.
