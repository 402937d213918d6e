# All validators wrote their checkpoints in one slot

## Problem

At 100,000 transfers a second on one machine, `ceiling_one_machine` had a p99 from Osprey of 17.1 and 17.5 s, against 15.7 and 16.1 s in release 0.3.0. CPU time and the time until saved were equal. Kestrel's
slowest block took 3.0 and 3.3 s, against 1.5 and 2.5 s.

| Suspect | Finding |
|---|---|
| The catch-up budget splits an Osprey block over two of Kestrel. | No. Recent batches are exempt, and a run with a budget of at most 333,000 had 562,000 in one block. |
| Deliveries cost more in protocol version 4. | No. Two alternating pairs without AVX-512 gave 1,239 and 1,167 ns of CPU time before, and 1,375 and 969 now. |
| Checkpoints | Validators now select the same heights, and each waits for a random time before it writes. A million operations ended that wait, and one block has 1.2 million. So all seven wrote at once, 3 s after Osprey's slot, which is when a large delivery block syncs. Release 0.3.0 spread them over three slots. |

## Change

The wait may last half of an interval, and may also be empty. The bound of a million operations protects memory, so it applies only above 10 million entries. Below that, even a whole second copy is under 1 GB.
In a test with such blocks, about a third of the validators write in each of three slots, where before all wrote in one.

**The effect on the scenario's latency was not measured,** so this is its likely cause and no proven one. A larger state still had all its writes in one slot at this load.

## The second comparison

The change did not help. Osprey's p99 was then 20.7, 28.9 and 17.5 s, against 16.4, 15.7 and 18.9 s in release 0.3.0. Smaller networks on 8 cores with IFMA, up to the same blocks of
1.2 million transfers, compared the two by each block's stages and by CPU profiles. Other jobs shared that machine.

| Suspect | Finding |
|---|---|
| Fee classes, payment ID checks, the second event root and the accumulator | No. A source validator took 13.7 to 16.7 µs per transfer, against 14.4 to 16.1, and no stage of a block had grown. |
| The archive's compression | No. Its writer took less CPU time than the event files had. |
| The catch-up budget, or the deliveries' share of the bytes | No. One Kestrel block credited each Osprey block whole, above a budget of 800,000. |
| The harness | Its lag was 0.73 s in one run against 0.15 s, but a build had shared its cores. Later runs overlapped: 0.30 to 0.69 against 0.26 to 0.49 s. |
| Checkpoints | The only clear difference in the profiles. At 60,000/s, eight validators wrote 19, against 8. |

| Cause | Change | Its own gain |
|---|---|---|
| A large block that passed the middle of the interval counted wholly toward its selection, which was then certain. Each block's share was also fixed by the state of its time, which a growing load makes too small. | Only the part in the second half counts, the rate is 3 instead of 4, and the current state sets the interval. | With blocks of 2.4 million operations and 8 million entries, selections were 0.6 intervals apart, and are now over 0.7 in the test. Four validators wrote 5, 7 and 7 checkpoints, against 8 and 8 before and 4, 7 and 5 in release 0.3.0. |
| Writes began 3 s after Osprey's slot, while Kestrel delivered that block. | They begin after 5 to 7 s. | Not isolated. In one full run, seven simultaneous writes lasted into the next Osprey block, and 143,000 transfers missed their slot. |
| Replay IDs took the state past 10 million entries, so the bound on the hold applied again, and all seven validators wrote in one slot. | The bound depends on the accounts, whose trie is what a hold copies. | None: it was [measured and reverted](#spreading-did-not-help). |

The tables omit small runs whose cores a build or a test suite shared. One with both changes had a p99 of 18.1 s from Kestrel, and one without them 42.8 s from Osprey, with 6 checkpoints.

The first two changes then alternated with release 0.3.0 at full size, on an otherwise idle 32-core AMD EPYC virtual machine without IFMA. Each cell has the three runs in order.

| | Release 0.3.0 | With both changes |
|---|---|---|
| p99 from Osprey (s) | 44.5, 17.1, 17.6 | 15.9, 17.5, 17.2 |
| p99 from Kestrel (s) | 30.1, 15.5, 16.0 | 15.4, 15.4, 15.4 |
| Missed slots | 5,180,000, 3,000, 219,000 | 1,600, 148,000, 9,400 |
| Checkpoints of all validators | 21, 22, 21 | 26, 21, 21 |
| Peak memory of an Osprey validator (MiB) | 3,136, 2,780, 2,906 | 3,181, 3,362, 3,225 |

The two are equal within their variation. **That does not prove that checkpoints caused the earlier difference,** because the unchanged code was not in this comparison, and release 0.3.0
collapsed once too. The processors were under 15% idle during most large blocks, and validators refused 1 to 15 million submissions at `signature_backlog` in every run.
At that limit a small disturbance decides a run. Kestrel split half of the Osprey blocks over two of its own, which release 0.3.0 did only in its collapse; it had late blocks instead.

## Spreading did not help

The third change, commit 90e0fc7b, then alternated with release 0.3.0 on another machine of the same kind.

| | Release 0.3.0 | With all three changes |
|---|---|---|
| p99 from Osprey (s) | 58.6, 18.8, 15.7 | 17.6, 24.4, 17.9 |
| Maximum from Osprey (s) | 73.0, 19.3, 16.1 | 24.2, 30.6, 24.6 |
| p99 from Kestrel (s) | 45.7, 18.4, 15.6 | 15.4, 15.7, 15.5 |
| Missed slots | 7,586,000, 26,000, 4,900 | 194,000, 577,000, 107,000 |
| Time that the processors waited for their host (s) | 108, 28, 14 | 8, 7, 9 |

Each run was worse from Osprey than the median run without that change, although the host withheld little. A likely reason is that spreading disturbs three slots instead of one on a machine
that all validators share. Separate machines might favor it, but that was not measured, and it also lengthened the longest replay from 11 to 15 million operations. It is therefore reverted.
The two comparisons did not alternate with each other, so this is a choice on weak evidence.
