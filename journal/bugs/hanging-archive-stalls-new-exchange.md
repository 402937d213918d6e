# An archive whose pages hang stalled a new exchange database

**Found by** an independent tester (a model). The [earlier fix](archive-failing-pages-stalls-new-exchange.md) was tested only with pages that fail at once.

**Symptom.** The only gateway answered requests for one block, and never larger ones. The database stored no cursor for 50 to 60 s. With a retention of 20 s, it then credited no later deposit in 130 s.

**Cause.** `startDeposits` waited for the whole failed read, and then started at the tip from before it, which the validators had pruned. `creditEarlierDeposits` had the same wait.

**Fix.** Both wait at most 8 s for each page. The unread blocks then become a pending range, as after any other outage, and the validators' part of it
[is read at once](paused-gateway-loses-retained-deposit.md). A newer tip was not used, because blocks that follow the database's creation could then be recorded as a gap.

Ranges were also still pending 75 s after the archive had healed. By the code, the SDK keeps a request that hangs for up to 10 minutes while its endpoint serves other downloads.
`creditReadableRanges` therefore repeats, and reads the range with new requests.

**Test.** `TestHangingArchiveDelaysOnlyItsOwnBlocks`. The tester's case passes.

**Cost.** If a page takes over 8 s, as on a slow link, `cursor` passes blocks that are still in `pending_ranges`. The first search and that timeout still have to fit in the validators' retention.

**Superseded** by [clients-read-archives.md](../clients-read-archives.md).
