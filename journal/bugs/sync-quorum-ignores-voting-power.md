# With unequal powers, a restart stalled a ledger although three quarters of its power ran

**Found by** an independent tester (a model). **Fixed for a restart of the process. Open for a reboot or a longer outage.**

**Symptom.** The powers are 25, 25, 25, 6, 6, 6 and 6. The small validators fail, and a large one restarts. It repeated
`no quorum of the 6 configured peers confirms header`, and the ledger stayed stalled.

**Cause.** A starting validator needed more than a third of its `peers`, whatever their power, because it forgot that its set had been
current seconds before.

**Fix.** Keys stay secret for 30 s after they retire. The validator keeps a lease of 27.5 s on its set, which a quorum of that set at its
height renews. Once it has expired, only more than a third of `peers` can. Under the lease, signatures and voting power suffice.
`set-lease` carries it over a restart. It counts time since boot, so no wall clock can extend it, and it is bound to the boot ID and to
the directory's inode and change time, so a restored copy has none.

An independent tester (a model) showed that a stall of 32 s therefore also makes a later quick restart wait, while the small validators are down.

**Cost.** One unsynced write of 49 bytes per tip query. A block-level rollback by under 27.5 s, without a reboot, keeps the lease.

**Why the rest cannot be fixed.** Suppose that, during a longer outage, the other two large validators retired and their keys leaked, and that
the small ones are now unreachable. Two dishonest peers of six are within the trust model. One host with those two keys gives exactly
the answers of the symptom. These options were rejected by reasoning:

- Weighing peers by the local set accepts that host, and lets founders with old disks [fork again](lost-disk-restarts-ledger-from-genesis.md).
- Voting at the next height without answering clients is no safer. The vote completes a quorum on a false chain. It is also a current
  member's signature, which with Byzantine members under a third can pass the clients' test of more than a third of the current set.

**Workaround.** An operator who knows that the set is unchanged removes the failed hosts from `peers` for that start.

**Test.** `TestRestartedValidatorCatchesUpWithMostListedPeersAbsent`, `TestLeaseSurvivesOnlyARestartOfTheProcess` and
`TestVotingPowerAloneRenewsOnlyAnUnexpiredLease`. `test/knownbugs/long-outage-needs-third-of-peers` is the expected failure.

**A running validator** is in the same position once its lease has expired: while it was cut off, the others can have changed the set without it. Two further options were rejected by reasoning.
A validator with a third of the power could trust its set for as long as it runs, since no change can pass without it, but no validator of the symptom has that much.
A ledger rule that delays every set change by hours would lengthen the lease, but a stolen key could then not be replaced at once, and a longer stall would still wait.
