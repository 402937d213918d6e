# Starting and restoring a large state

## Problem

With 100 million accounts, a validator should restart in 15 s and stay within 12 GB, and a wiped one should vote within 2 minutes. An independent tester (a model) had measured
a restart of 21 s and 8.9 GB. The limit is hashing: 4.9 GB of records, at about 1.3 GB/s per core, once for the trie and once more for a genesis file. The rest can be parallel.

Reading the code and a profile showed three causes.

| Cause | Change | Alternating runs on four cores of a saturated machine |
|---|---|---|
| A snapshot's records were validated and copied one by one on the reading goroutine. | It only assigns them to shards, and each shard's worker validates them. | 20 million accounts: 3.6, 5.8 and 3.4 s before; 2.4, 1.8 and 1.2 s after |
| The genesis accounts were read whole, and decoded and encoded serially. A validator starts from them until its first checkpoint, and after a wipe. | The file is streamed, and its chunks are converted concurrently. | 10 million accounts: 3.9, 4.4 and 3.7 s before; 1.8, 2.5 and 1.5 s after, with 15% more CPU time |
| A downloaded snapshot was built beside the state that it replaces, which doubles 6 GB. | Each shard shares its unchanged subtrees with that state. | Only a test with 200,000 accounts |

A first attempt at the genesis ran decoding and encoding as two pipeline stages. It took 2.6 to 7.4 s, because each stage still cost 200 ns per account.

## First measurements

One run each, with the batching client, on 12 cores of a machine whose load average was about 100. No validator reached its first checkpoint, so every start read the genesis.

| Run | p99 | Peak memory | Restart, until it votes | Wiped, until it is back |
|---|---|---|---|---|
| `large_state` at 8,000/s for 120 s, with the two-stage genesis reader | 14.08 s | 2.0 GB | 8 and 10 s | 14 s |
| `large_state_100m`, in which 99 million of the accounts had no keys and Osprey had one million | 14.06 s | 8.8 GB | 34 s, of which 30 s were the load | 17 s |

**The restart missed its target.** The same load took 16 s for the wiped validator, after the traffic had ended, so it depends on free cores. An idle machine was not measured.

## Reaching the limit

A profile showed that hashing was only a tenth of a load. Per account, it needs about 30 ns, and reading, copying and mapping new memory about 50 ns. A genesis file adds 30 ns for its serial hash, which
makes 3 s for 100 million accounts on any number of cores.

| Cause | Share of the profile | Change |
|---|---|---|
| Validation decoded each amount with a `protocol.Reader`, whose pointer writes pay the collector's barrier. | 18% | It checks the bytes in place. |
| The genesis decoded each account into 112 bytes of garbage, and encoded it again. | 23% | It copies the amounts' bytes, and sums short ones in 64 bits. |
| Each level of the trie scanned its records for the split. | 6% | One table of offsets, and a binary search |
| Each read of a checkpoint allocated its buffer. | Not measured | A pool |

The changes were timed only together. No stored format changed, and a load still checks every page's checksum and recomputes both roots.

| `BenchmarkLoadState`, CPU ns per account | Genesis | Checkpoint |
|---|---|---|
| Before: 10 million accounts on two shared cores, three alternating runs | 740, 623, 619 | 343, 331, 321 |
| After | 246, 261, 226 | 154, 174, 172 |
| After: 100 million on twelve cores without other work | 313, in 4.8 s | 233, in 2.6 s |

Twice the limit remains. It is the allocation and the marking of 18 million small objects. Slabs would avoid both, but one unchanged leaf would keep a whole slab alive, so they were not built.

| 100 million accounts, of which 2 or 5 million had keys; one run each, with files in the page cache | Result |
|---|---|
| One validator, on twelve cores without other work: start from the genesis, and replay of 4.5 million operations | 8.1 s, of which the replay took 2.2 s |
| The same validator before that, at 30,000/s each way | p99 14.10 s; 9.5 GB |
| Four validators at 1,500/s each way, on 19 cores with a load average of 70 to 140 | p99 14.02 s; 7.9, 9.2, 8.0 and 10.4 GB |
| In that run, a restart from a checkpoint of 4.9 GB, until the validator may sign | **19.2 s**, of which 16.6 s were the load and the replay |
| In that run, a wiped validator, until it may sign | 42.5 s: 16 s for the genesis, 20 s for the snapshot, and 6 s for later blocks and the fence |

That run's build wrote one checkpoint at a fixed height, which the load would not have reached. **The restart met its target only with free cores.** It needs about 25 s of CPU time, and 4 s more per million replayed operations.

## Limits

- A restart from a checkpoint replays up to 11 million operations. At the rate above, those add 5.4 s on twelve cores.
- A cold disk must read the checkpoint at 500 MB/s or more to stay within 15 s. That was not measured.
- Sharing saves nothing where accounts have changed. A validator that has missed changes to most buckets, or starts from a large genesis that is that old, needs twice the state while it downloads, which exceeds 12 GB.
