# What the fixes of release 0.5.0 cost

Each comparison alternated release 0.4.0 with a commit of this release, three times each, on an otherwise idle 32-core AMD EPYC virtual machine. A cell has the runs in order, and
a latency is that of the slower direction. The wait is the time for which the processors waited for their host. Every run met its scenario's `require` bounds.

| Scenario and commit | Measure | Release 0.4.0 | This release |
|---|---|---|---|
| `wallets_10k`, 66beff0e | p99 (s) | 15.68, 14.27, 14.27 | 17.42, 14.25, 14.38 |
| | p50 (s) | 9.04, 8.72, 8.71 | 9.17, 8.65, 8.74 |
| | Maximum (s) | 27.52, 15.89, 15.65 | 28.36, 15.67, 16.05 |
| | Wallets that retried | 179, 0, 0 | 3,122, 0, 0 |
| | Gateways' CPU time per wallet (µs) | 928, 837, 842 | 926, 831, 856 |
| | Validators' CPU time per wallet (µs) | 569, 533, 539 | 585, 533, 547 |
| `ceiling_one_machine`, 66beff0e | p99 (s) | 15.75, 15.51, 15.54 | 15.44, 15.54, 15.34 |
| | Missed slots of 9.6 million | 29,481, 5,405, 443 | 6,243, 14,074, 10,412 |
| | Validators' CPU time per transfer (µs) | 281, 276, 271 | 270, 281, 277 |
| `congestion`, 66beff0e | p99 of the urgent wallets (s); none was refused | 14.04, 14.03, 14.06 | 14.08, 14.04, 14.02 |
| | Validators' CPU time per transfer (µs) | 1,759, 1,740, 1,724 | 1,910, 1,750, 1,764 |
| | Wait in the three scenarios together (s) | 73, 97, 85 | 302, 112, 143 |
| `hostile_customers`, 47bdd867 | p99 (s) | 14.74, 14.26, 14.23 | 14.56, 14.44, 14.42 |
| | Validators' CPU time per honest transfer (µs) | 5,308, 5,142, 5,102 | 6,021, 5,727, 5,743 |
| | Largest validator's memory (GB), with a bound of 2 | 1.22, 1.20, 1.17 | 1.76, 1.65, 1.62 |
| `hostile_customers_gateways`, 47bdd867 | p99 (s) | 14.19, 14.14, 14.15 | 14.54, 14.53, 14.46 |
| | Validators' CPU time per honest transfer (µs) | 5,411, 5,179, 5,094 | 9,095, 8,924, 8,848 |
| | Largest validator's memory (GB) | 0.79, 0.78, 0.77 | 1.24, 1.21, 1.20 |
| | Wait in the two scenarios together (s) | 832, 11, 8 | 24, 53, 13 |

**Both hostile scenarios are worse:** the median p99 by 0.18 and 0.38 s, the validators' CPU time by 12 and 72%, and their memory by 38 and 55%. No honest transfer was refused or missed a slot.
The relayers' CPU time rose by 15 and 84% too, which suggests that more hostile transactions are admitted [now that each resource has its own rate](pool-resources.md). That was not traced.

The first `wallets_10k` run of each release was slow. That of this release was the slower one, and also had the longest wait; its cause was not traced.
In the first three scenarios, the medians of CPU time differ by less than 2%. Commit 66beff0e precedes the second fixes of the pool and the block builder, which only the hostile scenarios include.

The fixes were not timed one by one. [One text, one payment](one-text-one-payment.md#measured-cost) has the cost of reservations, and each file in [bugs/](bugs) states its own, mostly by reading.
Neither the custody service's throughput nor the download of a proven statement was measured again.
