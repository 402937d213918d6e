# A block download that joined another address's waited in that address's queue

**Found by** an independent tester (a model), after [the queues by address](block-downloads-queue-behind-one-client.md).

**Symptom.** With downloads of 10 ms, a `GetBlock` took 2 s if another address had queued the same block behind 199 others.

**Cause.** A download could be joined before it had its address's slot.

**Fix.** A request gets that slot first. At most 400 requests of an address wait for it. The same request takes 20 ms.

**Test.** `TestBlockDownloadsOfOneClientDelayAnotherByOneDownload`.
