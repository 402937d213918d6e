# A cancel lost to a payment whose funds another payment had reserved

**Found by** an independent tester (a model). Release 0.4.0 has it too.

**Symptom.** A sender had two pending payments that its balance did not both cover, and cancelled the one with the higher fee. That payment executed in 7 of 12 trials.

**Cause.** A pool that had reserved the funds for the other payment did not record this one as a rival, so it saw nothing for the cancel to replace. The proposal's order differs from that of the reservations.

**Fix.** Every pooled transaction that is valid by itself is a rival, whatever kept it from a reservation. One that the sender's whole balance cannot pay is none: such a cancel used to hide a funded one.

**Test.** Three cases of `TestReplacementExecutesInsteadOfItsPayment`, and the overspending sender of `TestRandomSubmissionsToSeveralPools`, in `internal/validator/mempool`.

**Cost.** A balance lookup for each rival.
