# Ten sequenced cancels made voters reject an honest proposal

**Found by** an independent tester (a model). [The copies of replacements](../replacement-copies.md) caused it, so no release has it.

**Symptom.** One key cancelled the last of 4,000 sequenced payments in each of ten bundles, just before the slot. Voters rejected the proposal for 19 MB of unexpected bundles, and the block was 2.5 s late.

**Cause.** The copy of a sequenced cancel includes its predecessors in the payment's bundle, and no voter had those bodies.

**Fix.** A voter that is about to reject a proposal builds the copies that its own pool's replacements require. It caches those that the proposal names, so it neither fetches nor verifies them.
The size of the others raises its limit, at most to three times as much, because a sender can give validators different cancels. The tester's blocks were then 0.8 and 0.9 s late, with 14 validators on 4 cores.

**Rejected on paper.** A budget for copies at the proposer would defer whole bundles, and so delay other senders by a block. Small bundles for chains would give a bulk sender hundreds per request.

**Test.** `TestCopiesOfPooledReplacementsAreExpected` in `internal/validator/replica`.

**Cost.** Only a proposal above the limit causes the work. A Byzantine proposer that pools chains with cancels can take three times the limit's verification time.
By reading, voters of release 0.4.0 still reject such a proposal, and so do all if differing cancels cover over three times the limit.
