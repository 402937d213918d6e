# Where the time goes at 3,000 wallets/s, on protocol version 4

**Run.** `scenarios/wallets.json`: 3,000 new wallets/s for 120 s in each direction, 21+21 validators, 4 gateways, 40 relayers of which 14 misbehave, and no TLS.
Everything ran on one otherwise idle 32-core AMD EPYC virtual machine, so a "machine" below is a process. Commit 1df1525 alternated with release 0.3.0 three times.
This is the brief's peak. It is not yet the target of 10,000 wallets/s, at which 0.3.0 saturates this machine; that needs its own table before the wallet path is rebuilt.

**Limit.** A transfer waits for a slot of its source and then for the next slot of its destination. With coinciding 2 s and 12 s slots and no processing time, that is
uniform between 2 and 14 s: p50 8.0 s, p90 12.8 s, p99 13.88 s. Saving alone is uniform over one interval of the source.

| Seconds from the scheduled submit, range of three runs | p50 | p90 | p99 | Last | Tail, p90 to last |
|---|---|---|---|---|---|
| Limit, saved on Kestrel | 1.0 | 1.8 | 1.98 | 2 | 0.2 |
| Saved on Kestrel | 1.22 to 1.28 | 2.02 to 2.08 | 2.23 to 2.39 | 2.43 to 3.80 | 0.4 to 1.7 |
| Limit, saved on Osprey | 6.0 | 10.8 | 11.88 | 12 | 1.2 |
| Saved on Osprey | 6.61 to 6.70 | 11.41 to 11.51 | 12.50 to 12.60 | 12.73 to 13.15 | 1.3 to 1.6 |
| **Limit, credit verified** | **8.0** | **12.8** | **13.88** | **14** | **1.2** |
| Credit verified, from Kestrel | 8.98 to 9.04 | 13.43 to 13.48 | 14.35 to 14.44 | 15.69 to 16.14 | 2.3 to 2.7 |
| Credit verified, from Osprey | 8.79 to 8.91 | 13.22 to 13.26 | 14.18 to 14.20 | 14.83 to 15.00 | 1.6 to 1.7 |
| 0.3.0, from Kestrel | 9.04 to 9.16 | Not reported | 14.43 to 15.28 | 15.81 to 20.27 | |
| 0.3.0, from Osprey | 8.83 to 8.97 | Not reported | 14.19 to 15.64 | 14.62 to 18.22 | |

The p99 of the slower direction was 14.37, 14.44 and 14.35 s, against 15.64, 14.45 and 14.43 s. No run had a violation or a failed wallet. The median is 1.1 times its limit, and p99 1.04 times.

**Within a block**, in milliseconds, as ranges of the three runs:

| | Kestrel | Osprey |
|---|---|---|
| Proposal; execution; votes; commit (means) | 18 to 21; 20 to 21; 39 to 41; 3 to 4 | 63 to 86; 86 to 92; 62 to 66; 8 to 10 |
| Slot to commit, p50 and p99 | 77 to 96, and 220 to 249 | 190 to 194, and 465 to 569 |
| Commit to the harness's follower, p50 and p99 | 41 to 51, and 166 to 214 | 136 to 178, and 259 to 549 |

**What the machine did** during the 240 s of load, from the kernel's counters. These cover all requests, not only the fastest 90%.

| Share of the 32 cores | Programs | Kernel | Network interrupts | Waiting for the disk | Idle | Withheld by the host |
|---|---|---|---|---|---|---|
| Percent | 43 to 46 | 14 to 15 | 2.6 to 2.7 | 0.1 to 0.2 | 36 to 40 | 0.1 to 1.0 |

The disk was busy for 17 to 20 s and wrote 13 to 15 GB. Loopback carried 28 to 29 GB. Over a whole run, the 42 validators used 2,320 to 2,540 s of CPU time, the wallets
1,390 to 1,430, the gateways 980 to 1,020, the harness 180 to 190 and the relayers 95. A wallet moved 21.5 kB. About 90% of a typical wallet's latency is the wait for two slots.

**Why the last were last.** Three of each run's 20 slowest credits were read. All nine came from Kestrel. Each was submitted just after a Kestrel slot and saved in the block that coincides with an
Osprey slot, so it had the longest wait that the slots allow, about 14 s. Osprey committed its credit 0.14 to 0.21 s after the slot, and the wallet verified it **1.4 to 2.0 s after that**.
The tail is therefore neither consensus nor relaying. It lies between the commit and the wallet, when 36,000 wallets get their results at once. This run does not divide that time
between the gateways' paced pushes and the wallets' own CPU.

**What follows.** At this rate the machine waits for slots, and only the push of results is worth shortening. At about 8 ms of CPU per transfer for all processes together, 10,000 wallets/s
would need about 80 cores in this shape (extrapolated), so that target needs less work per wallet first. No speed work was done here.
