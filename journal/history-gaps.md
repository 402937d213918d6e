# History with gaps, and repair of damaged files

## Problem

The history of 0.1.0 was one contiguous range, so `ImportSnapshot` deleted everything before the snapshot, and one
peer's status could select a snapshot. Reading the code showed two more faults of the same kind:

- A flush without keys wrote no index run, so a lost run looked like an idle period. The validator then signed
  "not included" for a transaction that it had executed.
- With its database lost, the store created an empty one and deleted every event file as the remains of a crash.

## Options

These were compared by reasoning; only the chosen one was built.

| Option | Why not, or why |
|---|---|
| Always block sync | Peers keep consensus blocks for 10 minutes, so it cannot close a longer outage. |
| Execute the gap again in the background | It needs a second state in memory, and those same blocks. |
| Fetch events from the peers' public API | It would work with 0.1.0 peers, but `validator.toml` has no peer's API address, and that API may be closed. |
| Fetch events over the mesh, verify signatures | The leaked keys of a retired set could supply another history. A test builds that fork. |
| **Fetch over the mesh, follow block hashes down from a stored header** | Chosen. The commit is verified too, because clients will verify it. |

A height that no peer has breaks the hash chain, and at first hid all those below it. The validator now asks each peer for its
ranges, and continues from a range's last header if more than a third of the current power signed it or serves it. Version 1
signatures do not count, because they name no network. Stored validator set changes were tried as a third anchor and removed:
the set chain does not cover their block hashes. What stays missing is a range that a retired set signed and at most a
third serves, which nothing distinguishes from a forgery.

The download is sequential, with two round trips per block. Fetched blocks have no items, so `GetBlock` does not serve them.
A 0.1.0 peer has no such request, so its snapshot is used only where block sync is impossible.

A snapshot needs more than a third of the nodes or of the power. Power alone would strand a wiped validator after the
whole set was replaced, since it knows only the genesis set. Peers that are equally far behind count, or a ledger on
which most nodes lost their disks could not recover from the remaining one.

## Repair

Every flush now writes a run, and a lookup reports the intersection of retained and indexed heights. One maintenance
step indexes whatever is retained and not covered. It serves a lost run, a corrupt run, a filled gap and the idle periods
of a version 1 directory, so the migration needs no code of its own. An unreadable event record becomes a gap.

The first version missed a database log that is cut between a block and the history record before its checkpoint: the
replay then started above the history's end, at every start. Those heights are now a gap, and a test cuts the log everywhere.

A damaged database is not repaired by starting an empty one: that would delete history which no peer may have.
The validator exits and names the step.

## Start-up on a slow disk

Recovery read each 41-byte record header of the live segments separately, and the replay then looked up each archived
body by digest in the database, a random read. `Open` now reads the segments after the checkpoint in windows of 4 MiB
and keeps their locations until the first new block.

| 2,400 bodies in 4 segments, 1 of them live | Segment reads in `Open` | Other reads in `Open` |
|---|---|---|
| d6c8133 | 600 | 23 |
| now | 4 | 23 |

The replay then reads only those cached segments (`TestStartUpReadsEachSegmentOnceAndNoBodyLocation`). These are counts of
read calls; the time on a disk of 100 IOPS was not measured here.

`BenchmarkFindTransaction`, one run on a shared machine: 0.69 ms if present and 0.47 ms if absent. The 0.1.0 manual
reported 0.76 to 0.83 ms and 0.50 to 0.57 ms.
