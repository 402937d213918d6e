# A gateway cannot copy blocks from before its network file's validator set

**Found by** a developer (a model), by reading.

**Symptom.** With a network file that pins a later validator set, a new gateway copied no block of the earlier set, although its
upstream had them all. With the genesis file it copied them.

**Cause.** Trust only moves forward from the pinned set, so the older headers failed with `ErrUntrustedValidators` in `copyWindow`.

**Fix.** Parent hashes authenticate such blocks, starting at the next block that the gateway has indexed (`GetAncestorBlocks`). No earlier set becomes trusted.
A parent hash does not cover the commit, so an upstream could still have filled the archive with headers that no client accepts. The gateway therefore also
verifies each commit, with the set whose hash the header names. The set changes contain every set but the first, which `ListValidatorSetChanges` now returns as `genesis_validators`.

**Test.** `TestGatewayWithALaterSetCopiesOlderBlocks`, `TestAncestorNeedsItsHashAndItsCommit`.

**Cost.** One API field, and a second download of some headers. No hash leads across a gap in every upstream, and upstreams of release 0.2.0 do not supply the
first set, so those blocks still need the genesis network file. A client with the later file cannot verify the copies, as at any gateway with the genesis file.

**Superseded** by [clients-read-archives.md](../clients-read-archives.md).
