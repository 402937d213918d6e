# The payment log and its index on disk

**Problem.** A validator must know forever whether a sender has used a payment ID. The budget is 60 bytes of disk per ID and 300 MB of memory for all of them.
Every payment is looked up several times, in the pool and in execution, and nearly all lookups are misses. A customer can search for keys with a common prefix.

All figures are from four cores that other jobs shared (load average 30 to 130 on 32 cores), so they are noisy. Cold means after `fadvise(DONTNEED)`; the
hypervisor may still have cached the data.

## The index

| 20 million IDs | Pebble, index only (commit cdf9542) | Sorted runs and one filter, with the log |
|---|---|---|
| Inserts per second, three alternating runs | 274k, 169k, 196k | 1,693k, 1,105k, 986k |
| Disk per ID | 25 bytes, so 49 with the log | 36 bytes |
| Memory | 280 MB configured | 59 MB |
| Miss, warm / cold, mean of one run | 8.4 / 27 µs | 0.45 / 1.1 µs |
| Hit, warm / cold, mean of one run | 8.6 / 32 µs | 13 / 122 µs |

Pebble had no write-ahead log, no compression and Bloom filters of 8 bits, and wrote 330 bytes per ID. It wins hits, because its cache holds half of this index and a hit
needs no second read. A block of 50,000 new IDs is all misses, which cost 0.42 s of CPU per pass with Pebble and 0.02 s with the filter. I did not run Pebble with 200 million.
Its compactions also need temporary space that I could not bound below the remaining 11 bytes per ID.

`store/keyindex` was not measured. It opens every run for each lookup, has no filter and no salt, and stops merging at a fixed level, all of which suit an index that expires.

I chose the runs. Entries are 12 bytes, a salted 56-bit fingerprint and a position. Whole records would save a hit's second read, but a merge doubles the index for a
moment: 24 + 2 × 24 bytes exceeds the budget, and 24 + 2 × 12 does not. One filter for all runs costs one cache miss, and a merge does not change it.
It is outside the Go heap, because the collector's headroom would multiply it. With 200 million IDs, two runs gave 36 bytes (42 and 45 sampled at the peak), 216 MB,
and warm misses of 1.0 and 0.8 µs. `docs/sizing.md` has the rest.

## The log

Segments are immutable page files, and the partial one is rewritten at each checkpoint, at most 3 MB. That needs no append, truncation or torn-write logic, and a segment is also the unit
of a download. Nothing is deleted when a start cuts the log back: later files are simply unverified, which is what lets a download resume.

A merged run can reach beyond the checkpoint. Discarding it would turn an unlucky restart into a rebuild of 85 s, so a run stores the hash after each of its segments and can be used in part.

## A wrong guess: hashing the whole log at every start

The first version recomputed the hash chain at each start. The benchmark's restart scenario then spent 4.1 s on 20 million IDs, and a ledger missed a slot.
Each segment now stores its end hash under one checksum with its records, and a start chains those hashes.

| Restore at a start | Recomputed | Stored hashes |
|---|---|---|
| 20 million, three alternating runs | 1.96, 1.59, 1.95 s | 0.72, 0.64, 1.02 s |
| 200 million, warm / cold, one run each | 16.8 / 16.6 s | 5.2 / 8.8 s |

This trusts a CRC against accidental damage, as the index always did. Records from a peer or the genesis, records that enter a rebuilt index, and the partial segment are still hashed.

## A lookup that cannot answer

Execution has no error path for a lookup, so one that meets damage waits for the repair. A panic could be recovered by a caller, and `runtime.Goexit` in a worker would let
its parent continue with a partial result. A waiting lookup can hold up a shutdown, so `validator.Run` returns an error after 4 s instead of waiting for it.

## Check with real processes

Four validators took 678,900 IDs in about 140 s, with 67,890 further submissions that repeated a random earlier ID. There were 24 rounds of `SIGKILL`: six of all four at once,
and three followed by a wipe and a snapshot. All four then reported the same 668,516 used IDs with the same sum of heights, and the receiver had exactly 668,516 units.
The other IDs had not been executed. This was a throwaway program; the repository's tests stop validators in-process and simulate power loss below the store.
