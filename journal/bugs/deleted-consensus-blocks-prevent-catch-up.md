# Peers that had deleted `consensus/blocks` could serve no catch-up

**Found by** an independent tester (a model).

**Symptom.** Two validators took that repair step while a third was down. When the fourth failed, the third could not catch up from them.

**Cause.** The repair keeps only the latest consensus block. Block sync needs the earlier ones, and a snapshot needs the block of its own height.

**Fix.** The repair first writes a checkpoint at the height that it keeps. Fetching the earlier blocks again would depend on peers that may have pruned them.

**Cost.** The repair takes the time of one checkpoint.

**Test.** `TestValidatorCatchesUpFromPeersThatDeletedTheirConsensusBlocks`.
