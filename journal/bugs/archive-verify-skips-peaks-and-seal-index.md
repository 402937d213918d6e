# `archive verify` passed two kinds of damage that a restore refuses

**Found by** an independent tester (a model).

**Symptom.** It missed a damaged hash of level 6 while that was a peak of the accumulator, and passed a copy without `seal.json`.

**Cause.** It compared only the nodes below a peak, although later paths need the peak from the file. It took a missing seal for a node that cannot have one.

**Fix.** It compares a stored peak too. It requires the seal if the copy has blocks below a gap, which nothing else verifies for a validator.

**Test.** `TestCheckNamesADamagedHashThatIsAPeak` and `TestSealVerifiesBlocksBelowAGapWithoutTheirValidators`.

**Cost.** The archive of a node that has such blocks fails the check until the node has computed the tree.
