# Protocol tree: a crit-bit tree instead of IAVL

## Problem

Commitments and receipts need ICS-23 membership and non-membership proofs. The tree holds only batches in flight and
one entry per channel end, so IAVL, the usual choice, is fast enough. Its model is what does not fit:

- IAVL has one mutable working tree. A validator executes several proposals on one parent and keeps their results.
- An IAVL root depends on the order and version of every write, so a snapshot must carry the tree's shape.
- Old versions must be pruned explicitly, while queries may still read them.

## Options

A persistent crit-bit tree, hashed as `ics23.TendermintSpec` prescribes, has none of these properties, and the stock
ICS-23 verifiers accept its proofs. A sparse Merkle tree over hashed keys (`ics23.SmtSpec`) was not built: it loses the key
order, and with it the prefix scan that lists batches without visiting idle channels.

Three alternating runs on a shared 32-core AMD EPYC machine with a load average above 60. The crit-bit rows are from
`go test ./internal/ledger/statetree -run '^$' -bench . -cpu 8`. IAVL v1.2.9 ran the same operations, with `SaveVersion` on its
in-memory database, in a program outside this repository. Proofs alternate between membership and non-membership.

| Tree | Keys | Block of 100 inserts and 100 deletes | Proof | Mean proof size |
|---|---|---|---|---|
| IAVL | 1,000 | 1.96 to 2.72 ms | 30 to 40 µs | 780 B |
| IAVL | 100,000 | 2.55 to 3.31 ms | 51 to 65 µs | 1,240 B |
| **Crit-bit** | 1,000 | 0.11 to 0.27 ms | 6 to 10 µs | 711 B |
| **Crit-bit** | 100,000 | 0.16 to 0.20 ms | 11 to 15 µs | 1,128 B |

## Decision

The crit-bit tree, for its immutable versions and history-independent root. The 2 ms that it saves per block do not show
in a transfer's latency. The price is our own proof generator. Property tests check it against the ICS-23 verifier,
including that no pair of genuine membership proofs shows a present key as absent.

The tree is not balanced. That is safe only because the ledger assigns channel IDs and batch indexes consecutively, so a
user cannot choose a key, and the depth stays far below the ICS-23 limit of 128.
