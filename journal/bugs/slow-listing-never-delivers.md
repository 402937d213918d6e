# A relayer with slow listings delivered nothing

Suspected by an independent tester (a model) from reading, and then reproduced by the test.

**Symptom.** With listings that take 7 s, a transfer from Kestrel was still undelivered after two minutes.

**Cause.** The relayer asked for proofs at its listing's height. Endpoints retain three heights, which is 6 s on Kestrel.

**Fix.** After `out_of_range`, it asks for the same keys at the latest height.

**Test.** `TestListingsOlderThanTheRetainedHeightsStillLeadToDeliveries`.
