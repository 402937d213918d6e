# The recorded check of release 0.4.0

## Problem

This release rebuilds the wallet path, cuts the synced writes before a vote from eight to three, moves history into an archive, orders blocks by fee and limits
catch-up work. The [promise checker](../docs/promise-checker.md) does not use the Go SDK or operator keys, and its kills keep unsynced writes, so it cannot see
a fault in most of those changes. An independent tester (a model) therefore recorded what clients sent and received while nodes failed, and checked the records.

## Method

| Option | Result |
|---|---|
| Port an earlier independent client, which speaks protocol version 2 and checks the withdrawn order of a request | Not done. The promise checker already has an independent version 4 client, which checks the order of account sequences. |
| Give the promise checker's processes disks that lose power | Used. It checks the wire protocol and set changes, without the SDK. |
| Record real SDK wallets, and check them against a separate model | Used. It checks what a program gets back. |

Each validator and gateway had its own ext4 image. A power loss stopped the process at a random time or just before a sync, and replaced the image by what had reached it.
In half of the cases a random part of the dirty pages reached it first, and some restarts lost power again. Neither harness is in the repository, because both need root and loop devices.

The SDK runs had three gateway operators with keys, two relayers, and a TCP proxy on each link between servers. Two thirds of the wallets, new or online, listed only the gateways.
The others also listed validators, had no operator keys, or listed only validators. No wait had a deadline. The load had these parts:

- Transfers, returns and sends with and without payment IDs, with the default fee and with up to 128 times the lowest, and with timeouts from one block to ten minutes.
- Up to three wallets per payment ID, which repeated it, raised its fee, paid something else, cancelled it or looked it up.
- Ordered channels, runs of account sequences in random order with one contested number, and bursts without a wait.

The faults were kills, pauses, partitions, wiped and rolled-back disks, and halts of 37 s or more. Power failed on one validator, on a ledger of which all or only a minimal quorum
returned, on one or all gateways, on all hosts, and while a segment was sealed. The validators' only modification was a log line for each signature that left the signer.
That shows a double signature even if every peer has lost the first vote.

## Results

The runs were on four cores of a shared machine. None violated a promise.

| Run | Commit | Validators, intervals | Faults | Executed transactions | Power losses |
|---|---|---|---|---|---|
| Promise checker | c9b273d0 | 7+7, 2 s and 12 s | 36 | 186,297 transfers | None |
| The same with power loss | c9b273d0 | 7+7, 1 s and 2 s | 62 | 136,225 transfers | 74, of one host each |
| SDK | c9b273d0 | 4+4, 0.5 s and 1 s | All kinds | 12,837 | 33 |
| SDK | 4200419d | 7+4, 2 s and 12 s | All kinds | 35,983 | 19 |
| SDK | 4200419d | 4+4, 0.25 s and 0.5 s | Power loss, seals and replaced disks | 15,989 | 80 |
| SDK | 4200419d | 4+4, 1 s and 2 s | One gateway at a time | 4,352 | 5 |
| SDK | 9bb8dd74 | 4+4, 1 s and 2 s | Halts of Kestrel | 4,640 | 2 |
| SDK, demand above the ledgers' 100 per second | 9bb8dd74 | 4+4, 0.5 s and 1 s | All kinds | 21,449 | 36 |

The six SDK runs had 18 halts and 32 power losses at a seal. Together they gave these counts.

| Promise | Checked |
|---|---|
| P1, P2, P5 | 83,936 saved transfers equal their signed bytes, and each ended one way: 79,685 acknowledged and 4,251 refunded. |
| P3 | Escrow and vouchers equal the model's at every height, and vouchers never exceed a concurrent escrow. |
| P4, account sequences | 15,987 ordered packets and 739 sequenced transactions are in order. |
| A payment ID executes at most once | 11,945 IDs were used. 5,725 IDs had several signed transactions. |
| No double signature | 41,866 signatures |
| No confirmed block or history is lost | Every tip that a node served is in the final history. Each node then served every block with equal events. All 69 audits passed, and `archive verify` found no fault in any URL or directory. Four directories had had no sync yet, and so no block. |
| A result is never wrong | 45,936 reported states, with their heights and payments |
| Every wait ends | All 48,786 calls returned. |

In those runs the kills before a segment's rename never triggered, because the trigger named only the partial file. A seventh run also named the sealed one, and cut the power
just before the rename at ten seals of validators and gateways. Its 2,459 executed transactions violated no rule either.

With faults of one gateway at a time, 99% of the waits returned within 1.8 s of their block. With overlapping halts and power losses, 42 of all 28,624 waits returned more than 45 s
after their block, and the latest after 110 s. Each of those that was inspected spanned an outage. Their delays after the outage were not traced to a cause, but agree with the
[delays of up to 32 s](../docs/wallets.md#when-something-is-late) between attempts. A wait whose transaction loses a contested account sequence often ends only at its expiry.

## After the changes to waits, sockets and archives

The tester repeated the SDK run at 1110dd97, with 4+4 validators, intervals of 0.5 s and 1 s, and three cores of a shared machine. It violated no rule. It had 38 faults, among them
six halts of 37 s and 29 power losses. Of 7,744 executed transactions, 6,780 were transfers: 6,268 acknowledged and 512 refunded. All 6,429 calls returned.
Eleven of 3,738 waits returned over 45 s after their block. The twelve late waits that were inspected, with delays from 40 s, each spanned a halt.

Two further checks used real programs.

| Check | Result |
|---|---|
| Deliveries beyond their old share of a block, on protocol version 3, with two validators of release 0.3.0 and two new ones | A new validator proposed 13,114 deliveries in 11.2 MB, where the share of 0.3.0 is 6.9 MB. All four finalized that block, and none rejected a proposal. |
| Statements of six ranges through a proxy that served missing, truncated, forged or swapped balance snapshots, those of another ledger, or false heights. The build had a period of 20 s. | Each statement equalled the one without snapshots, and so did the REST balances with damaged snapshot files. An only archive that listed a snapshot and never sent it delayed a statement by 33 s. |

## Can the check fail?

A build without the sync of the signing state halted both ledgers within the first power losses, and failed the check. Seven edits of a record were each detected: a wrong state, a
missing result, a repeated payment ID, a wrong account sequence, a lost credit, a different tip and a double signature.

Two rules of the first version were wrong. One expected `not_included` only after the expiry, although a used account sequence also ends the validity. The other expected blocks
in an archive directory that had had no sync yet.

## Not covered

The SDK runs have no Byzantine node, forged proof, set change, retention, upgrade or TypeScript client. The promise checker has forged proofs, set changes and retention. No rule checks that a higher fee
goes first. ext4 commits directory changes in order, so a missing directory sync would rarely show.
