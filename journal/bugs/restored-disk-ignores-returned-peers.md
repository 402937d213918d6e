# A restored disk started a second chain after its retired peers had returned

**Found by** an independent tester (a model).

**Symptom.** The set shrank to one validator, whose disk was copied, and grew again. With that copy restored and its peers unreachable for 3 s, the validator signed finalized heights again, and a false "not included".

**Cause.** An attempt to fix [a stall](retired-peers-stall-restart.md) left the hosts that the local chain had retired out of the quorum of peers. An old disk cannot know that they have returned. No release had that rule.

**Fix.** The rule is removed, with the sentence of the trust model that had excused it. Requiring one unretired peer would still fork if a quorum of the small set restored old disks.

**Test.** `TestRestoredDiskStartsNoSecondChainAfterItsRetiredPeersHaveReturned`.

**Cost.** The stall is open again after a reboot.
