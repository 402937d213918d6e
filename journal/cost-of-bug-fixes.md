# What the bug fixes cost at the peak

Each pair of commits alternated three times on an otherwise idle 32-core AMD EPYC virtual machine. p99 is of the slower direction.

| Scenario | Commit | p99 (s) | Failed wallets | Missed slots |
|---|---|---|---|---|
| `wallets` | 62c73d3 (0.2.0) | 112.30, 14.70, 14.70 | 572,078, 0, 0 | not recorded |
| | db2a687 | 14.42, 14.43, 14.39 | 0 | 1, 147, 0 |
| `wallets` | b713ad3 | 14.65, 14.44, 14.43 | 0 | 1,079, 1,315, 424 |
| | c984147 | 14.34, 14.40, 14.34 | 0 | 0, 73, 0 |
| `gateway_overload` | c984147 | 14.66, 14.24, 14.18 | 0 | 139, 0, 0 |
| | 9612133 | 14.18, 14.12, 14.18 | 0 | 0 |
| `wallets` | c984147 | 20.66, 14.43, 14.46 | 0 | not recorded |
| | 5bace15 | 14.51, 14.42, **49.95** | 0 | not recorded |
| `gateway_overload` | 5bace15 | 14.33, 14.23, 14.35 | 0 | 0 |
| | e7f283d | 14.20, 14.19, 14.16 | 0 | 0 |
| `wallets` | 62c73d3 (0.2.0) | no result within 480 s, 14.70, 14.59 | unknown, 0, 0 | not recorded |
| | e926092 | 14.46, 14.47, 14.41 | 0 | 254, 287, 17 |

No cost was measurable. The virtual machine's processors waited longer for the host in the runs of b713ad3, and in two each of c984147 and 5bace15 under overload, so their
differences are no gain. The first run of 0.2.0 shows its collapse at the peak.

In the runs of 20.66 and 49.95 s, the processors waited 541 and 2,540 s for the host, against 7 to 94 s in the other four. The slower one
retried 52,696 wallets. That points to the host, but no experiment has ruled out the gateway's refusal of new wallets while it is saturated.
