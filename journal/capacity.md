# Toward 300,000 transfers/s

## Problem

The targets are 300,000/s at p99 16 s, and 15 µs of CPU per transfer on a source validator. **Both are missed.** The highest rate
that held 16 s is 180,000/s, at 21 to 23 µs.

Every run has 7+7 validators on separate 8-core AMD EPYC virtual machines, 8 relayers on two more, 4 load machines and 5 million
accounts. Traffic passes through tunnels that use the same cores. Each figure is from one run, and runs did not alternate. A pair
means from Kestrel / from Osprey. [overload-collapse.md](overload-collapse.md) has the runs at 300,000/s.

These runs used the IFMA signature verifier, which was [later removed](signature-verification.md).

## Runs

| Rate, duration per direction | Code | p99 (s) | CPU (µs) | Osprey slot to commit, p99 | Relay ingress ratio |
|---|---|---|---|---|---|
| 200,000/s, 24 s | `055fe20` | 18.81 / 20.40 | 25 / 27 | 3.41 s | 1.51 |
| the same | the same, with transparent huge pages | 19.32 / 20.95 | 22 / 25 | 3.18 s | 1.51 |
| the same | the changes up to `adee7f1` | 16.21 / 15.63 | 19 / 22 | 1.11 s | 1.08 |
| `ceiling_180k` | `08a2614` | 15.58 / 15.42 | 21 / 23 | 1.12 s | 1.19 |
| `ceiling_100k` | `08a2614` | 14.76 / 14.78 | 22 / 24 | 0.75 s | 1.02 |

## Changes

The first six were measured in one run, so p99 is known only for their sum. Each row has the stage that it addresses.

| Finding at 200,000/s | Change | Effect |
|---|---|---|
| A delivery queued each credit in series, and a proposer did so twice: 1.24 s for 2 million. | A body is summed and ordered by shard on arrival. | A follower executes 2 million credits in 0.60 s, from 1.38 s. |
| A draft hashed all its events in its last step, which has 0.5 s and overran the slot. | Every step hashes what it appended. | A block of over 2 million transfers commits after 0.84 s, from 3.4 to 3.75 s. |
| Relayers started at random batches and offered them to different validators. The oldest transfers, which set p99, often missed a slot. | Stripes of 16 batches go to a fixed validator, oldest first, and after 750 ms to the relayer's own choice. | The first Kestrel slot credits 99 to 100% of an Osprey block, from 13%. Faster commits share that gain. |
| Kestrel collected garbage three times per block. | Under load the heap may double, up to 2 GB. | Once per block, for about 400 MB. |
| The pool's tables grew from zero in every block, under its mutex. | They start at the previous size. | Not isolated. Admission p99 fell from 1,152 to 354 ms. |
| The SDK decoded a block's events on one core. | All cores. | Not isolated. Commit to client fell from 1.96 to 1.14 s at p99, and was 1.98 s in the long run. |
| A balance lookup is about ten dependent cache misses. | 32 lookups descend together. | 1.49 to 0.64 µs per random lookup (`BenchmarkPrefetchBalances`). No gain is visible in whole runs. |

Huge pages saved a tenth of the CPU and no latency, so the validator does not request them.

## Roofline

| Resource | Per transfer | Limit |
|---|---|---|
| CPU of a Kestrel validator | 20.6 µs: signature 5.5, execution and hashing 4.5, parsing and reservation 4.4, storage 2.5, garbage collection 2.0, the rest 1.7 | 390,000/s |
| The same on the fastest and the slowest machine | 16.9 and 23.5 µs | 470,000 and 340,000/s |
| Network | 167 bytes of bundles in, and as many out | 840,000/s at 140 MB/s |
| Disk | about 500 bytes on both ledgers together | at least 460,000/s at 230 MB/s |

The two bandwidths are earlier measurements. CPU binds first: 300,000/s needs 6.2 to 7.1 of 8 cores before the tunnels, and an Osprey block then
needs about 2 s of free cores. Kestrel did carry 300,000/s for 16 s with blocks under 0.9 s, until its slower machines fell behind.

Latency binds before that. 16 s leaves 2.1 s above the floor. At 180,000/s, Osprey needs 0.7 to 1.5 s to credit 2.2 million packets, and the load machines
need 0.85 s on average to download and verify a block.

## Not tried

- Executing deliveries during the slot, and sending batch bodies ahead of their proofs. With stripes, 95% or more of an Osprey block usually reaches the first
  Kestrel slot, so the first has more to gain.
- Reusing the pool's balance lookup in execution, and a pool with several locks.
- Faster signing in the load generator, which uses 47 to 64 µs per transfer over four machines that each verify every block.

## 100,000/s on one machine without IFMA

`ceiling_one_machine.json` ran three times, alternating with `d6c8133`, on an otherwise idle 32-core AMD EPYC virtual machine. It turned out to lack IFMA. Every transfer was credited.

| Pair | `d6c8133`, p99 (s) | `a70b7bb`, p99 (s) |
|---|---|---|
| 1 | 24.81 / 35.35 | 15.85 / 21.64 |
| 2 | 20.65 / 24.96 | 15.57 / 19.49 |
| 3 | 18.61 / 19.58 | 16.19 / 15.90 |

The regression of release 0.2.0 is gone, but **the target of 15 s is missed there**. CPU is the limit. A run took about 3,100 CPU seconds, its start and drain included,
and 32 cores have 3,072 in the 96 s of the load. Seven source validators alone need 24 to 27 cores.

The full scenario was not run with IFMA. Half of it gave 16.33 / 15.88 s and 15.59 / 16.60 s, at 14 to 17 µs per transfer, on a machine with a load average above 100. Both runs mixed builds, and the second had 20 cores.
