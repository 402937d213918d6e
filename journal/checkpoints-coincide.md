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

**The effect on the scenario's latency was not measured,** so this is its likely cause and no proven one. A larger state still has all its writes in one slot at this load.
