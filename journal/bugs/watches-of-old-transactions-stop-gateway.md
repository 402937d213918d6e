# Watches of old transactions bypass the limit on history reads

**Found by** an independent tester (a model).

**Symptom.** One address watched executed transactions of 1,500 blocks by ID, at 1,900/s on 500 sockets. A gateway on one core served 0 of 20 balance reads of another address, and stopped being current.

**Cause.** A watch read the index without a read slot, unlike a lookup of the same transaction. Beyond the cached events, each read loads and hashes two whole events.

**Fix.** A watch takes a read slot for its first read, on every transport, unless it submits a transaction that has neither expired nor executed. That exception is every wallet's first watch, which must not wait for readers of
history. It costs at most the point lookup that the submission makes too.

**Test.** `TestWatchOfAnExecutedTransactionQueuesWithTheHistoryReadsOfItsClient`.

**Cost.** A wallet's first watch makes one more lookup, normally in memory. A watch by ID, or one that is repeated after the execution, waits for the history reads that are ahead of it, and so do the later requests of its socket.
