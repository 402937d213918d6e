# Who is refused, and who pays for failures

Scenario figures are single, shortened runs on 7+7 validators with 200,000 accounts. The 32 cores were
shared with other work.

## Problem

Release 0.1.0 refused whole requests, first come first served, and charged failing transactions to the
validator that forwarded them. One account that overspent through several validators made their peers drop
those validators' bundles, which raised other users' p99 from 13.9 s to 24.8 s. A gateway makes it worse,
because all its customers share one address and one request. With version 2 blocks and the old pool, the six
hostile customers filled every block: on 4+4 validators, Osprey took up to 2.3 s from slot to commit, and
honest p99 was 16.8 / 26 s (from Kestrel / from Osprey).

## Failures

| Option | Result |
|---|---|
| Excuse a peer for what an honest validator could have admitted | Not built. A Byzantine validator with one funded account could then send unlimited failing transactions. |
| Check the state before the signatures, and pool only the executable part of a failing bundle | Chosen. In the unit test, 20 bundles with 4,095 failing transactions and one honest one cost 4,116 signature checks, and all 20 honest ones execute. |
| Charge the sender for every failure seen | Built, and wrong: one validator could throttle an exchange by replaying its expired transactions. Only a transaction that this pool had reserved counts now. |

## Refusals

A threshold on one token bucket, higher for heavier senders, was rejected on paper. Seven validators admit
a heavy sender at the same moment and learn of it up to 192 ms later, and that overshoot is as large as the
gap between the thresholds. One bucket per weight class, charged only by that class and lighter ones, has no
such race.

That alone would still let one paying account fill every block, and an adaptive limit reacts only after a
late block. Senders above 1/16 of the ledger's rate therefore share a quarter of it. The price is that one
honest sender sustains at most 10,000/s at the default parameter, after a burst of 40,000.

## Late blocks

[mempool-admission.md](mempool-admission.md) rejected this signal, because a dead proposer or a partition also
makes blocks late. But neither can make a block early. Each block estimates the rate at which it would have
taken 500 ms, and the limit is the highest estimate among enough blocks to include an honest proposer's. Blocks
below 5,000/s lower nothing, and raise the target if even they are slow. The counterparty's headers feed a
second estimate, since its blocks deliver the transfers. A slow disk and faulty proposers were only simulated
in the unit tests. The first late block of an overload is not prevented.

## Results

| Run | Load average | Refused | p99 (s) | Peak resident |
|---|---|---|---|---|
| `hostile_customers`, 48 s, with `heavy_reads` crashed | 40 | no honest transfer | 14.17 / 14.05 | 619 MB |
| `hostile_customers`, 48 s, all six | 108 | no honest transfer | 14.52 / 14.18 | 915 MB |
| 80,000/s for 24 s from each ledger, default settings | 88 | 51% | 15.71 / 15.29 | 1,127 MB |

The last run misses the 14.8 s that was its aim. The pool admitted about the ledger's 40,000/s throughout, and an
Osprey block took up to 1.1 s from slot to commit. Each direction had only two Osprey blocks, which is too few
for the delay limit, so the run says little about that limit. A longer one on an idle machine is still needed.

A pooled transfer retains 487 bytes (650 before), all in per-bundle arrays: `BenchmarkSubmit -cpu 1`.
