# Throttled relay requests got a relayer of the same address refused, on both ledgers

**Found by** an independent tester (a model), for uploads. A developer (a model) reproduced it with two more rows of [the review](one-caller-review.md).

**Symptom.** One client kept requests open at one ledger's route of a gateway, beside an honest relayer of the same address. Blocks took 2 s and 4 s,
and the wait for a credit was limited to 30 s. Each row is one run on a busy machine.

| Open requests | Credits before the fix | Refusals of the relayer | Credits after it | Refusals |
|---|---|---|---|---|
| 2,600 unrequested uploads | 8 to 30 s | 30 | 4 s | 0 |
| 6,500 offers that no upload follows | 4 to 6 s | 13 | 4 to 8 s | 0 |
| 6,500 distinct listings | 8 to 18 s | 18 | 4 to 6 s | 0 |

**Cause.** Each of these waits in its handler, and an address whose handlers [pin half of a class](blocked-handlers-hold-a-budget.md) is refused.

**Fix.** `senders.WaitLimit` bounds the delayed requests of an address and ledger far below that half, and refuses the others at once.
An evictable wait was not built: a request cannot evict one of its own address that is under a second old, and a flood can keep all of its own that young.

**Tests.** `TestThrottledUploadsOfOneAddressAreBounded`, `TestThrottledOffersOfOneAddressAreBounded` and `TestQueriesThatWaitForTokensAreBounded`.

**Cost.** The excess requests are not slowed by a delayed refusal, only by the request rate.
