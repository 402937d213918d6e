# A peer's false height kept a restarted validator out of consensus

**Found by** an independent tester (a model), by reading.

**Symptom.** A Byzantine peer that alone held the next block, and reported a higher one, kept a starting validator from voting if no
quorum could confirm that block. A ledger that needed the vote stalled. Only a package test has shown it.

**Cause.** `unconfirmedHeight` rose on the source's reported height, which nothing proved.

**Fix.** It rises only on a validly signed header above the next height. Honest validators then have the next block.

**Test.** `TestOnlyTheLocalSetsNextBlockRaisesTheUnconfirmedHeight`.
