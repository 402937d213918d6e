# A merge of the transaction index filled the disk, and every restart then failed

- **Found by:** an independent tester (a model).
- **How it showed:** A validator with 3 MB more than its reserve exited in a merge of 20 MB. The next start failed on the database's manifest.
- **Cause:** The merge did not look at the free space. Its unfinished file was removed only after the database had opened, which needs space.
- **Fix:** The merge waits for room, [as that of the payment index does](payment-index-merge-halts-ledger-above-reserve.md). A merge above level 0 starts after a
  random delay of up to an eighth of its span. `disk.Open` removes unfinished files as soon as it holds the lock, which also covers checkpoints.
- **Tests:** `TestMergeWaitsForRoomOnTheDisk`, `TestMergeDelaySpreadsTheLargeMergesOfValidators`, `TestOpenSucceedsAfterAPageFileHasFilledTheDisk` and
  `TestRefusedOpenKeepsTheFilesOfTheLockHolder`.
- **Cost:** A lookup reads seven more runs per delayed merge.
