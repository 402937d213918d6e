# Slow readers of wallet sockets exhaust a gateway's memory

**Found by** an independent tester (a model).

**Symptom.** After 40 validator set changes, 1,100 sockets of one address each sent 256 `list_set_changes` requests and read 64 KiB/s. The gateway crashed at a cap of 6 GiB.

**Cause.** The reader checks the unwritten bytes only before it starts a request, so 256 responses of 32 KiB were started together. No budget paid for a queued response.

**Fix.** Every frame that waits for a slow client is charged to its address, in a budget of 64 MiB for all sockets. A full budget closes sockets of the heaviest address. `list_set_changes` needs no
validator, so the reader now answers it itself, and sees its response before the next request.

The messages of a watch stay charged to that watch. One socket may carry thousands of watches that one block finishes, and a shared budget would close it for that.

**Test.** `TestUnreadAnswersCloseTheSocketsOfTheHeaviestClient`.

**Cost.** A frame that the kernel accepts at once takes no lock of the budget. Up to 4 KiB per socket are not charged.
