# A single archive's old blocks cannot be confirmed

**Found by.** A model that reviewed the code and the journal.

**Symptom.** A saved transfer is `unknown` once one endpoint keeps its block, and its signers hold at most a third of the current power.

**Cause.** [Retired keys](sdk-retired-keys.md) could have forged that block, so it needs a quorum that serves its hash.

**Open.** No fix was built. Following block hashes down from a confirmed header is sound, but takes 302,400 headers per week of 2 s blocks. A short proof needs an accumulator of block hashes in the state.

**Test.** `TestKnownBugOnlyArchiveIsUnusableAfterSetTurnover`.
