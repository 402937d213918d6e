# Small validators that missed the first blocks stayed at height 0

**Found by** an independent tester (a model). **Fixed, except after a reboot or a partition at the genesis.**

**Symptom.** With genesis powers of 100, 1, 1 and 1, the small validators were paused for 5 s across `genesis_time`. A minute later they were still at height 0.

**Cause.** Only one peer had block 1, which is not [more than a third of `peers`](sync-quorum-ignores-voting-power.md). At other heights a lease or
equally advanced peers help. Height 0 had neither, because a wiped validator reports it too.

**Fix.** A validator that confirms height 0 as the tip, by voting power and by more than a third of its `peers`, takes a lease there. On the same
evidence it already joined consensus, which accepts whatever the genesis set signs. Voting power alone never renews that lease.

Even expired, the lease shows that this validator was not wiped. It then counts peers at height 0 that [have such a lease too](wiped-peer-confirms-retired-chain-at-genesis.md), like equally advanced peers at any other
height, unless one of its peers lists a set change. A wiped or restored validator has no lease, and counts them no more than before.

A peer that starts late could answer the large validator and not yet have confirmed height 0 itself. So the first block waits until more than a
third of `peers` have announced their signing state, for at most 5 s from the validator's own confirmation.

**Test.** `TestSmallValidatorsDownloadTheFirstBlocksFromOnePeer`, `TestPeerAtHeightZeroCountsOnlyForAValidatorThatNeverHadABlock` and
`TestLeaseAtHeightZeroNeedsTheConfiguredPeers`. The original script passed with pauses of 5 s and 40 s.

**Cost.** Up to 5 s before the first block, if most peers cannot confirm height 0.

**Open.** After a reboot the lease is void, and the validator sees what a wiped one sees beside a wiped peer and a host with leaked genesis keys.
A durable marker was rejected by reasoning: a backup from before `genesis_time` would bring it back. `--trusted-header` ends the stall.

An independent tester (a model) showed the same stall without a reboot (partitioned-small-validators-stay-at-genesis). If the small validators reach only the large one
until it has made block 1, none confirms height 0, so none has a lease. They then get the same answers as two wiped validators, at first cut off from each other, beside a host
with the leaked key. These options were rejected by reasoning:

- Counting peers at height 0 without a lease is the rule that [forked a ledger](wiped-peer-confirms-retired-chain-at-genesis.md), with fewer conditions.
- A lease on voting power alone is one that the key holder grants, by reporting height 0.
- Counting a process that started before `genesis_time` makes safety depend on its clock.
- An unbounded delay of the first block lets small validators that hold under a third of the power halt the ledger.

A script ran both triggers as an expected failure. `TestSmallValidatorsThatMissedTheGenesisCatchUp` has replaced it.

**Later.** [`validator init`](../validator-init.md) replaced the lease at height 0 and the delay of the first block, and fixed both open triggers.
