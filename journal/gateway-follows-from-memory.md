# A gateway publishes blocks from memory

## Problem

A gateway downloaded, hashed and wrote every body of a block before it pushed a credit, and took the next block only after it had indexed this one. In a trace of
`wallets_beside_dust`, the slowest wallets were credited at 38.2 s and verified at 39.9 s, behind a block with 65,000 dust packets. A profile of `BenchmarkHistory` put 7.0 of
the process's 20 s of CPU, which include the fake validators, in the insertion into Pebble's skip list: three random keys per transfer, with a cache miss at every level.

## Options

| Option | Result |
|---|---|
| Push a credit from the header and the body hashes | Impossible. A proof's path needs the leaf of every event under `entries_root`, and the API had only the hashes under `events_root`. |
| Download by kind: everything except deliveries first | Not built. A delivery is what a credit needs, and dust that the destination sends is in the other kinds. |
| An outline: each large event's leaf, and each delivery without its packets | Chosen. The validator computes it once per block of over 2 MiB. A wrong or missing outline falls back to the bodies. |
| Ingest sorted tables into Pebble | Not built. An ingestion uses sequence numbers without the log, which the check for lost writes at a start takes for damage. |
| One sorted batch per 16 MiB of blocks | Chosen. Pebble keeps a batch of over half a memtable as an array, so there is no skip list. |
| An index of pointers instead of rows | Not built. It would shrink the keys' values, but a page of a statement would then decompress up to 100 batches. |

The delayed write needs the newest blocks in memory, which also gives proofs without a read. A statement forces the write, so a gateway whose statements are polled writes
each block by itself, through the skip list, as before.

A delivery repeats the packets that the source sent. The gateway rebuilds that body from its own copy and checks the hash, so an outlined delivery is not downloaded.

The lookups that find nothing, one per new watch and per resubmission, were 8% of a gateway's CPU in a profile of the wallet path. A Bloom filter of the last 10 to 20 million written IDs answers them.

## Measurements

`BenchmarkFollow` with 1.06 million transfers at 24,000/s and no client, on four cores of a machine that eight developers shared.

| CPU per transfer, in alternating runs | 1 | 2 | 3 |
|---|---|---|---|
| Before | 11.5 µs | 14.3 µs | 14.7 µs |
| After | 6.1 µs | 7.2 µs | 7.3 µs |

The new figure includes compressing the archive, which the old gateway did not have. The parts were not measured one by one. What remains, per transfer, before the last change to the sort:
compression 1.4 µs, Pebble's flush 1.2, the sort 1.0, building keys 0.9, the explorer's totals 0.7, and the download with its hashes about 1. The run is too short for compactions, which
both designs pay later.

A gateway with wallets also builds two Merkle trees per batch. Hashing their nodes in batches cut `BenchmarkBuildEntryTree` from 0.51–0.73 to 0.23–0.27 ms for 1,024 entries.

One run of `wallets_beside_dust` at 800 wallets/s, with three gateways and 562,000 dust transfers, had a p99 of 14.16 s and a maximum of 14.54 s. It has no run of the old code beside it,
and includes the other changes of the wallet path.

## What failed

The first rule for "no older block can have this delivery" stopped at the first block whose light client was below the batch's height. The synthetic test blocks delivered batches with a client height of 0,
and two tests lost their credits. The fixture was wrong, but a recovery can lower that height too, so the rule now applies only to batches that are themselves in memory.
