# One peer that had pruned a set change kept a lagging validator from catching up

**Found by** an independent tester (a model). It was a regression of [an earlier fix](evicted-set-hides-honest-change.md).

**Symptom.** A set of four was replaced while one new member was down, and the old hosts were stopped but stayed in `peers`. One of the three
running members pruned the block of the change. The fourth returned, and repeated `no quorum of the 7 configured peers confirms header 6`.

**Cause.** The pruned peer neither served the old headers nor counted for the change, so two peers counted where three were needed.
One pruned peer does not justify a snapshot either.

**Fix** (`hasConfirmedSuccessor` in `catchup/pending_change.go`). The quorums for a change are not needed if a quorum names the set that it installs
as current, and the source has a header of that set whose parent hash is the change's. The header must still lead to the last change of every peer.
A snapshot after each failed confirmation was not chosen, because a single source could then make a validator skip history.

**Safety.** `confirmHeader` accepts any header that the confirmed current set signed, also as that of a snapshot, so the successor is genuine by the
existing rule. Its hash covers its parent hash. So the change and its ancestors are genuine, whoever listed it and whichever retired keys have leaked.

- *A flood evicts sets.* The successor's signers must be known and verify, so an eviction can only cause a refusal.
- *A peer lists a change with a forged parent hash from its snapshot's source.* That header has another hash, which the current set has not signed as a parent.
- *The forger installs its own set.* No quorum names it. If it installs the genuine set, it lacks the keys for the successor.

**Test.** The cases of `TestHeaderMustLeadToTheLastChangeOfEveryPeer` with a pruned change, and the tester's script. Without the check of the quorum,
the parent hash, the set or the signatures, one of its forged cases is accepted.

**Cost.** One more header from the source for each block up to the change, only if no other rule confirms that block.

**Limit.** If no quorum names the installed set as current, pruned peers still do not count. Their header of the change may be forged.
