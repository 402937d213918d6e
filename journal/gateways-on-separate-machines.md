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
