# A paused gateway made a new exchange database miss a deposit that the validators retained

**Found by** an independent tester (a model). The [earlier fix](new-exchange-waits-for-withheld-blocks.md) was tested only with a gateway that fails at once.

**Symptom.** The only gateway was paused for good, and four healthy validators retained 60 s. A deposit from 5 s before the start was pruned uncredited, and stayed in `pending_ranges`.

**Cause.** `resolvePendingRange` waited for the gateway in `FindGap` and in each probe of a pruned height, before it split off one half. Ranges are resolved in turn, so that half waited too.

**Fix.** `creditReadableRanges` runs beside that loop. It probes each pending range from its end, in doubling steps and then by bisection, with a timeout per probe. It reads each readable part at once.
A first version bisected from the start. With a retention of 20 s, its timeouts outlasted the retained blocks.
A timeout removes no block from the pending ranges, and records no gap. Both readers credit a page in the transaction that shortens its range, which fails if the other has changed it.

**Test.** `TestHangingArchiveDelaysOnlyItsOwnBlocks`. The tester's case passes.

**Cost.** With a silent endpoint, each probe of a pruned height takes 5 s and a block interval, and the oldest blocks are read last. Blocks that the validators prune during that search stay pending
until an archive answers. The two readers may download a page twice. While a range is pending, even an unverifiable one, its last block is probed every 5 s or more. A range whose last block is unreadable is left to the slower loop.

**Superseded** by [clients-read-archives.md](../clients-read-archives.md).
