# Admission: reservations and overload

All figures are from a shared 32-core AMD EPYC with other work running.

## Reservations

A failed transaction pays nothing, so the pool must know that each sender can pay for everything that
it has pooled, through whichever validator. In a profile at 100,000 transfers/s with 5 million
accounts, the state checks took 10% of a validator's CPU, nearly all of it cache misses in the balance
trie. The reservation maps held 141 MB, and rebuilding them after a block stopped admission for at
least 0.5 s.

`BenchmarkReservations`: 1.2 million transactions, a quarter of them left after the block. Three
alternating runs:

| Version | ns per transaction | Rebuild, ms | Allocated, MB |
|---|---|---|---|
| Built-in maps, sized for the previous block; a trie search per transaction | 3,863, 3,081, 2,874 | 609, 402, 396 | 514 |
| Insert-only tables with 16-byte IDs, grown on demand | 3,236, 2,580, 2,730 | 431, 256, 237 | 312 |
| Also keep the available balance, so one search per sender and block | 1,756, 1,692, 1,785 | 245, 217, 194 | 312 |

The tables also retain 116 MB less after the rebuild. Sizing the maps in advance was a wrong guess: it
moved their whole initialization into the moment when admission waits. The last step gains nothing if
every transaction has a different sender.

Not built:

- Deleting each included transaction from the maps. That is work per included transaction, while a
  rebuild is work per remaining one, and also is the recheck.
- Checking only a sample of a peer's bundle. It would save most of the rest, but one balance could then
  be pooled once per validator.

## Overload

The first idea was that the signature backlog would find a machine's limit by itself. It does not. 7+7
validators, 4 relayers and the load generator, 36 s of load, single runs:

| Cores | Source, offered per second | `max_transactions_per_second` | Saved per second | Credit p99 | Refusal p99 | Peak resident |
|---|---|---|---|---|---|---|
| 32 | Osprey, 30,000 (24 s) | default | 30,000 | 14.2 s | none | 829 MB |
| 8 | Osprey, 40,000 | default | 38,400 | **22.5 s** | not recorded | 1,044 MB |
| 8 | Osprey, 40,000 | 15,000 | 16,000 | 14.8 s | 42 ms | 607 MB |
| 24 | Kestrel, 60,000 | 30,000 | 31,200 | 15.6 s | 38 ms | 591 MB |

The last two runs include the cheaper reservations above. Every saved transfer was credited in all four.

Verification is spread over the whole interval, but a block's two executions and its relay must fit in
the 2 s before the next Kestrel slot. Machines therefore verify a rate at which their blocks are already
late: in the second run a block took up to 5.5 s from its slot to its commit, and only 4% of the load was
refused. The backlog limit bounds memory and the wait for admission, not the latency.

Latency is held by a token bucket that every validator charges for all that the ledger admits, its
peers' bundles included, so it needs no coordination. Its rate is configuration. Lowering it
automatically after late blocks was not built: a dead proposer or a partition makes blocks late too, and
would cause refusals exactly while a backlog should drain. Machines slower than the default needed the
setting until [overload-control.md](overload-control.md).
