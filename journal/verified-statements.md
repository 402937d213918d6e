# Verified statements

**Problem.** The SDK compared gateways' rows and reconciled them with a proven balance. A client's only gateway could alter
or omit rows, and so make `payout` pay again after a lost journal. A false claim of pruning had the same effect.

| Option | Result |
|---|---|
| A transfer proof per row | Not built: up to 10 kB per row, none for fee income, and it shows no omission. |
| Reconcile with two proven balances | Misses rows that cancel, and every field but the amount. |
| Always scan every block | Right, but its cost grows with the whole ledger's traffic. |
| Derive rows from verified events, and skip only blocks in which two or more gateways have no row | Chosen. With one gateway it is the scan. |

The SDK and the index share `internal/statement`. `payout` now signs nothing after an incomplete search, also with
`--history recover` or a journal that has entries.

Measured on a shared machine at a load average of 45 to 135. Statement times are medians of three runs, and payout times single runs.

| Command | Before | After |
|---|---|---|
| `statement`, 40,000 rows, one gateway | 0.39 s | 0.28 s |
| The same, two gateways | 0.36 s | 0.26 s |
| `statement` of an idle account, 230 blocks with 200,000 other transfers, one gateway | 0.05 s | 0.38 s |
| `payout`, 10,000 rows | 12.0 s | 11.9 s |
| `payout`, one row after 20,000 earlier ones, 2 s blocks | 4.4 and 5.9 s | 6.0 and 6.0 s |

**Limits.** With one gateway, `statement` and each `payout` of new rows take time in proportion to the ledger's history. A
per-account history commitment in the state would remove that, but changes the protocol. A gateway can withhold the source
block of a cross-ledger deposit, whose row then has no transaction ID. On an upgraded network, `payout` accepts a history
that starts at the activation if no endpoint serves the version 1 blocks.
