# A paused validator delayed a new gateway's statements for minutes

**Found by** an independent tester (a model), from one observation.

**Symptom.** Four test validators retained heights 50 to 60, and one was paused. At a new gateway, a statement from height 51 was
`unavailable` for 84 s, and one from height 1 still after 200 s.

**Cause.** A request for a pruned height waits 40 s for a silent validator, which may be an archive. The bisection for the first retained
height made up to six such requests in a row.

**Fix.** After the first, the backfill copies that window's blocks backward, one at a time. In the same case, those statements had their
answers after 44 s and 84 s.

**Test.** `TestBackfillRequestsTwoPrunedHeightsPerWindow`.

**Cost.** Up to 32 requests of one block at the start of each retained range. The two timeouts remain, because
[a slow archive must not count as pruned](slow-archive-taken-for-pruned.md).
