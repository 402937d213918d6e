# Another customer's sequenced sends made a cancel lose

**Found by** an independent tester (a model).

**Symptom.** A cancel that went to a second validator right after its payment lost 8 times of 8.

**Cause.** It joined an ordinary bundle, to which the other customer's send gave a predecessor. Such a bundle was never moved forward.

**Fix.** The builder executes a copy of the replacement in front of every bundle with its payment ([design](../replacement-copies.md)).

**Cost.** One more small body in a block with a replacement.

**Test.** `TestReplacementExecutesInsteadOfItsPayment` and `TestRandomSubmissionsToSeveralPools` in `internal/validator/mempool`.
