# An ordered backlog filled the relay pool's reserve for recent batches

**Found by** an independent tester (a model), as a lead: new transfers were a block late in 3 of 6 runs. A unit test confirmed the cause. Those runs were not
repeated.

**Symptom.** Beside a backlog of ordered batches, a recent batch was refused with `pool_full`.

**Cause.** Only unordered batches left the reserve when they aged. Ordered ones stayed for their successors, and waiting ones were promoted into it without a
check.

**Fix.** An ordered batch beyond the backlog's capacity moves to the waiting section with its successors, after a block, a new header or a promotion. What does
not fit there is evicted.

**Cost.** A promotion into a full pool sorts the pool once, and relayers upload an evicted batch again.

**Test.** `TestOrderedBacklogYieldsTheReserveToARecentBatch` in `internal/validator/relaypool`.
