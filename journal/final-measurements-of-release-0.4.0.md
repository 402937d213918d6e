# The final measurements of release 0.4.0

Each comparison alternated release 0.3.0 with a commit of this release, three times each, on an otherwise idle 32-core AMD EPYC virtual machine. A cell has the runs in order, and
a latency is that of the slower direction. The wait is the time for which the processors waited for their host.

| Scenario and commit | Measure | Release 0.3.0 | This release |
|---|---|---|---|
| `wallets_10k`, 3cf41c28 | p99 (s) | No result: its harness had seen no credit after 2 minutes | 14.33, 14.20, 14.18 |
| | p50 (s) | | 8.72, 8.60, 8.57 |
| | Maximum (s) | | 16.06, 15.40, 15.42 |
| `wallets_all_hostile`, 3cf41c28 | p99 (s) | No result, 17.10, 16.18 | 16.39, 15.72, 15.74 |
| | Maximum (s) | No result, 73.8, 61.8 | 37.6, 27.2, 26.5 |
| | Wait in both scenarios together (s) | 1,175, 29, 16 | 108, 18, 8 |
| `gateway_overload`, 97821b87 | p99 (s) | 14.31, 14.20, 14.06 | 14.05, 14.02, 14.03 |
| | Refused wallets | 32,009, 29,149, 28,452 | 7,243, 10,653, 9,622 |
| | Missed slots | 3, 0, 0 | 575, 161, 137 |

[The entry on checkpoints](checkpoints-coincide.md) has the comparisons of `ceiling_one_machine`. The performance page quotes the one with the checkpoint rule that was kept.
Its other rows of three runs are from commits before 97821b87.

Each hostile run of release 0.3.0 began right after its `wallets_10k` harness had been killed, and nobody checked that the harness's children had exited. Those runs may
therefore be too slow. The script that printed the reports failed on `wallets_10k`, so its CPU times are lost, and [the breakdown of its time](where-the-time-goes-10k.md) was not repeated.

The hostile scenario's maximum was 69 to 79 s before the wait rule stopped keeping a stale gateway as its primary watch. It still misses its target of 26 s in all three runs.

## The first working version

`scenarios/compare_commits.json` sends 30,000 batched transfers a second, which commit a6ca786 supports. It alternated with 53eec4c9 three times. The table has medians, and a pair means from Kestrel / from Osprey.

| Measure | a6ca786 | This release |
|---|---|---|
| p99 (s) | 16.94 / 16.69, and at worst 19.23 | 14.25 / 14.11, and at worst 14.28 |
| p50 (s) | 9.10 / 10.95 | 8.34 / 8.26 |
| CPU time per transfer (µs) | 36.8 / 42.3 | 34.7 / 35.6 |
| Relay bytes per transfer | 57.6 | 62.8 |

## The fixed scenarios

The scenarios of the performance page's last table ran once each on 3cf41c28 or 7d4195df. Except for `wallets`, they shared a 32-core AMD EPYC with CI, the simulation and the recorded checks, at load averages of up to 520.
`hostile_customers` and `hostile_customers_gateways` ran at the same time, although each can use the whole machine, which is the likely reason for their high latencies.
