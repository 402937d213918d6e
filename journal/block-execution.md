# Block execution

## Problem

At 100,000 transfers per second, one Osprey block has 1.2 million transfers, and one Kestrel block delivers them all. The
block must be executed, committed and relayed in the 2 s before the next Kestrel slot.

Figures are from `GOMAXPROCS=8 go test ./internal/ledger -run '^$' -bench Block/zipf` on a shared 32-core AMD EPYC
machine: 5 million accounts, Zipf senders and receivers, and 360,000 transfers unless noted. Other jobs were running
(load average 20 to 150, except where "quiet"), so a difference under 10% means little. Variants ran alternately.

## Roofline

A transfer adds one Merkle node, about 90 bytes of events and 16 bytes of replay digest, and changes its share of the
balance trie. SHA-256 was about an eighth of the profile, so hashing alone would allow roughly 0.4 µs of CPU per
transfer. The measured cost is 2.5 to 3.2 µs. The rest is mostly cache misses (the trie, the overlay, the prepared
transactions) and allocation. That is still a small part of a source validator's 40 µs per transfer, so wall time
matters more than CPU time here.

## Prepare once, and execute a proposal once

Parsing, IDs, packet encodings and leaf hashes do not depend on state, and neither does a delivered batch's root. They
are computed on arrival. That keeps 1.5 µs per sent transfer and 0.6 µs per delivered packet (one core, quiet) out of
execution. It works because a packet's leaf has no sequence: its position in the batch implies it.

A proposer could select items and then execute them, but it cannot select without executing: whether a header is needed
depends on which messages apply. `Propose` therefore runs the messages against every valid candidate header, and removes
the unused heights afterwards. To make that equal to executing the final block, the light client drops old heights only
at the end of a block. The property test compares both results for every block.

## Senders are independent

The first version read the senders' balances in parallel and then ran one sequential pass. That pass was expected to be
cheap, and took three quarters of the wall time: the overlay and the replay table do not fit in the cache either.

A transfer's success depends only on its own sender, because a duplicate has the same sender too. The exceptions were
`Send`, `OpenChannel` and recovery, which could affect a later transaction of the same block. Treating them as barriers
would have let one `Send` per bundle serialize a block. Their effects now become usable in the next block. Clients lose
nothing, because admission checks against finalized state anyway.

| | Send, quiet, one run | Send, two runs | CPU per transfer | Deliver, two runs |
|---|---|---|---|---|
| Prefetch, then sequential (`dc93378`) | 338 ms | 325, 363 ms | 2.6, 2.8 µs | 160, 158 ms |
| **32 shards by address** (`085fa97`) | 174 ms | 225, 222 ms | 3.3, 3.3 µs | 98, 106 ms |

It costs up to a quarter more CPU, since each shard reads scattered transactions. In one more pair of runs, while the
machine's load was rising, the sharded version was the slower one (355 against 319 ms): it gains only if cores are free.

## Smaller changes, each by itself

Ranges cover three runs, or two where both are listed.

| Change | Measured | Before | After | Kept |
|---|---|---|---|---|
| A batch stores its fee sums, so a full acknowledgement reads no packet | Acknowledge | 68, 71 ms | 3.9, 4.4 ms | Yes |
| Index the replay IDs once per block (`d318f7c`) | Send | 225, 222 ms | 190, 205 ms | Yes |
| Siblings of the balance trie share an allocation | CPU of one garbage collection | 868 to 910 ms | 761 to 869 ms | Yes: within noise, but no more code |
| A directory of the trie's first 16 levels (`3523e57`) | Admission checks, one core | 501 to 533 ms | 390 to 420 ms | Yes |
| The same | Send | 235 to 266 ms | 238 to 255 ms | |
| Size the shard queues in advance (`ee55579`) | Send | 238 to 255 ms, 257 MB | 198 to 220 ms, 210 MB | Yes |
| Build the replay index on all cores | Send, 1.2 million | 591 to 658 ms | 542 to 582 ms | Yes |
| One allocation for a bundle's packet encodings | CPU of one garbage collection | 767 to 901 ms | 783 to 877 ms | No |
| `MADV_HUGEPAGE` on the Go heap | Send, CPU per transfer | 3.1 to 3.5 µs | 3.4 to 3.9 µs | No |

A profile of a multi-machine run suggested both rejected changes: garbage collection and trie lookups were stalled on memory. Removing
one small object per transfer changed nothing measurable. Huge pages saved about 10% in lookups and deliveries, nothing
in sends, and would need a goroutine that follows the heap's mappings.

## Result

| Block of 1.2 million, 8 cores | Wall time | CPU per transfer |
|---|---|---|
| Send | 542 to 582 ms | 2.5 to 2.7 µs |
| Deliver | 255 to 285 ms | 1.0 to 1.2 µs |
| Acknowledge | 13 to 15 ms | 0.015 µs |
| Refund | 432 to 512 ms | 1.0 to 1.2 µs |

These start from a freshly built trie, with nothing else in the process. A live validator shares its cores with
signature verification and garbage collection, and takes longer. Uniform traffic costs about twice the CPU of Zipf
traffic. A block of one transfer takes 0.21 ms both with no idle channel and with 100,000.
