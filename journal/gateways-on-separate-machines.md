# Does capacity grow linearly with gateway machines?

## Question

One 32-core machine holds about 10,000 wallets/s, because simulated wallets, gateways and validators share its processors ([measurements](where-the-time-goes-10k.md)).
It cannot show whether capacity grows linearly with gateways. The target is 30,000 wallets/s over TLS, four fifths of them online, at a p99 of 15 s, on eight 8-core gateway machines with 7+7 validators.
If it is missed, what limits it: the gateways' processors, block distribution, the validators, or the test's own network and load machines?

## Computed limit

| Resource | Computation | Limit, wallets/s |
|---|---|---|
| Gateway CPU, mean | 64 cores at 0.81 ms per wallet, as measured on loopback | 79,000 |
| The same through tunnels | Earlier runs on such machines had a third of the loopback rate per core | 28,000 |
| Gateway CPU, burst | An Osprey block releases 6 s of the total rate, and the target leaves about 1.2 s for it. At an assumed 0.25 ms per result, 64 cores push 307,000. | 51,000 |
| Following both ledgers | 15 µs and 192 bytes per transfer in each gateway process. At 30,000/s that is 0.45 cores per process, and an Osprey block of 35 MB. | Does not scale |
| Connections | 390,000 online and up to 84,000 new wallets, or 59,000 per machine | Needs a higher open file limit than 20,000, or four processes per machine |

## Plan

1. With two gateway machines, find the highest rate that has a p99 of 15 s, starting at 7,500/s.
2. With eight, run four times that rate, and 30,000/s. Run the target three times if it is met.

Validators and relayers have four 8-core machines in both steps. Load machines carry at most about 1,600 wallets/s each, and one otherwise idle machine sends a small shard, whose latency excludes the load machines' queues.
Every machine records its CPU use per second, and each gateway its metrics and a profile. The first step needs about 90 cores and the second about 250, each for some 15 minutes.

## Answer

**The target is missed, and growth is less than linear.** Two machines were on time at 7,500 wallets/s, and eight at 24,000, which is 3.2 times as much. At 30,000/s, one run of five carried the load, at a p99 of 18.5 s, and four collapsed.

## Runs

The machines were 8-core AMD EPYC virtual machines with round trips of 2 ms or more. Their traffic passed through tunnels that use their own cores. The hosts withheld up to 65% of single machines' CPU time, and different machines' from run to run.
The open file limit of 20,000 could not be raised, so each gateway machine ran several processes, each with `GOMAXPROCS=4`. There were two operators, and 5 load machines in the first step and 19 in the second.
Each row is one run of `scenarios/wallets_eight_machines.json` at another rate, with 48 s of load, a drain of 28 to 32 s, and 13 online wallets per transfer a second. A pair means from Kestrel / from Osprey, and percentiles cover only the finished wallets.

| Run | Code | Machines × processes | Wallets/s | p99, s | Finished | The small shard's p50; p99 | Remarks |
|---|---|---|---|---|---|---|---|
| 1 | A | 2 × 4 | 7,500 | 36 / 38 | 43% | 9.4; 18.5 | The host withheld 44% of one gateway machine, which was then replaced. |
| 2 | A | 2 × 4 | 5,000 | 14.08 / 14.07 | All | 8.5; 14.09 | |
| 3 | A | 2 × 4 | 7,500 | 14.18 / 14.30 | All | 8.7; 14.16 | 34% of one gateway machine withheld |
| 4 | A | 2 × 5 | 9,000 | 45 / 47 | 46% | 8.9; 14.97 | |
| 5 | A | 8 × 4 | 30,000 | 37 / 36 | 31% | 11.1; 15.5 | |
| 6 | B | 8 × 4 | 22,600 | 14.42 to 14.74 by shard | All | None | Planned as 24,000/s, but two shards were not ready in time. One gateway machine was then replaced. |
| 7 | C | 8 × 4 | 30,000 | 45 / 45 | 26% | 16.3; 42.7 | |
| 8 | D | 8 × 4 | 28,400 | 25 to 41 by shard | 54% | 11.8; 27.3 | Planned as 30,000/s, but one shard was not ready in time. |
| 9 | D | 8 × 2 | 30,000 | 18.5 / 17.6 | All but 39 | 9.2; 14.22 | 16 of 20 shards were below 15 s. The worst two had half of their CPU time withheld, and were then replaced. |
| 10 | D | 8 × 2 | 30,000 | 40 / 40 | 52% | 14.7; 30.1 | |
| 11 | D | 8 × 4 | 24,000 | 14.40 / 14.68 | All | 9.3; 14.44 | The maximum was 35.8 s, and 0.5% of the wallets repeated a call. |

