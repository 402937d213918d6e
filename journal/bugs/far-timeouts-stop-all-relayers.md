# Far timeouts stopped every relayer

Found by an independent tester (a model).

**Symptom.** Under protocol version 1, a customer had 110,000 transfers in flight whose timeouts alternated between the two highest
heights. Relayers refused every listing as too large, and relayed nothing.

**Cause.** The client codec counted each byte of a packed list as an 8-byte value. These timeouts take 10 bytes each, so an honest
page of 2 MiB in memory was estimated at over 9 MB.

**Fix.** The codec counts the values. A validator's largest page is then below the fixed allowance of 4 MiB, whatever it holds.

**Test.** `TestPackedValuesAreCountedWhateverTheirWidth`.
