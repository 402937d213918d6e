# A new member that restored a snapshot at a set change kept the ledger halted after a crash

**Found by** an independent tester (a model). It was a regression of [an earlier fix](evicted-set-hides-honest-change.md).

**Symptom.** All validators crashed when only one had stored a set change. A new member then restored that one's snapshot of the same height.
With another new member down, the rest stayed one block below, and repeated `no quorum of the 7 configured peers confirms header 7`.

**Cause.** A peer counts for a pending change only if its status includes the block of its last change. A status leaves out the peer's oldest
block, because that of a snapshot has no bodies. So the restored member did not count, and the others lacked two thirds of the incoming power.

**Fix** (`reportsBlock` in `catchup/pending_change.go`). The block at `FirstHeight - 1` counts too.

**Safety.** A restore replaces all consensus blocks by the snapshot's, and releases since 0.1.0 report the height above their oldest one, or 1. So an honest
peer has executed the block at `FirstHeight - 1`, or `confirmDownload` accepted its whole header, parent hash included, as that of a snapshot.
If that block is a change, the peer lists that same header. The headers that a snapshot's source can forge are all lower, and still do not count.
A peer whose change is unverifiable is excluded before this check, as before.

**Test.** The case "snapshot at the change" of `TestHeaderMustLeadToTheLastChangeOfEveryPeer`, and the tester's script. The case "forged, in the snapshot
of a peer" gave its peer every block, and a `FirstHeight` one below that of a real server. It now imports a snapshot, and fails if one more height counts.

**Cost.** None.
