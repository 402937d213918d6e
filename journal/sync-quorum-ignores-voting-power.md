# With unequal powers, a ledger stays stalled although three quarters of its power run

**Found by** an independent tester (a model). **Open.**

**Symptom.** The powers are 25, 25, 25, 6, 6, 6 and 6. The small validators fail, and a large one restarts. It repeats
`no quorum of the 6 configured peers confirms header`, and the ledger stays stalled.

**Cause.** A starting validator needs more than a third of its `peers`, whatever their power.

**Why it is open.** Suppose that, while the validator was down, the other two large ones retired and their keys leaked, and that it now
cannot reach the small ones. Two dishonest peers of six are within the trust model. One host with those two keys can give exactly the same
answers as in the symptom. If the validator signed on them, its vote would complete a quorum of the old set, on a false chain.

These options were rejected by reasoning, and not built:

- Weighing peers by the local set accepts that host, and lets [wiped founders](lost-disk-restarts-ledger-from-genesis.md) fork again.
- Counting the listed peers that signed the downloaded headers proves those headers, but not that the last one is the tip.
- Trusting a set whose latest block is under 30 s old makes safety depend on a clock, and covers only short outages.

**Workaround.** An operator who knows that the set is unchanged removes the failed hosts from `peers` for that start. The ledger then resumes.

**Test.** `test/knownbugs/sync-quorum-ignores-voting-power`.
