# The backfill skips ranges of a fragmented upstream

**Found by** an independent tester (a model), by reading.

**Symptom.** With 40 ranges upstream, `backfill_blocks` reached 0 although some were not copied, so an operator could retire their
only copy.

**Cause.** Only an endpoint's first 32 ranges were read, to bound the cost of false ones.

**Fix.** All are read. An endpoint's ranges are ignored for a gap once 32 of them have proved false.

**Test.** `TestBackfillCopiesEveryRangeOfAFragmentedUpstream`.
