# Repairing lost bundles

## Problem

A validator sent each bundle once, and three rules sent it again: after a reconnection, after two blocks without it, and after one block if
a client had submitted it again. The last two act only once a slot is missed, which costs 12 s on Osprey. Two cases needed more.

| Case | Evidence | Slowest transfer |
|---|---|---|
| A resumed validator checked the bundles that peers sent on reconnection against its old state, trimmed them, and proposed without them. | a trace of single transfers | 33 to 37 s |
| A proposer was cut off from the validator that sealed a bundle, and nobody forwarded it. | inferred from logs | 27 s |

## Options

| Option | Result |
|---|---|
| Hold bundles for up to 4 s while the tip looks old | A prototype ended the first case in one run, which proved its cause. It fails when catching up takes longer, and does nothing for a cut link. |
| Forward every body to every peer | Not built. It multiplies the largest traffic by the number of validators. |
| Send all pooled digests five times per second | Not built. With 21 validators that each seal at every flush, it is about 4 MB/s per validator at the end of an Osprey slot. |
| Put the sender's height in the bundle message | Not built. Release 0.2.0 would misread it, and it repairs only the first case. |
| Announce everything after a block or a connection, and only additions in between | Chosen. It costs about 35 bytes per bundle and peer. |

A validator cannot tell that its state is old: after a pause it still believes that it is ready. So it does not try. It checks a bundle at once,
and remembers the result only for that height. Once its height equals a peer's, whatever that peer has and it lacks is fetched and checked again.

A fetch waits 200 ms after the announcement, and for as long as the verifier is behind, because the bundle is then usually on its way. Without that,
an overload would fetch copies of its own backlog. These two rules are reasoned, and their gain was not measured.

The announcements also tell a proposer what each voter has. It leaves out a bundle with which too many voters would exceed their
[limit of unexpected bytes](proposal-budget.md), so a peer that sends large bundles only to the proposer no longer costs it its round.

Relay messages had the same gap on a cut link. The simulation found that separately.

## Account sequences

| Option for a sequence whose predecessor is pooled in another bundle | Result |
|---|---|
| Refuse it until the predecessor executes | Not built. A sender with one transaction per request would get one per block. |
| Copy the predecessors into the new bundle | Not built. The bytes grow with the square of the count. |
| Accept it, and propose its bundle after the predecessor's | Chosen. If a peer receives the two bundles in reverse order, the later one can still wait a block. |

## Mistakes

- The prototype that deleted the order rules also deleted their field of the bundle message. A validator of release 0.2.0 would have banned every upgraded peer.
- Disabling 20 mechanisms in turn, here and in the gateway, left the tests passing twice. One test never sent an inventory of the old height, so it
  did not need the complete one after a block.

## Results

One run each on a 32-core machine. `paused_proposer` ran beside the first two. These include the deletion of the order rules and the SDK's new retry rule, so
they do not give the exchange's own gain. No run had a rejected proposal.

| Scenario | p99 (s) | Maximum (s) | Missed slots |
|---|---|---|---|
| `slot_edges` | 14.38 | 14.49 | 0 |
| `cut_links` | 14.38 | 14.77 | 0 |
| `paused_proposer` | 14.06 | 15.07 | 0 |
| `wallet_faults` | 14.28 | 15.47 | 924 of 359,389 on Kestrel, not traced; 0 on Osprey |

At a tenth of its rate, `wallet_faults` missed no slot, so those misses depend on the load and not on the faults alone.

## The missed slots of wallet_faults

A build that logged each transfer's signature, flush and acceptance ran the scenario's faults in two halves of 63 s, three times each, at the full rate on 32 cores.

| Time that the virtual CPUs waited for their host | Missed slots | Maximum (s) |
|---|---|---|
| 2, 16, 19 and 30 s | 0 | 15.07 to 15.41 |
| 126 s | unknown, because the analysis script failed | 15.50 |
| 250 s | 892, all on Kestrel | 15.80 |

All 892 missed a slot 2 s after an Osprey block, which releases 18,000 wallets on the same machine. They had started 1.0 to 1.7 s before that slot, and
none had connected and signed until 0.08 s before it. The gateways' median time from flush to acceptance stayed near 30 ms. So CPU time is short before
the submission, and no pool lost anything. Nothing was changed. On a machine with other heavy work, signing took 5 s and the run collapsed.

## Proposers that have just returned

In simulation seed 855 a proposer caught up, but its 200 ms wait for bundles in transit outlasted the slot. Voters accepted its block, because only the one
that had sealed the missing bundle held it 1 s before the slot. They now record due work 0.9 s before it, after the last flush that the target covers, and
announcements that end a silence are fetched at once. The two changes were only run together.

Seed 40 isolates a proposer for 1.7 s. TCP resumes each direction of each connection at its own time.

| Change, in addition to those above it | Failed runs | Trace |
|---|---|---|
| None | 2 of 9 | |
| Both changes for seed 855 | 4 of 31 | The control connections worked from 52.8 s, but the requests left on the bundle connections at 54.0 s. |
| Request on the control connection; the supplier sends bundle messages and waits for a ping behind them | 5 of 90 | The first fetch arrives. The pong is stuck, which blocks a second. |
| Wait for that ping only as long as the bytes take at 100 kB/s | 0 of 60 | |

Without the ping, a slow receiver would fill every peer's socket buffer with copies. A proposer can still omit up to an eighth of the due work
if all its inbound bundle connections are stuck, or if it needs more than one large fetch per peer.

## Rules that no test needed

Of 13 more rules of the submission path that were disabled in turn, nine left their package's tests passing. The SDK's rotation after an overruled
rejection was deleted, since each slot rotates anyway. The rotation among the destination's validators was added for a failure of the simulation, and stays. The other seven got tests.

## Three full runs of wallet_faults

Two runs of `547301c`, each on a fresh machine, had maxima of 15.60 and 15.40 s and missed no slot. One of `a9f9a82`, on another machine, had 17.99 s and missed 1,764 Kestrel slots.
Its slowest transfer was credited on time, at 48.40 s, and its wallet verified that at 52.06 s. The delay was not traced further.
