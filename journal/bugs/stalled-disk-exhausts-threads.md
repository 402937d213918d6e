# Lookups on a stalled disk can exceed Go's limit of threads

**Found by** a model that reviewed the code.

**Symptom.** With a stalled disk, each of 512 concurrent lookups in a gateway's index blocked in a read of its own. Each such read holds a thread, and Go exits at 10,000. That exit was not reproduced.

**Cause.** Watches and submissions look up their transaction without a read slot, and only the connections bounded their number.

**Fix.** A watch of history [now takes a slot](watches-of-old-transactions-stop-gateway.md). For the lookup that remains, each index reads at most 256 blocks at once.

**Test.** `TestStalledDiskBlocksABoundedNumberOfThreads`.

**Cost.** Each read that misses the block cache takes a semaphore.
