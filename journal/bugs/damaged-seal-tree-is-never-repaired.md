# A running node never repaired the tree of a seal

**Found by** an independent tester (a model).

**Symptom.** 85 s after four bytes of the seal's hashes file were damaged, `archive verify` of the validator still exited with 11.

**Cause.** A process checked the tree once, and the scrub does not read it.

**Fix.** That check expires after a hundred times its duration, and at least 10 s.

**Test.** `TestStoreSealRepairsATreeThatIsDamagedLater`.

**Cost.** Up to a hundredth of a core on a network with a seal.
