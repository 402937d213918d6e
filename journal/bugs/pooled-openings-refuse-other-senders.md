# A backlog of channel openings refused other senders' payments

**Found by** an independent tester (a model), against the [first fix](heavy-requests-lock-out-all-customers.md).

**Symptom.** One key sent concurrent requests of 4,096 openings to each of 7 validators, in each fee class. 319,488 were admitted. All of another sender's requests were then refused, and pools ignored their peers' bundles.

**Cause.** An opening that waited for its own resource also counted as a transaction of the next block. And nothing bounded those openings: concurrent requests were screened before any was counted, and each fee class
could add a whole request, since it does not count the excess of the lower ones.

**Fix.** A backlog of one resource counts toward the others only as far as a block can execute it. A request that finds a resource above its limit must fit in the room of its class.
The capacity of the scarce resources is checked again after verification. The tester's run then admitted 40,960 openings, and no send was refused or late.

**Test.** `TestBacklogOfOneResourceTakesNoRoomFromOthers` and `TestOnlyOneRequestExceedsTheCapacityOfAResource` in `internal/validator/mempool`.

**Cost.** A request can be refused after its signatures were verified. While a pool is overfull, a large request with a higher fee may be refused where a small one is admitted.
Each validator can still admit one request beyond the limit before it sees the others'.
