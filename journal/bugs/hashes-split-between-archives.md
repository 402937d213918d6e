# Blocks could not be verified if no archive had a whole group of hashes

**Found by** the developers (models), as a limit of [an earlier fix](gap-leaves-earlier-blocks-unprovable.md).

**Symptom.** One archive had heights 1 to 40, and another the hashes from height 41 on. No reader could verify the first 40 blocks.

**Cause.** A group of 64 hashes had to come from one source, and a node stores the root of a group only once it has all 64.

**Fix.** A reader joins the hashes of all sources, and computes a missing root from the joined groups below it. It verifies the result against the node above, as before. The second step
needs an answer from every source, and reads at most 16 groups. The TypeScript client does not join hashes, but a gateway that has copied them serves whole groups.

If a block's hash is lost everywhere, no fix is possible for the blocks whose paths need it, because the accumulator commits to nothing else.

**Test.** `TestGroupOfHashesIsJoinedFromSourcesThatEachLackSome`.

**Cost.** One more request to each source for a hash that none has.
