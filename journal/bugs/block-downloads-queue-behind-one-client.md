# A gateway's block downloads queued behind one client

**Found by.** A developer (a model), in a [review of every route](../one-caller-review.md).

**Symptom.** With downloads of 10 ms, a `GetBlock` took 2 s behind 200 of another address.

**Cause.** A gateway downloads one whole block at a time, in the order of arrival.

**Fix.** A request first waits for a slot of its own address. The same request takes 20 ms.

**Test.** `TestBlockDownloadsOfOneClientDelayAnotherByOneDownload`.
