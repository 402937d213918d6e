# A merge of the payment index filled every validator's disk at once

- **Found by:** an independent tester (a model).
- **How it showed:** Four validators with 3.4 million used IDs and 8 MB more than their reserves exited with `no space left on device`, also after a restart.
- **Cause:** A merge wrote a whole new index without looking at the free space, and all validators started it at the same record count.
- **Fix:** Merges write through `disk.WriteDeferrableFile`. It claims the file's size from the space above the reserve and its resume margin, shares that space
  between concurrent merges, and abandons the file if other writers take the room. If the largest due merge does not fit, the next smaller one runs. The
  validator's random salt moves the start of a large merge by up to a sixteenth of its interval. The download of missing history, which is the other unbounded
  writer, pauses below the reserve.
- **Rejected:** Adding the next merge to the reserve would refuse payments with 43 GB free at 3.6 billion IDs, although the ledger can do without the merge.
  Refusing every merge below the reserve would leave one open file per 131,072 IDs on a validator that keeps storing its peers' blocks, so a merge may always take a
  sixteenth of the free space.
- **Tests:** `TestMergeWaitsForRoomWhileSmallerOnesContinue`, `TestSaltSpreadsTheLargeMergesOfValidators`, `TestDeferrableWriteLeavesTheReserve` and
  `TestTaskPausesWhileTheLocalDiskIsBelowTheReserve`. They use a file system of limited capacity in memory. The tester's script, on real full file systems, passes.
- **Cost:** One `statfs` per megabyte of a merge. While a merge waits, a lookup that passes the filter reads one more page per further run.
- **Remainder:** The repair of a damaged run cannot wait, and writes beside the damaged file. If that fills the disk, this one validator exits. By reading, its next
  start deletes both the unfinished file and the damaged one before it rebuilds.
