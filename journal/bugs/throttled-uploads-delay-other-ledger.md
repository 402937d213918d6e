# Throttled relay requests got a relayer of the same address refused, on both ledgers

**Found by** an independent tester (a model), for uploads. A developer (a model) reproduced it with more rows of [the review](../one-caller-review.md).

**Symptom.** One client kept requests open at one ledger's route of a gateway, beside an honest relayer of the same address. Blocks took 2 s and 4 s,
and the wait for a credit was limited to 30 s. Each row is one run on a busy machine.

| Open requests | Credits before the fix | Refusals of the relayer | Credits after it | Refusals |
|---|---|---|---|---|
| 2,600 unrequested uploads | 8 to 30 s | 30 | 4 s | 0 |
| 6,500 offers that no upload follows | 4 to 6 s | 13 | 4 to 8 s | 0 |
| 6,500 distinct listings | 8 to 18 s | 18 | 4 to 6 s | 0 |
| 6,400 listings, 8 per connection (before: with only the first part of the fix) | 6 to 12 s | 13 | 4 s | 0 |
| 5,000 uploads with stalled bodies, after one offer per connection | 4 s | 6 | 4 s | 0 |
| 600 listings of 250 kB, 8 per connection (likewise) | 4 to 8 s | 14 | 4 to 6 s | 0 |

After the fix, 2,000 uploads or 6,000 offers at each of four Osprey validators left the credits of a direct relayer at 4 to 6 s.

**Cause.** These wait in their handlers, and an address whose handlers [pin half of a class](blocked-handlers-hold-a-budget.md) is refused. Stalled bodies fill the class.

**Fix.** `senders.WaitLimit` bounds the delayed requests of an address and ledger far below that half, and refuses the others at once.
Each connection may have 8 waiting queries, so those also stop at three eighths of the class. That check at first refused the honest relayer 7 to 15 times, since it
needs tokens too. It now spares a connection that has delivered a message, and applies only while tokens are short.
An evictable wait was not built: a request cannot evict one of its own address that is under a second old, and a flood can keep all of its own that young.

**Tests.** `TestThrottledUploadsOfOneAddressAreBounded`, `TestThrottledOffersOfOneAddressAreBounded`, `TestStalledUploadsOfOneConnectionAreBounded`,
`TestQueuedRequestsLeaveMemoryToTheirAddress` and `TestQueriesThatWaitForTokensAreBounded`.

**Cost.** The excess requests are not slowed by a delayed refusal, only by the request rate.
