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

## Many addresses, and one gateway

The scan that protects a client of one gateway cost 47.6 MB for 19 rows among 575,000 transfers, and was repeated per address.
No cheaper proof of completeness exists: two proven balances still miss rows that cancel. Downloading only the blocks that
have rows would not have helped, since this account had a row in every large block. `--trust-index` therefore takes a transfer
proof per row, and the block only for a row without one. It is not the default, because an omitted row also falsifies the
opening balance. Every statement now names its evidence, and the TypeScript client's pages do the same.

A balance proof stores its accounts in address order, so each repeats only the end of its predecessor's path. That made a
file of 2.7 MB from the 37.5 MB that the command read for 50,000 addresses.

4+4 validators, one gateway and the client on one 32-core machine, without TLS. Three runs each, and one for TypeScript.

| Command | Small input | Large input |
|---|---|---|
| `statement`, 0.2.0 | 19 rows: 0.66 to 0.71 s, 47.6 MB | |
| `statement` | 19 rows: 0.56 to 0.64 s, 47.6 MB | |
| `statement --trust-index` | 19 rows: 0.07 to 0.09 s, 0.11 MB | 5,000 rows: 0.12 to 0.14 s, 0.93 MB |
| `statement --addresses` | 3 addresses: 0.54 to 0.69 s | 50,000, with 570,000 rows: 7.9 to 8.9 s, 152 MB |
| `balance --proof` | 3 addresses: 0.09 to 0.12 s | 50,000: 0.69 to 0.73 s |
| `verify` | 0.05 s | 0.45 to 0.48 s |
| TypeScript `followDeposits` with `trustIndex` | 19 deposits: 0.84 s | 5,000: 0.47 s |
| The same by default | | 19 among 575,000 transfers: 3.8 s, 44 MB |

The index was the first default of `followDeposits`. It is now opt-in, because one gateway could omit a deposit and the cursor then passed it for good.
