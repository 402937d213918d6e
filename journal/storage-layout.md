# Storage layout

## Problem

At 100,000 transfers/s a source validator stores 17 MB/s of bodies, which must be durable before its
prevote, and must later find any transfer by ID. The whole CPU budget is 60 µs per transfer, about half
of it for the signature, and in local runs 14 to 42 validators share one disk. The first design put
everything in Pebble. Both bodies and IDs have random keys, which is the worst case for compaction, and
both expire in height order, which a tree sorted by those keys cannot exploit.

All figures are from `internal/validator/store/benchmark_linux_test.go`, which keeps the rejected designs as
cases. The machine (32-core AMD EPYC) had a load average near 20 from other work, so CPU time and
bytes are more reliable than wall time. The cases ran one after the other, not alternately.

## Bodies

20 blocks of 700 bodies of 48 KiB, three runs each:

| Design | CPU per block | Bytes written per byte | Sync and append |
|---|---|---|---|
| one Pebble value per body | 384, 391, 412 ms | 3.5, 3.7, 3.7 | 2.6, 2.8, 3.3 ms |
| append-only segments, locations in Pebble (chosen) | 49, 45, 44 ms | 1.002 | 4.9, 4.5, 4.1 ms |

Segments by themselves save about 1.7 µs of CPU per transfer and 72% of the writes. They cost 1.6 ms per
block, because the bodies and the log entry need separate `fsync` calls. The Pebble case used the store's
small memtables and covers only 690 MB; tuning would lower its figures and a longer history would raise
them. Pebble's value separation was not measured: it still writes each body to the log and to a blob file.

Each segment gets its expiry height when it is created, and a body that is needed later is copied
forward. That replaced a planned last-use height per segment, which had a race: a collector could
delete an old body between the prevote that relied on it and the commit.

## Transaction index

10.5 million transfers:

| Design | CPU per transfer | Bytes written per transfer |
|---|---|---|
| one Pebble key per transfer, no events, no pruning (one run) | 2.86 µs | 156 |
| sorted runs of 16-byte entries, **and** the events (chosen) | 0.64, 0.61, 0.54 µs | 129, of which about 100 are events |

The Pebble case stops before its compactions have caught up, and pruning would add one tombstone per
transfer. Runs are pruned by deleting a file.

The cost is the lookup, which probes every run: 0.5 to 0.8 ms over 14 million transfers. Eight runs
merge into one, up to three times, so a week at 2 million transfers a day is about 20 runs. A run stops
growing near 540 million entries, so lookups slow down linearly beyond several billion retained
transfers. A Bloom filter per run would avoid most probes, but would need memory in proportion to the
history, so there is none. The API runs two lookups at a time instead.

## What the fault tests found

- **Recovering Pebble's panic does not work.** Pebble v2.1.7 panics when it cannot create its next
  write-ahead log, as on a full disk. The first version recovered that panic. The test died with
  `fatal error: sync: unlock of unlocked mutex`, because the panic starts with a mutex released that a
  deferred call then releases again. The store now records errors of the log's files itself and
  reports success to Pebble; the commit returns the recorded error.
- **That fix broke moving the directory.** It put the log in its own directory, whose path Pebble stores
  and checks. The test that opens a copy of the committed version 1 fixture failed. The path is now relative.
- The first failure sweep passed at all 298 writes and missed the panic, because its blocks were too
  small to fill a memtable. A second sweep uses large blocks.
- **Starting on a full disk hung.** A real validator, restarted under a file size limit, used a full core
  and ignored SIGTERM: `pebble.Open` retries the flush of its recovered log forever. Both sweeps had
  enabled failures only after the open. `disk.OpenPebble` now returns at the first background error. The
  third sweep, over recovery, then found that a failed directory sync or options file write panics in a
  Pebble goroutine; those errors are now recorded and hidden too.
- The power loss test caught four of five deliberately removed syncs (bodies, block, history before a
  checkpoint, a page file's directory). It did not catch the one before a rewritten segment's source is
  removed, whose fault needs an unsynced removal to survive the crash.
- **Pebble could lose its manifest.** The power loss test passed every local run and then failed in CI:
  `MANIFEST-000001: file does not exist`. Its seed does not fix which unsynced entries survive, because
  Pebble's crash model draws them in map order. Pebble v2.1.7 creates a manifest, creates the marker
  file that names it, and only then syncs the directory. A deterministic test showed the same window at
  every later open, where it would cost a whole database. `markerOrderingFS` syncs in between, for
  CometBFT's database too, and also before the old marker is removed. The unchanged test then passed 386 of 386 runs.
- **CometBFT's database had its own, weaker error handling.** A failed manifest write in a background
  flush panicked in a goroutine that nothing recovers. It now sits on the same `disk` layer as the store.

## Retention in blocks

Retention by block time would prune the entire history at the first block after a stall longer than the
retention, before any client had read the last blocks. Counting blocks keeps at least the configured
time, because no block is proposed before its slot.

## Growth on a live cluster

`proofrelay-bench run --scenario scenarios/retention.json --dir DIRECTORY --report FILE` sends 3.2 million
transfers in 18 minutes through 4+4 validators with a retention of 1 minute. These are means in MiB for
one Kestrel validator in one run, sampled with `du` and from its metrics:

| | Minutes 6 to 10 | 10 to 14 | 14 to 18 |
|---|---|---|---|
| bodies | 34.6 | 35.0 | 34.8 |
| events and index | 17.7 | 17.2 | 17.8 |
| checkpoints | 17.0 | 16.3 | 16.8 |
| `ledger/database`, mostly preallocated logs | 21.4 | 22.4 | 22.4 |
| Go heap | 83 | 83 | 88 |
| resident memory | 233 | 240 | 252 |

Every directory of the store was flat. Two things were not:

- CometBFT's database went from 70 to 88 MiB in steps of 17.6 MiB. Those were Pebble's recycled log files,
  each preallocated to the size of the 16 MiB memtable. With 4 MiB memtables it stayed at 18 to 19 MiB in a
  second run (4,800 blocks of 0.1 s, 100 transfers/s, 30 s retention), and its write-ahead log peaked at 20 MiB.
- Resident memory on Kestrel rose 8% between the first and last window (Osprey: 333, 372, 339 MiB). In the
  second run the Go heap was flat near 30 MiB, while resident memory per minute was 121, 129, 135, 138,
  140, 142 and 144 MiB. That fits Pebble's caches, which are outside the heap, filling up, but the run
  ended before a plateau, so it is not confirmed.
