# Stopped retired hosts in `peers` turn a restart into a stall

**Found by** an independent tester (a model). **Fixed for a restart of the process. The case of a reboot or a longer outage was [reclassified](../reclassified-known-issues.md).**

**Symptom.** A set shrank from seven to four, and the retired hosts stayed in `peers`. With one member down, the restart of
another stalled the ledger.

**Cause.** A starting validator [needs more than a third of its peers](lost-disk-restarts-ledger-from-genesis.md).

**Fix.** A restart keeps [the lease on the set](sync-quorum-ignores-voting-power.md). Leaving retired hosts out of the count fixed the rest, but
[forked a ledger](restored-disk-ignores-returned-peers.md), and was undone.

**Test.** `TestQuickRestartDoesNotWaitForRetiredPeers`, which stops the lease's clock so that a slow machine cannot fail it. `TestLeaseLastsForItsWholeDuration` checks the time.
