# Wiped validators started a second chain from the genesis

**Found by** an independent tester (a model).

**Symptom.** Validators that were a quorum of the genesis set, but hold under a third of the current power, lost their disks. If they
started before their peers answered, they finalized their own blocks, and signed "not included" for an executed payment.

**Cause.** Answers were weighed only by the validator set on the local disk. With too few answers to confirm the current set,
`ConfirmTip` fell back to that set, of which the wiped validators were a quorum by themselves.

**Fix.** A validator also needs more than a third of its configured `peers` to report no higher block before it answers or joins consensus.
That list does not age with the disk, and the trust model assumes that at most a third of it is dishonest or lags behind a set change.
The rule applies at every height, because an old disk has the same problem as an empty one.

**Cost.** A validator cannot tell this case from a first start with absent peers, so that waits too. That matters only if a quorum of the voting
power includes at most a third of the peers: with very unequal powers, or with many listed hosts that do not run. It logs the reason.

**Test.** `TestWipedQuorumOfTheGenesisSetStartsNoSecondChain`. Two older tests started a ledger with most listed peers absent, and now list fewer.
