# A single archive's old blocks cannot be confirmed

**Found by.** A model that reviewed the code and the journal.

**Symptom.** A saved transfer is `unknown` once one endpoint keeps its block, and its signers hold at most a third of the current power.

**Cause.** [Retired keys](../sdk-retired-keys.md) could have forged that block, so it needs a quorum that serves its hash.

**Fix.** Both SDKs take the hash of the oldest block that a quorum serves, and follow the parent hashes in the archive's headers down
to the block. They cache one hash per 256 headers. A Go query that times out meanwhile is repeated for as long as that cache grows.

**Test.** `TestOnlyArchiveIsUsableAfterSetTurnover`, `TestLinkingContinuesAfterTheTimeoutOfItsQuery`,
`TestOnlyArchiveForgesNoBlockWithRetiredKeys`, `archive.test.ts`.

**Cost.** Each process downloads 302,400 headers per week of 2 s blocks. A short proof would need an accumulator of block hashes in the state.
