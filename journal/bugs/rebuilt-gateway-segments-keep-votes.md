# A new gateway wrote complete segments with votes

**Found by** an independent tester (a model).

**Symptom.** The first segment of a gateway with an empty directory had 169 kB instead of the 122 kB of every other node.

**Cause.** The gateway learned the accumulator's first height a second after its start, and a segment that was complete by then kept its votes.

**Fix.** The gateway asks for the accumulator before it copies recent blocks. If no upstream answers that within 10 s, it copies them regardless, and such a segment stays valid.

**Test.** `TestOutageBeyondTheRetentionKeepsOnlyAnUnsettledTransfer` checks that a new gateway has that height once it has copied its first blocks.

**Cost.** One state query before the first copy.
