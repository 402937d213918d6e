# Synced writes in series per height

## Problem

One slow disk in a quorum delays every block by the number of syncs that it performs in series. With 200 ms per sync, `scenarios/degraded_validators.json`
had a p99 of 16.1 s with two slow disks of seven, and 20.8 s with one in every quorum, where a Kestrel block came up to 6.1 s after its slot.
Reading CometBFT's state machine and our stores gave these counts.

| Step | Before | Now |
|---|---|---|
| Proposal | 3: log, signing state, log. The push could also wait for the state machine's mutex, which is held through the 3 syncs of the prevote. | 1: signing state beside the log. The push needs no mutex. |
| Bodies | 1 | 1, beside the proposer's signature, on the proposer too |
| Prevote | 3: log, signing state, log | 1: signing state beside the log and the block |
| Precommit | 4: log, locked block, signing state, log | 1: signing state beside the log |
| **Until a slow voter's precommit is sent** | **8** | **3** |
| Publication | 3: block store, log, block log | 2: block store, block log |
| After it | 1: CometBFT's state | 1 |
| Each absent proposer | 6, after the slot | 2, before the slot |
| Any time | CometBFT's sync of its log every 2 s, which blocks writes to it | Only for a message that has been unsynced for 2 s |

A slow voter needed 2.4 s per height, which is more than Kestrel's slot. It now needs 1.2 s. Three is the limit for this protocol: a prevote promises durable
bodies, and each of the two votes must be durable before it is sent.

## Why each change is safe

The rule is that whatever safety needs is still durable when a signature leaves the process. The signing state, its position and its lock are written as before.

| Change | Double signature | Lock | Confirmed block |
|---|---|---|---|
| No log sync after a signature | Only the signing state prevents one. It also has the last five messages, which a start sends again. | It is in the signing state. | Not involved |
| The log is synced beside the signing state | The same. A power loss can leave the signing state one signature ahead of the log, and that signature was never sent. | The same. `contradictsLock` enforces it without the log. | Not involved |
| The block is saved at its prevote | Not involved | A precommit still waits for that write. It goes to the slot that the current lock does not use. | Not involved |
| No log sync after a block | Not involved | That height is decided. | The block store and the block log are synced before the publication. A start writes the log's marker again. |
| A proposer syncs its bodies while it signs | Not involved | Not involved | Its prevote still waits for them. |

The first design never synced the log, because the tests already survive its loss. That is safe, but it can stall a ledger after a power loss from which only a
minimal quorum returns. A validator that skipped a step can no longer vote in it, so a peer in that step needs its logged quorum. And only a logged quorum of
prevotes releases a peer's lock on another block. `requiresLogFirst` keeps the log first in exactly those two cases. The log is also what lets a peer veto a restored
signing state, so every signature still waits for it.

Two syncs after the decision could go too. They delay only the slow validator's own answers, and the block log would then be able to outlive the block store, which
recovery does not handle. Syncing the bodies beside the prevote would let a start resend a prevote without them.

## Empty rounds before the slot

A height whose proposer is absent starts 750 ms early. The last precommit timeout of its empty rounds lasts until the slot, so the next proposer builds its block at
the usual time. Only timeouts change, so safety is unaffected. The lead is below the shortest propose timeout, so a validator of release 0.3.0 that these votes move to the
next round early still waits for the proposal.

## Measurements

On 12 cores of a shared machine, `degraded_validators` had a p99 of 14.03 s with two slow disks and 14.65 s with one in every quorum. The p99 from a Kestrel slot to its
commit was 0.93 s. A second run had 14.10 s, 14.62 s and 1.18 s. Both had the fewer syncs and the early rounds together. Their separate gains were not measured. The figures before the change are from another machine.

`site_cut_off`, with the batching client instead of wallets, had a p99 of 14.99 s around the cut and 14.26 s after it, and a maximum of 17.3 s.

In a power-loss run, each validator had its own ext4 image, which lost its unsynced pages, or a random part of them, at random times and just before syncs. Only a minimal quorum
returned each time. All 229 confirmed transfers arrived once, and the audit passed. `TestSignatureWaitsForOneSyncUnlessPeersCouldNeedTheLog` checks the order of the syncs.
