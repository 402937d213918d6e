# The gateway's index

## Problem

A gateway must prove any past transaction and list any address's balance changes within 20 ms, copy a history at 100,000 transfers/s,
and serve the tip at once on an empty disk without ever passing a gap off as an absence.

## Choices

Only the chosen options were built. The others were rejected on these estimates.

| Question | Rejected | Chosen |
|---|---|---|
| Rows | Pointers into event bodies: about a third less disk, but each row reads a 70 kB body, and a memo filter all of them | Whole rows, so a page is one scan |
| Proofs | Storing trees, which doubles the bodies; or hashing a whole block per lookup | One stored hash per event; a lookup rebuilds two trees of 1,024 leaves |
| A deposit's transaction ID | Writing it in the row, which makes one ledger's index wait for the other's | A join at read time, by the digest of the whole batch header |
| Retention | Deriving each expired block's keys again, which fails for refunds whose batch is already gone | A sweep of all keys, ten times per retention period |
| Durability | A sync before each push | One coverage record, written last. A lost suffix is downloaded again. |

A settlement's rows need the block that sent its batch, which a backfill from the tip reaches later, or never on a pruned network. The
coverage record lists such settlements, and a statement starts above the highest. A property test adds blocks in every order, and
requires each statement to reconcile with the ledger's own balances or be refused.

The first backfill stopped at the first pruned height, and so missed history below a gap of its source. It now also asks for ranges.

## Measurements

`go test ./internal/gateway -run '^$' -bench History -benchtime 1x -transfers N`, one run each on a shared 32-core machine. Both
gateways are in one process, the data fits the page cache, and queries go over HTTP right after the copy.

| Transfers | Copied per second | Lookup p99 | Page p99 | Disk per transfer |
|---|---|---|---|---|
| 3 million | 445,000 | 5.1 ms | 3.3 ms | 610 B |
| 12 million | 308,000 | 4.0 ms | 2.7 ms | 606 B |

At 3 million, half of the CPU goes to inserting random keys into Pebble's skip list, so sorting pages and ingesting them as tables is
the next step if it is needed.

### 60 million transfers

The same benchmark with `-listen` and `-upstream`, on two separate machines with 8 AMD EPYC cores and 32 GiB each, one run per row.
Their disks had 24 GB free, and a gateway takes 29 GB after the copy and up to 35 GB during it. **One ledger's index was therefore in a
tmpfs**, which also left less page cache than the other index needs. Both indexes on one disk were not measured.

| Index on disk | A page's joins | Copied per second | Lookup p99 | Page p50 | Page p99 |
|---|---|---|---|---|---|
| The source's | In turn | 242,000 | 8.3 ms | 3.8 ms | 13.2 ms |
| The destination's | In turn | 297,000 | 8.4 ms | 8.3 ms | **25.1 ms** |
| The destination's | Parallel | 350,000 | 8.1 ms | 5.6 ms | 15.3 ms |
| The source's | Parallel | 302,000 | 7.6 ms | 1.9 ms | 5.9 ms |

A page lists deposits on the destination, and reads each row's block time there and its transaction ID on the source. Those reads
now run in parallel. That does not affect the copy, whose first run overlapped the serving gateway's own compactions.
