# Replay IDs: immutable runs, bucketed by expiry height

## Problem

Accounts have no nonce, so a ledger remembers each transaction ID until its `valid_until_height`. At 100,000 transfers/s
and the longest validity, that is 30 million IDs. The set is consensus state: it needs a digest in every block, and an
abandoned proposal must leave no trace in it.

## Options

- A Go map with an undo log cannot be read at an older version while a block executes. Not built.
- A Merkle trie hashes a path per ID, although nobody needs a proof of a replay ID. Not built.
- A sum or XOR of the IDs is an incremental digest, but collisions are feasible, so a peer could forge a snapshot. Not built.
- **Chosen:** one bucket per `valid_until_height`, which the ID covers, so a replay falls into the same bucket and
  expiry drops whole buckets. A bucket is a logarithmic number of immutable hash tables over 16-byte ID prefixes. Its
  digest is a running SHA-256 of those prefixes in execution order, cloned for each block.

A bucket of 1.2 million IDs takes 23 bytes per ID, none of which the garbage collector scans. By extrapolation,
30 million take about 700 MB.

## Changes

Recording the IDs was the longest sequential step of a large block. The table has six alternating runs of
`go test ./internal/ledger/replayset -run '^$' -bench . -cpu 8`, which adds and commits 1.2 million IDs, on a shared 32-core AMD
EPYC machine with a load average of 24 to 67.

| Version | Runs (ms) | Median |
|---|---|---|
| Insert into a table that doubles as it fills (commit `b6aeecc`, timed without its lookups) | 277, 238, 303, 372, 353, 297 | 300 |
| Append to a slice, and build the table once at its final size | 195, 167, 197, 239, 190, 189 | 192 |
| Also hash while the table is built (current) | 164, 172, 202, 224, 200, 170 | 186 |

The first change gains 36%. It is possible because execution has already rejected duplicates. The second was expected to
hide about 16 ms of hashing, but was slower in three of the six runs, so these runs do not establish a gain.
