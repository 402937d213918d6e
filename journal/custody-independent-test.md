# An independent test of the custody service

An independent tester (a model), who had not written the service, built an exchange's backend from the guide and ran it under faults.
On the final code, no run paid twice, lost or doubled a deposit, or exceeded a limit. Earlier runs found two ways to exceed the daily limit and one to lose a deposit.

## The promises

1. A withdrawal is paid at most once, and a final state is never wrong. Other content or the other ledger under its ID is a conflict, also after a restore.
2. A cancellation either succeeds, and nothing is paid, or reports that it came too late.
3. Every deposit has an event, with the same ID after any restore. A sweep is never a deposit.
4. `per_withdrawal`, `per_day` and `allowed_receivers` hold across replicas, restores and midnight.
5. Every event reaches the webhook with a valid signature.
6. A signer's failure loses no payment.
7. A statement of a past day is complete.
8. A bad request gets a 4xx status and changes nothing. No secret is in a log, a metric or a command line.
9. The guide suffices for deposits, withdrawals and a daily reconciliation in under 150 lines of another language.

## Method

The backend is Python with only the standard library and SQLite. Its first version had 142 lines, and was written from `docs/custody.md`, the pages that it links and the
OpenAPI document, before the tester read any source. Its books matched the ledgers in the first run. Recovery from a restore of its own database made it 148 lines.
It is a class without an HTTP server or a scheduler. A driver called it, and repeated its registrations and unfinished requests every 10 s. Neither is in the repository.

The driver recorded every request and response. After each run with load, it compared these with the verified output of `proofrelay statement` for the hot wallet, the receivers and every deposit address:

- the backend's deposits and withdrawals, and the result of its own reconciliation;
- the state, transaction, height, amount and ledger of every final response and event;
- the ID and content of every repeated event, except a deposit's `transaction_id`, which is absent after a rescan during a halt of the source ledger;
- the balances that sweeps had left.

A fifth of the withdrawals were cancelled within 0.5 s of their `PUT`, and sweeps ran every 2 s among the deposits. The devnets had one validator per ledger, with blocks of 1 s and 2 s.
`validity` was 6 s, except in the run with random faults. For midnight, all processes ran a copy of the program whose `time.Now` had a constant offset.
Up to eleven runs shared three cores of a busy machine, at about 5 to 20 withdrawals/s each. This test therefore says nothing about the targets for rate and latency.

## Results on the final code

| Faults | Withdrawals | Deposits | Differences |
|---|---|---|---|
| SQLite: kills, a pause, a restore, a total loss, and a restore of the earlier database | 718 | 1,256 | 0 |
| Two replicas on PostgreSQL: kills, a pause, and the promotion of a standby that lacked 10 s | 775 | 743 | 0 |
| Three replicas: 24 random kills, pauses and database crashes, and a failover, up to the daily limit | 1,008 | 1,346 | 0 |
| Halts of the relayer and of each ledger, with restores during them, then a total loss | 712, of which 63 refunded | 656 | 0 |
| Webhooks only, to a receiver that disconnects, hangs, fails or redirects, with a kill and a restore | 514 | 779 | 0, and all 1,486 events arrived |
| A signer that refuses, hangs, exits, prints invalid JSON or signs other bytes | 2,595 | 1,455 | 0 |
| A restore of the backend's database | 195 | 313 | 0, with equal customer balances |

| Check | Result |
|---|---|
| One ID with other content, the other ledger or another spelling, before and after restores and while in flight | 135 payments. None was repeated, or also reported as cancelled. |
| `per_day` of 100,000, with restores, losses, failovers, a paused replica and midnight | No day exceeded 100,000, and each run reached it. |
| Yesterday's statement while the ledger is halted across midnight | Status 503 until the ledger has resumed. |
| 121 requests, most of them invalid | No status 5xx. |
| 59 configurations, with CRLF, byte order marks, UTF-16 and common mistakes | Each started, or named its error. |
| The token and the webhook's secret and URL credentials, in the debug log, metrics, responses and command line | None appeared. |

## Findings

| Finding | Outcome |
|---|---|
| **160,000 was paid under a limit of 100,000.** A replica was paused during a failover, and later stored and paid its lost withdrawals. | Fixed. |
| **190,000 was paid under that limit.** A backup with pending withdrawals was restored after an empty database had spent the limit. | Fixed. |
| **A deposit had no event.** The guide said to repeat registrations only if `customer_address_count` was too low. A lost address that is requested again has a later `start_height` and an equal count. | The guides and the example now always repeat them. |
| After a restore of the backend's database, its books lacked 125 paid withdrawals. The guide did not cover that case, nor that a counter would repeat IDs. | The guide has a section, which the backend follows. |
| Two writable PostgreSQL primaries paid 160,000 under the limit. | The guide says to stop the old primary first. The service does not detect this. |
| The guide did not say what to do after status 400 or 409, or that an empty hot wallet cannot cancel. | Added. |
| Two customer IDs with different unpaired surrogate escapes got one address. | Fixed: status 400. |
| A signer's outage set no `waiting_reason`. | Fixed. |
| A syntax error in `custody.toml` copied its lines, with any secret in them, to the log. | Fixed. |
| A withdrawal to the cold address with the memo `custody sweep` was also reported as a sweep. | The memo now has a tag. |

## What remains

- A withdrawal gets its `waiting_reason` only after its own attempt. Behind a hanging signer with a timeout of 4 s, a third of them still had none after 18 s, and all had one after 22 s.
- A header of 2 MB got a connection reset before the client had read the status 431 of Go's HTTP server.
- The import, TLS, SoftHSM, pruned history and upgraded networks were not tested here.

Three more findings were fixed afterwards, and the tester did not repeat them. A withdrawal that copied a cold sweep's tagged memo was reported as a sweep too, and is now refused.
A token that was pasted as the value of `token_file` appeared in an error. A body of 50 MB got a connection reset, so the service now reads up to 256 MiB before it answers 413.
