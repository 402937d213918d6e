# Throttled uploads to one ledger get a relayer of the same address refused on the other

**Found by** an independent tester (a model).

**Symptom.** With 2,600 unrequested uploads open at a gateway's Kestrel route, credits through an honest relayer of that address took up to the script's limit of 30 s, instead of 4 s.

**Cause.** By reading: a throttled upload waits 4 s and cannot be evicted, and `IsWithinPinnedShare` sums both ledgers' budgets. That bound came with [an earlier fix](one-caller-review.md), which stays: without it, one address could fill a budget and refuse every other.

**Fix.** Not tried yet. The wait could be made evictable.

**Test.** `test/knownbugs/throttled-uploads-delay-other-ledger` is an expected failure.
