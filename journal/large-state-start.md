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

## Measurements

One run each, with the batching client, on 12 cores of a machine whose load average was about 100. No validator reached its first checkpoint, so every start read the genesis.

| Run | p99 | Peak memory | Restart, until it votes | Wiped, until it is back |
|---|---|---|---|---|
| `large_state` at 8,000/s for 120 s, with the two-stage genesis reader | 14.08 s | 2.0 GB | 8 and 10 s | 14 s |
| `large_state_100m`, in which 99 million of the accounts had no keys and Osprey had one million | 14.06 s | 8.8 GB | 34 s, of which 30 s were the load | 17 s |

**The restart missed its target.** The same load took 16 s for the wiped validator, after the traffic had ended, so it depends on free cores. An idle machine was not measured.

## Limits

- A restart from a checkpoint also replays up to 11 million operations, which was not measured at this size.
- Sharing saves nothing where accounts have changed. A validator that has missed changes to most buckets still needs twice the state while it downloads.
