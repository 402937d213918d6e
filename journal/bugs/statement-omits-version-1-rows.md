# A statement without a start omitted the rows of version 1

**Found by.** An independent tester (a model).

**Symptom.** On a network that began with 0.1.0, `statement --csv` listed no row from before the upgrade, and exited with code 0.

**Cause.** The Go SDK moved an open start to the activation height, so that the balances were known, and reported no omission.

**Fix.** An open start includes the blocks of version 1, as it does over REST, and so sets `OmitsVersion1Fees`. The command's error
names the `--from` that excludes them, which is `Statement.ActivationHeight`.

**Test.** `TestOpenStartIncludesTheRowsOfVersion1`. `TestDevnetUpUpgradesAcrossCrashes` had required exit code 0. It now requires
the rows, and the same closing balance with the suggested `--from`.

**Cost.** While such blocks are retained, a statement needs a start to show balances.
