# A validator that had missed two set changes stalled if few peers had either

**Found by** a developer (a model), as a limit of [an earlier fix](crash-during-set-change-halts-ledger.md).

**Symptom.** A set of four was replaced twice, and all 12 validators crashed. Three members of the third set, which had missed both changes,
returned with two of the second. They repeated `no quorum of the 11 configured peers confirms header`. That also happened if both sources
had both changes, as soon as one of the three had downloaded the first.

**Cause.** All peers had to list the same last change. Otherwise over a third of `peers` had to serve each header.

**Fix.** A header is also confirmed if all of these hold (`catchup/pending_change.go`):

1. It is the last change, or by parent hashes an ancestor of it, for **every** peer that lists a validly signed change above the local height.
2. A quorum of `peers`, at the local height or above and not at height 0, has listed all of its changes within 30 s.
3. Those peers and the local validator hold over two thirds of the set that one of those last changes installs.

With one last change, that is the earlier rule. With several, the validator advances to the lowest, and then applies the rule again.

**Safety.** The rule accepts blocks only. Joining consensus and signing have the same conditions as before. The first case needs
[a later fix](evicted-set-hides-honest-change.md), which excludes from 2 and 3 a peer whose last change is unverifiable or may come from a snapshot.

- *An honest peer lists a change above the local height.* That change is genuine. By 1 its parent hashes lead to the header, so the header is genuine
  too, whatever keys have leaked and whatever the others list. A forged change can only add a condition to 1, or satisfy 3 for a genuine header.
- *No honest peer does.* By 2 an honest peer has listed its changes, so no set at or above the local height has retired, and none of their keys has leaked.
  Byzantine power under a third cannot sign a change.
- *Outside the trust model*, as with a quorum of restored validators, the dishonest peers could all have listed the change that satisfies 3. The earlier
  rule then accepted the same header.
- *A lagging honest peer* helps no forger: nothing above its last change is accepted until the local validator has passed that change.

**Test.** `TestHeaderMustLeadToTheLastChangeOfEveryPeer`. Four of its cases fail without the fix, and four forgeries pass if 1 asks for any peer instead of every one.
On 12 processes, both variants stalled for 120 s before the fix, and finalized blocks within 8 s after it.

**Cost.** One download of the headers below each distinct last change, only if no quorum serves them.

**Limit.** As before, a listed peer with leaked keys can block this rule with a conflicting change. The validator cannot know which one is genuine.
