# A flood of forged set changes hid an honest peer's change, and a wiped validator followed a forged chain

**Found by** an independent tester (a model). It was a regression of [an earlier fix](crash-during-set-change-halts-ledger.md).
A developer (a model) found the second case in a review of [its extension](missed-set-changes-stall-validator.md).

**Symptom.** A wiped validator reached one honest peer and two retired hosts. One of those listed 33,000 changes that a leaked genesis key
had signed. The validator then stored and served the other one's forged chain.

**Cause.** The rule for pending changes assumes that the last change of every honest peer in its quorum rules out a forged header. Two cases broke that:

1. The flood evicted the signers of the honest peer's change from the tracker's cache. The change was then skipped, but the peer still counted.
2. A peer that has restored a snapshot has the headers of earlier changes from that snapshot's source. The set chain covers only their heights and
   sets, so a source with retired keys can give it one with a forged parent hash. That peer then vouched for the forged ancestors. Only a unit test showed this case.

**Fix** (`catchup/pending_change.go`). A peer does not count if its last change cannot be verified, for any reason. If that change is above the
local height, the peer counts only if its status includes that block, which it has then executed. A verified change constrains the header whether or
not its peer counts. It is verified when the peer ends its list, and the result is kept, so a later eviction has no effect.

**Test.** The cases of `TestHeaderMustLeadToTheLastChangeOfEveryPeer` with `evictsSets`, `unverifiablePeer` and `restoredPeers`, and the tester's script.

**Cost.** One more verification per peer's last change. Peers that have pruned or skipped the block of their last change do not complete this rule's
quorum for a validator below it. That caused [a halt](snapshot-at-set-change-halts-ledger.md) and [a stall](pruned-peer-stalls-lagging-validator.md),
which later fixes removed.
