# Bounding the memory of a balance for chosen addresses

## Problem

An independent tester (a model) paid 1 unit to groups of 17 addresses that differ in their last byte. Three million such
sends took every validator from 0.5 to 4.9 GB, permanently. A leaf holds 16 accounts, so each group forced about 140 inner
nodes with one empty child. [balance-trie.md](balance-trie.md) had listed that as a cost, and had not multiplied it by the
rate at which one key can pay. A receiver needs no key, so a customer chooses all 160 bits.

The root, the proofs and the snapshot are consensus or stored formats, and had to stay byte-identical.

## The worst case

Path compression alone looked sufficient, and is not. Take one group, and pay one more address for each level above it,
which differs from the group in that bit only. This "comb" has no empty child to compress, and one leaf per account. It
measured 167 bytes per balance: a pair of 72-byte nodes and a record in a 32-byte allocation.

Without empty children, a binary tree has fewer inner nodes than leaves, so the comb is the worst case. A balance then costs at
most one pair of nodes and its record.

| Option | Bytes per balance in the worst case | |
|---|---|---|
| No compression | 1,215 (measured) | |
| Compression, with the 72-byte node | 176 (computed) | Above the limit of 150. |
| Compression, with a string for the records | 160 (computed) | |
| **Compression, with one untyped pointer and a packed count and size: 48 bytes** | 128 (computed), 125 (measured) | It needs `unsafe` in four lines. |
| Hashing the address before it selects a path | Not built | It changes the root, and old versions would need the old trie. |

A larger amount makes the record larger. The bound is 144 bytes below 2^192 base units (142 measured). With larger amounts
in every account it is about 151 (computed), which needs a denom with such a supply.

The top 16 levels are not compressed, because the directory points into them. They cost at most 7 MB in all.
A node stores no prefix: the bits of a chain come from any account below it.

## Measurements

`go test ./internal/ledger/bank -run '^$' -bench ChosenAddresses -benchtime 5x` on 4 cores of a shared machine with a load average
of about 60. The state has a million accounts, and a block has 36,000 credits. Ranges cover three alternating runs, in ms.

| Addresses | Version | Heap per account | Block to new accounts | Block to existing accounts | Restore |
|---|---|---|---|---|---|
| Random | old | 40 | 30 to 60 | 31 to 51 | 88 to 158 |
| | new | 35 | 32 to 38 | 27 to 34 | 93 to 110 |
| Groups of 17 | old | 1,215 | 42 to 75 | 697 to 1,054 | 1,552 to 2,098 |
| | new | 40 | 26 to 31 | 108 to 128 | 232 to 243 |
| Combs | old | 167 | 18 to 31 | 120 to 207 | 253 to 399 |
| | new | 120 | 19 to 22 | 122 to 147 | 238 to 270 |
| Groups with one first byte | old | 1,147 | 45 to 55 | 737 to 762 | 5,237 to 5,709 |
| | new | 38 | 29 to 34 | 108 to 127 | 328 to 387 |

The last restore took 1,013 to 1,530 ms with compression alone, because the builder used one core per first byte. It now also
divides a large subtree. A snapshot has 25 to 29 bytes per account for every pattern, as before.

36,000 uniform payments among 5 million random accounts took 59 to 85 ms against the old 63 to 67 in those runs, which suggested a
slowdown. Six further alternating runs gave 55 to 66 ms against 67 to 90, so the difference is within this machine's noise.

On a devnet, 510,000 of the tester's sends left four validators with 853 to 901 MB resident in release 0.3.0, and with 369 to 435 MB now.
One validator's heap was 749 MB and 164 MB. Each is one run, measured 5 s after the load, and includes garbage.

## What remains

The root still needs one hash for each level of a chain, so a block that touches many chains costs about four times a random one,
and their proofs have 5.4 KB instead of 0.9 KB. Only a new protocol version could change that.
