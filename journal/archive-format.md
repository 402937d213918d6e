# The archive's format

**Problem.** History lived in two private stores, a validator's event files and a gateway's database. Neither could be copied or checked by anyone else, an old block needed its old validator
set, and validators pruned whether or not a copy existed. 83 recorded bugs came from reasoning about who still had which block.

All figures are from four cores of a 32-core machine that seven other workloads shared, with a load average near 100. CPU times are comparable; wall times are noisy.

## Segment boundaries

Every node must derive the same boundaries, at 23 and at 100,000 transfers/s.

| Option | Result |
|---|---|
| Cut by size | Not built. A node that starts at a snapshot cannot know where a segment began, and a reader needs an index to find a height. |
| Aligned to the accumulator's leaves | Not built. A ledger at version 3 does not know its activation height, and must already write segments. |
| 128 heights, always | Chosen. A file has about 3 MB at the low rate and, by extrapolation, 13 GB at the high one. Size stopped mattering once nothing loads, copies or repairs a whole segment. |

The offset table is at the start and has a fixed size, so a reader needs no file size. A partial segment is the same format with empty entries. That one idea serves the unsealed tail,
a gap that is being filled, a damaged segment under repair, and the permanent gaps of old networks. Writing the table only after an fsync of the records removed the recovery scan.

## The accumulator's nodes

| Option | Result |
|---|---|
| In the segments | Not built. A segment would depend on all earlier blocks, and a path would need a request per level. |
| Every sixth level, in separate files | Chosen. 3 requests and 4.4 kB among 43,000 blocks, and 3 requests and 6.1 kB among 430,000. Each group of 64 is verified against its parent, so groups can come from different sources. |

**A wrong assumption.** The first test of "every validator loses its history" used a current mirror, and passed. With a stale one, nothing verified, not even the blocks that the mirror had:
the hashes of the lost tail are siblings in the paths of earlier blocks. A validator now restores the hashes of missing blocks from its block log. If a block's hash is lost
everywhere, the blocks before it in the same peak still cannot be proven. Hash files are therefore never dropped.

## Compression

Each body is compressed alone with DEFLATE, which browsers can decode natively.

| Rule, at 60,000 transfers per block | Bytes per transfer | CPU to store | CPU to verify |
|---|---|---|---|
| Compress every body of 512 bytes or more | 143 | 2.0 µs | 1.4 µs |
| Stop for a kind once one body fails to halve | 167 | 0.41 µs | 0.30 µs |
| That, and reuse execution's entries hashes | 167 | 0.17 µs | 0.26 µs |

A validator spends about 40 µs on a transfer, so the first rule would have been measurable, for a seventh of the space. The second still compresses repeated memos, and small blocks, which have one body per kind.
In a run with 2,000 new wallets/s and 4 + 4 validators, before the third step, the archive took 2.1% of a source validator's CPU samples and 0.4% of a destination validator's. The old event files were not profiled beside it.

The head stores each event's leaf under `entries_root`. Without that, one transfer's proof would decode its whole block; with it, 2.5 ms.

## Commits

The design omitted them. The released API returns signed headers of old blocks, though, also from a node that was rebuilt from a mirror. They became a second series of the same file format,
so blocks stay the same on every node, and a reader of history never downloads a signature.

## Slow mirrors

Hedging was rejected without building it: on a slow link of the reader's own, every large request would be duplicated. Each source gets 3 s, and only if all fail do the slow ones get 30 s.

## Migration

Converting at the start would stop a validator for as long as its history takes to copy. Treating unconverted heights as a gap would make it answer "pruned". It reads the old files in place until each block has moved.

## What real software found

- The SDK speaks HTTP/2 without TLS, which nginx does not. Range requests now use HTTP/1.1 there.
- A copy of a running node had a sealed segment that its manifest did not list yet. Sealing now writes the manifest.
- A start with the wrong genesis wrote a manifest that then refused the right one. The stored blocks now decide.

## The upgrade

`scenarios/upgrade.json`, scaled to 320 transfers/s each way on 7 + 7 validators, replaced release 0.3.0 one process at a time and then activated version 4. No slot was missed, no request refused, and all 123,124 transfers were credited.
Those stores were minutes old. The conversion of a large one has not been timed.

## Not done

- A validator still keeps its block log and transaction bodies for as long as its history. They are larger than the archive, and only syncing peers and `GetBlock` need them.
- Nodes compute hash files and seal trees only from headers that they have, and copy none. A validator that joined by a snapshot and has a retention therefore lacks old hashes, and a group of 64 that no single source has completely cannot be verified.
- A seal's tree is served only once some node has exactly the sealed blocks. If the chosen archive gains older blocks between the proposal and its execution, governance must seal again.
- `archive verify` does not check `batches/`, and a validator does not copy `batches/`.
- A mirror's tail is as old as the node's last checkpoint or sealed segment. It could sync on a timer.
- The outline of a large block computes the entries hashes that the archive already stores.
- Not measured: a real archive of 60 million transfers (the parts of a proof were measured separately), reads from a cold disk, a bucket, and a segment at 100,000 transfers/s. Power loss and a full disk were injected in a simulated file system; real processes were only killed.
