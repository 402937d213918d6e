# Deposits, events and sweeps of the custody service

**Problem.** The example exchange followed one address in one process, and stopped when its database failed over. A service needs a million addresses
that arrive while it runs, several active replicas, and a feed that a backend can follow through any restore.

## The event cursor

| Option | Result |
|---|---|
| A database sequence | Rejected. Commits become visible out of order, so a reader passes a position that appears later. A promoted replica also reuses positions. |
| An epoch that the service raises after a restore | Rejected. A service that starts on an old backup cannot tell that it is old. |
| The time of the append | Rejected. It rests on clocks, and a wrong one skips events. |
| A random token per append, and a restart from the beginning on a mismatch | Correct, but a failover that loses one commit repeats the whole log. |
| That token, and in the cursor the tokens of earlier events at growing distances | Chosen. The server keeps nothing per reader, and the cursor stays below 20 entries for a billion events. |

A lock on one row orders the appends. It is held for one round trip, in which the server waits for no decision of the client.

## Addresses and scans

An in-memory set per replica was rejected, because each replica would have to learn of the others' registrations before it may pass a block. Each block's receivers are
looked up in the database instead. One compare-and-swap for both scans and registrations was rejected too, because a bulk registration would starve the scans. A registration
therefore inserts a request, and a scan removes only the requests that it has read before its lookup.

Following the tip, rescanning, catching up and the ranges that release 0.3.0 left unread are one mechanism: a set of pending heights.

A restore can lose a registration and no event. The cursor then shows nothing. The first guide had backends compare their number of addresses with the service's. An independent tester (a model)
lost a deposit that way: a lost address was registered again without its start height, so the numbers were equal. Backends now repeat all registrations unconditionally.

## Sweeps

"The sender is a registered address" does not identify a sweep, because a restored database may have the hot wallet and lack the sender. The memo has a MAC instead. Payment IDs were not
used: they double the fee and stay in the ledger forever, and a repeated sweep is harmless. A repeated sweep to the cold address is not, so that one has an account sequence.
A first draft signed one sweep per denom with consecutive numbers. The second could then follow another replica's sweep of the same denom, so each pass signs one.

## PostgreSQL's cached plans

The first full benchmark on PostgreSQL failed with a timeout in a bulk registration. The server had planned `ledger = $1 AND address IN (...)` for the empty table with only the first column of the key
`(ledger, address)`, and kept that plan: 14 million rows were fetched while the first 30,000 addresses were registered. The first guess, a sequential scan, occurs only after an `ANALYZE` of a small table. The listed column is now the
first of each such key, and each batch disables sequential scans. `TestPlansOfEmptyTablesReadFewRows` counts the rows: 62 per address and 323 per task before, and 1 and 14 after.

## The import

It is a section of the configuration and no command, so that the loss of the new database repeats it. Otherwise a backend would register the hot wallet again, and get the imported sums as deposits.
The old program compared IDs exactly, and the service equates spellings. Refusing such a database would leave its operator without any program that pays, so the later ID becomes an event.

## Speed

The machine was shared, with a load average of 70 to 230 on 20 cores, so these times are upper bounds and each is one run. `docs/custody-deposits.md` has the latest results.

| `BenchmarkCommitBlock`, 36,000 deposits, all three at once | Embedded | PostgreSQL |
|---|---|---|
| One goroutine, and a subquery for each row's position | 2.11 s | 1.75 s |
| Lookups and encoding on several cores, and one subquery per statement (kept; not measured apart) | 1.95 s | 1.24 s |
| That, with 32 rows per statement instead of 64 (not kept) | 1.91 s | 1.29 s |

On Kestrel, the highest latency of an event was 0.67 s with the first version and 0.38 s with the second. On Osprey, **the target of 1 s is missed**: 3.2 s on PostgreSQL and 4.6 s on the embedded database.
Inserting a block's rows alone takes 0.6 s of CPU time there. One row per block would remove most of that, but deduplication and the queues need a row per event, so it was not built. Committing a block in parts would not
help its last event, and a failover between two parts could lose the first.

### The embedded database, by CPU time

A profile of `BenchmarkCommitBlock` showed three avoidable costs. Each row adds one change to the row above it. The figures are CPU seconds per block in three runs, in which the four builds ran at the same time on 12 shared cores of an AMD EPYC.

| Change | Write, on one connection | Lookups, on four |
|---|---|---|
| None | 0.65, 0.69, 0.61 | 0.54, 0.51, 0.45 |
| Statement journals stay in memory. Each statement of a batch had copied its pages to a temporary file. | 0.54, 0.54, 0.50 | 0.54, 0.51, 0.42 |
| Parameters are anonymous. SQLite takes `$1` as a name, and finds each of a statement's 386 names by a linear search. | 0.44, 0.39, 0.34 | 0.53, 0.53, 0.48 |
| The addresses are stored in their primary key's index | 0.41, 0.44, 0.35 | 0.36, 0.33, 0.33 |

In `BenchmarkDepositsAndSweeps` on Osprey, with both builds running at once under a load average of about 100, the p99 of an event fell from 4.36 to 2.46 s in one run, and only from 3.52 to 3.33 s
in the other. A third run of the new build gave 2.24 s. **The target of 1 s is still missed.** PostgreSQL is unchanged, and was not measured again.
What remains in the service's profile is spread out: B-tree searches and inserts, the commit, and encoding each event as JSON once for the database and once for the response.
