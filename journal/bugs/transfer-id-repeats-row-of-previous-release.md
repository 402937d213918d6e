# `transfer --id` paid again a row of release 0.3.0

**Found by** an independent tester (a model), on the real programs of release 0.4.0.

**Symptom.** After an upgrade, `status --id 17` called the ID unused, and `transfer --id 17` paid it, although `payout` listed that row as paid.

**Cause.** Only `payout` searched the blocks from before payment IDs.

**Fix.** The commands run the same search, by the ID alone, and pass its result to `paytext.Decide`. They have their own store, so that they never lock out a run.

**Test.** `TestPaymentsOfRelease030AreNotRepeated`.

**Cost.** On an upgraded network, a key's first command with `--id` reads the old blocks, and needs `--history ignore` if some are pruned. Every such command asks for the ledger's version once.