A is commit b4fbdadf, and B is 424ed877. C is 690a2f64, which has a new pacer, without huge pages in gateways. D is C with the later index write that is described below.
Runs 9 and 10 had only 160,000 online wallets, so that two processes could hold them. A connection then carries up to two transfers at once, which makes these runs easier than the target. They still reached the limit of connections.

## What limits it

**Every process indexes every transfer of the network.** That cost grows with the total rate and with the number of processes, so gateways cannot share it. A wallet cost the gateways 0.81 ms with 8 processes (run 3), and 1.14 ms with 32 (run 11).
The difference is 14 µs per process and transfer, which agrees with the computed 15. At 30,000/s, four processes then need 1.7 of a machine's 8 cores, and they need it at once: after each Osprey block, all four write their index.
Gateway machines were about 35% busy before the first Osprey block, and were saturated from 1 to 7 s after it. When the write was moved 4 s later, the saturation moved with it (run 8).
One process per machine would pay a quarter of that cost. It could not be tested with this open file limit.

**A saturated machine starves its tunnel.** The tunnels and the kernel's interrupts took about 20 points of a busy gateway machine's CPU time. Even in runs 2 and 3, one gateway machine's tunnel device dropped about a tenth of its outgoing packets. A real network card would need less.

**The product turns that loss into a collapse.** Delayed handshakes make gateways refuse connections, and late wallets dial the other operator. In run 5, each of two sampled load machines started 280,000 connections for 15,000 new wallets, and retransmitted 800,000 SYN packets.
No collapsed run had recovered when its drain ended. So capacity is a cliff here, and an overloaded network served 26 to 54% of its load. This is not fixed. In runs 4 and 5, the small shard finished nearly on time while the others collapsed,
so part of the backlog was in the load machines or in their tunnels. With the new pacer, the small shard was late in every collapse too. The runs do not show whether the pacer is the cause.

| Not a limit | Evidence, at 30,000/s |
|---|---|
| Block distribution | From an Osprey block's votes until a gateway could prove its credits took 0.05 to 0.15 s on average in the ten processes that were examined in run 9, and up to 0.27 s in the collapses of runs 5, 7 and 10. The validators also served 20 load machines. |
| Validators and relayers | In run 9, their machines were 21 to 29% busy, no round failed, a slot's commit took at most 0.23 s at p99, and no header was more than one block late. |
| The load machines' mean CPU use | 37 to 54% in run 9. Their withheld CPU time probably set that run's p99. |

## Changes

| Change | Evidence |
|---|---|
| A gateway no longer requests [huge pages](huge-pages-for-wallets.md). | The requests were 7 to 13% of each of eight profiles in run 6, and no gain had been measured. |
| The index write of a large block starts 4.5 s after it instead of 0.5 s. The pushes of an Osprey block, and of the Kestrel block 2 s later, then come first. | 54% of the wallets finished in run 8, against 26% in run 7. Run 8 had 5% less load, and both collapsed, so the size of the gain is uncertain. |

The next step would be an index write that takes less CPU time or is spread over the block interval, or processes of one machine that share an index. None was tried. The runs took 106 core-hours.
