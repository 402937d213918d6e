# Payout on payment IDs

**Problem.** Release 0.3.0 had to prove that it had not paid before each signature. That took signing windows, announcements, a search of every block,
store locks and caches, and each part had faults of its own: the README listed two double payments and four stalls. It was also slow, because a round
waited for its announcement and concurrent stores waited for the next window.

**Choice.** Each withdrawal has a payment ID, and package `payout` runs the SDK's `PaymentLoop`. It adds a cache, the checks of a list, and one search of the
blocks from before payment IDs, which is in `internal/migrate`.

**Measurements.** Each release ran on its own devnet with 4+4 validators, a gateway and default intervals, on 4 cores of a machine with a load of 30 to 40.
Each `payout` started at the same moment as a plain `transfer` or `send`, because the position in a 12 s block dominates any single time.

| Case | 0.3.0 | Now |
|---|---|---|
| One transfer from Osprey, time above the plain one | 21.9, 22.0 and 22.0 s | -1 to 3 ms in 5 runs |
| One transfer from Kestrel, time above the plain one | Not measured | -6 to 6 ms in 5 runs |
| Two stores, one send each | 3.6 and 121.6 s | 1.7 to 2.0 s each, within 10 ms of the plain send, in 3 runs |
| 100,000 new transfers | Not measured | 28.7 s |
| 100,000 paid rows, lost store | Not measured | 3.0, 2.9 and 3.6 s |

The lost store was measured on a history of about 100 blocks. An independent tester (a model) paid 100,000 transfers over a span of 3,300 blocks of 100 ms, with one validator per ledger and a load of 104.
A lost store then took 4.6 and 4.4 s through a gateway, and 5.1 s without one. Six withdrawals that reached the example exchange 0.43 s apart were
included in the same blocks as six plain transfers that were started with them.

**Old binaries.** On a network of 0.3.0 that was upgraded with the real delay, `payout` of 0.3.0 exited with code 3 and the ledger's reason, and paid nothing: during the delay,
after it, and for a row that had been paid by ID. The first draft of the rule used `obsolete_version`, which that release retries forever.

## Decisions

| Question | Options | Choice |
|---|---|---|
| How does `RunRound` use a blocking loop? | `PayAll` in background goroutines would keep signing after the caller has stopped. A timeout around `PayAll` would sign a replacement in every round. | Neither was built. The SDK exposes the loop's steps. |
| How does a new withdrawal of the exchange avoid waiting for the current round? | Interrupting only every second round makes the third arrival within a block miss it. | Any arrival interrupts a round after 100 ms, unless no round has finished for a second. |
| Is a store of 0.3.0 converted? | A conversion must be atomic for stores of any size, and leaves no way back before the activation. | Its tables are read in place. |
| How does a run see a pending payment on the other ledger? | Opening the other ledger's store brings back the locks, and with them the stalls. One file per run needs a rule for two runs that see each other. | One small database per key, which is open for one transaction that both checks and records. |
| Where does the search go after a failover of the database? | A revision counter made the payer exit. | Each commit marks exactly the heights that it has read, so an older copy only leaves others unread. |
| Does the seccomp filter go? | It also protects `transfer` and `send` without an ID. | It stays. |

## The two ledgers

[The ledger of a run without `--ledger`](payout-default-ledger.md) describes how two runs choose one ledger, and what is still open.
