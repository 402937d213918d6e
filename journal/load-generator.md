# Load generator and outcome tracking

## Problem

The harness has to offer 100,000 individually signed transfers a second from 5 million accounts, follow 60 million of
them to an outcome, and keep its own cost out of the latency. It also has to count correctly while the validator that
accepted a request is killed, paused or partitioned.

All figures are single runs on a shared 32-core machine that was running other clusters, unless stated.

## Signing

`go test -bench SignTransfer -cpu 1 ./internal/bench/accounts`, three alternating runs:

| Option | µs per transfer | Memory for 5 million accounts |
|---|---|---|
| Derive the key for each transfer | 37.4, 32.0, 26.9 | none |
| **Cache public keys, hash the seed on demand** | 19.8, 17.2, 14.6 | 160 MB, no pointers |
| Cache whole private keys (not built) | | 440 MB by calculation, 5 million pointers to scan |

The cache alone saves 46% of the signing time. Signing before the run was ruled out: a timeout height depends on the
destination's tip at signing, and a voucher return on an earlier credit.

Nonces are now consecutive, so a nonce's point costs one addition instead of a scalar multiplication, and 64 points share one inversion. The signatures
are valid and distinct, and a validator does the same work for them. They reveal the keys, which are public anyway. Signing takes about 1.3 µs in a profile
at 100,000/s. In three alternating runs of `ceiling_one_machine`, the whole harness used 226 to 235 CPU seconds, against 367 to 387 at `d6c8133`; that includes other changes.

## Tracking

Polling each transfer's status was ruled out by arithmetic: it needs at least one proof per transfer, which would load
the validators more than the transfers do. The harness downloads each block's events once instead, verifies them, and
takes the credit time on arrival, before any bookkeeping. A saved transfer costs about 48 bytes until it is settled.
It holds a keyed 64-bit digest of the signed packet instead of the packet.

The two ledgers' blocks arrive independently, so a credit can arrive before its send. Instead of making three checkers
accept any order, the follower holds a block back until the other ledger has reached that block's light client height.
The cost: if the harness loses one ledger just before a block that the other ledger has already verified, bookkeeping
for both waits. Arrival times stay exact for the 64 blocks that the queue holds.

At 100,000/s for 24 s in each direction, with 5 million accounts and 2+2 validators, all 4,804,536 transfers were
credited. The generator's lag was 52 ms at p99. The harness used 237 CPU seconds and 2.7 GB, including key derivation,
the genesis files and the audit. From a block's commit to its verification by the harness took up to 0.5 s on Kestrel
and 0.9 s on Osprey. That time is part of the reported latency, and the report shows it as `commit_to_client_ms`.

## When to resubmit

An accepted request is lost if its validator dies before passing it on. A fixed timer is either too slow for 2 s blocks
or resubmits everything on 12 s blocks. Resubmitting whatever a block lacks would double the load exactly when blocks
are full. The harness resubmits a request only when a block includes one that was accepted at least 250 ms later, or
includes none of its requests at all. Neither alternative was built.

| Run | Transfers | Failed requests | Resubmitted requests | Lost |
|---|---|---|---|---|
| 100,000/s, no faults | 4,804,536 | 0 | 0 | 0 |
| `validator_faults` | 721,036 | 163 | 7 | 0 |
| `ledger_outage` | 900,088 | 6,068 | 516 | 0 |

## When a rejection is final

A client can be sure only after `valid_until_height`, two minutes later, which would make every trace with an unfunded
row wait that long. The harness knows more than a client does: it is the only holder of the signed bytes. If every
validator that saw them refused them, the rejection counts at once. If any accepted them or failed to answer, the
harness waits for expiry. Should a transfer counted as rejected be executed anyway, `run` reports a violation.

## Mistakes

- The first block timings included blocks from before the harness was following the ledgers, and showed a
  `commit_to_client_ms` p99 of 10 s. They now start with the load.
- The first version set the genesis time to the present and then waited a whole Osprey interval for the first block.
  The shared genesis time now lies a few seconds in the past, which changes no phase between the ledgers.
- The drain ended as soon as the last receipt was pruned, which in a very short run could leave `pruned_timeout` no time
  for an attempt (found by reading the code, not in a run). The drain now waits briefly for behaviors without one.
