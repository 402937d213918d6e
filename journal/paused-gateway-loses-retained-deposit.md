# A paused gateway made a new exchange database miss a deposit that the validators retained

**Found by** an independent tester (a model). The [earlier fix](new-exchange-waits-for-withheld-blocks.md) was tested only with a gateway that fails at once.

**Symptom.** The only gateway was paused for good, and four healthy validators retained 60 s. A deposit from 5 s before the start was pruned uncredited, and stayed in `pending_ranges`.

**Cause.** `resolvePendingRange` waited for the gateway in `FindGap` and in each probe of a pruned height, before it split off one half. Ranges are resolved in turn, so that half waited too.

**Fix.** At each start, `creditReadableRanges` runs beside that loop. It bisects each pending range with a timeout per probe, and reads each readable half at once.
A timeout removes no block from the pending ranges, and records no gap. Both readers credit a page in the transaction that shortens its range, which fails if the other has changed it.

**Test.** `TestHangingArchiveDelaysOnlyItsOwnBlocks`. The tester's case passes.

**Cost.** With a silent endpoint, each probe of a pruned height takes 5 s and a block interval, and the oldest blocks are read last. Blocks that the validators prune during that bisection stay pending
until an archive answers. The two readers may download a page twice. Blocks that are unreadable during the bisection, and a range whose last block is, are left to the slower loop.
