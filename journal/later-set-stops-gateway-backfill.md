# A gateway cannot copy blocks from before its network file's validator set

**Found by** a developer (a model), by reading. **Open.**

**Symptom.** With a network file that pins a later validator set, a new gateway copied no block of the earlier set, although its
upstream had them all. With the genesis file it copied them.

**Cause.** Trust only moves forward from the pinned set, so the older headers fail with `ErrUntrustedValidators` in `copyWindow`.

**Fix.** Not tried.

**Test.** `TestKnownBugGatewayWithALaterSetOmitsOlderBlocks`, an expected failure.
