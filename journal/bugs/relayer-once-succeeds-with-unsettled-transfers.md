# `relayer --once` exited with code 0 although a transfer was unsettled

**Found by** a model that compared the documents with those of release 0.2.0.

**Symptom.** 0.2.0 promised that `--once` exits when every earlier transfer is settled and pruned. It had come to exit with code 0 also while one was
declined, or held by a pause or limit, so a script could not tell whether the ledgers were drained.

**Cause.** e75d40e and 36f2155 fixed [a wait](relayer-once-hangs-on-blocked-batch.md) of days, or without end, by counting such transfers as done.

**Fix.** Exit code 0 has its old meaning. Once nothing else can be relayed, such a transfer gives exit code 4, as a frozen client gives 9.
Either result needs more than a third of the endpoints. Repeating the command while it exits with 4 waits as 0.2.0 did.

**Tests.** `TestOnceLeavesADeclinedPacketUntilItsTimeout`, `TestOnceLeavesBlockedVersion1BatchesUntilThePauseEnds`, `TestOnceLeavesDeclinedVersion1Batches`
and `governance.txtar` now require that error, where they required success.

**Cost.** `--once` polls each endpoint's listing twice as often.
