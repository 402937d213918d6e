# Withdrawals of the custody service

## Problem

The example exchange paid exactly once, but only from Go, from one ledger and without limits, and a second process stopped the first. The service needs several active replicas,
limits that survive a restore, and 3,000 withdrawals/s within about a second of the 13.88 s floor. Payment IDs make signing safe. What they do not cover is an ID that is
reused on the other ledger, and the daily total.

## Choices

Only the options with numbers were built. The others were rejected by reasoning.

| Question | Options | Choice |
|---|---|---|
| Store | The key-value interface of `payout` on bbolt and PostgreSQL serializes all writers by one lock, which a frozen replica keeps. SQL needs SQLite as a new dependency. | SQL, written once. Each transaction is one round trip, and conditions are constraints. |
| Payment ID | The example used the exact ID and `payout` a normalized one, so no mapping equals both. With the exact ID, `payout` and the service could pay one row at the same time. | The normalized ID, and a lookup of the exact one. The price is that `aB` and `Ab` conflict. |
| An ID on two ledgers | A cancellation on the other ledger before each payment is enforced by the ledger, but costs a block and a fee. One paying ledger per key strands the funds on the other. | The row binds the ledger. After a possible loss, admission waits until no forgotten transaction is valid, or until the other replicas have restored their rows. |
| Detecting a restore | A restored database looks like a current one, even with a mark of a clean shutdown. | Every start counts as a restore, unless a running replica vouches. The validity is 24 s, so that a lone replica waits at most 36 s. One paying ledger without a daily limit needs no wait. |
| Daily total | Summing rows fails after a restore. A statement of the day reads up to 260 million rows at each start. | A checkpoint of what verified blocks paid, plus the pending rows, plus a counter of later admissions. |
| Payment loop | `RunRound` waits for a block before it submits new payments. One loop per batch of requests would download each block's proofs up to 400 times. | Separate loops for submission, inclusion and outcome, on `client.TrackedPayment`. |

## What failed

- The first daily counter was a 256-bit text that changed by compare-and-set, and each request read its row with its own query. From Osprey, a `PUT` then took 1.2 s at p50 and 10.7 s at p99, and the credit
  24.3 s at p99. With a conditional addition and shared reads, those were 0.03 s, 0.16 s and 14.15 s. Both changes landed together, and each figure is one run of 24 s on a machine whose load
  average was above 100, so the gain of each is not known.
- I assumed that `idle_in_transaction_session_timeout` and TCP keepalives free the locks of a frozen client. Neither covers a live host whose process stops in the middle of a pipeline. A blocked writer now ends
  such a session. `TestFrozenClientLosesItsLocks` takes 3 s with that, and fails after 10 s without it.
- A takeover after 3 s of wall time would make two replicas take over each other after a pause of their host. It now counts heartbeats.
- `GenesisVersion` is a header version, and is 2 on a new network too. Only the state shows whether payments without IDs can exist.
- Each baseline looked up every pending withdrawal, which is up to 36,000 per replica every 5 s. It now does that only for few rows or near the limit. That change was not measured by itself.
- An independent tester (a model) paid 160,000 under a daily limit of 100,000. A replica was paused during a failover, the other waited for the expiry and accepted the whole limit, and the first then stored its
  lost rows again. The expiry bounds transactions, but not the rows in another process's memory. Settling by expiry now deletes the silent replica's row, and a replica without its row forgets its withdrawals.
- A replica whose registration was lost in a failover was unknown to the others, so they did not wait for it. Each replica now remembers the others, and a new one is ready only once all have seen it.
- The same tester then paid 190,000 by restoring a backup whose pending rows had been admitted before the day's other payments. Checking only at admission was the cause of both. A replica now also checks each row that it adopts.

With the wait for expiry removed, the test of a forgotten transaction fails. With the blocks' payments ignored, that test and those of the lost database and of the failover fail.

## Measurements

`BenchmarkWithdrawals`, 3,000/s through two replicas and PostgreSQL 15 with a streaming standby, four validators per ledger and one gateway. Each cell is one run, as p50 / p99 in seconds from the
`PUT` until the backend has read the event. Every run ended with each withdrawal reported and the receiver's balance exact. The backend never repeats an accepted request.

| Machine | Fault | From Kestrel | From Osprey |
|---|---|---|---|
| 20 shared cores, load average 100 to 150 | None | 10.13 / 14.93 | 8.92 / 14.15 |
| The same | One replica killed | 10.63 / 19.69 | 17.68 / 22.00 |
| Load average 70 to 210, before the cheaper baseline | Failover that loses 1 s | 12.00 / 16.99 | 24.97 / 35.24 |
| Load average 90 to 360 | Failover that loses 1 s | | 13.65 / 24.09 |
| 12 cores of their own, 36 s | None | | 8.69 / 14.13 |
| The same | One replica killed | | 8.89 / 14.14 |
| The same | Failover that loses 1 s | | 8.74 / 14.19 |

All runs preceded the check of adopted rows. The slowest withdrawal of the last three runs took 14.5, 21.7 and 20.1 s.
