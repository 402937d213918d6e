# The final recorded check of release 0.4.0

## Problem

The [earlier recorded check](recorded-check-of-release-0.4.0.md) preceded the last fixes to the wait rule, the checkpoints, the disk reserve, the archive and `payout`. It also had no
Byzantine validator and no wrong clock. An independent tester (a model) repeated it with both, on d002d4b3 and on 826300eb. The only product change between those is a nil check in `chain.Unwrap`.
No run includes the later commits 7d4195df, which reverts a change of the checkpoints' timing, and d6e7d5c7, which changes the custody service.

## Method

| Tool | What it adds |
|---|---|
| The [promise checker](../docs/promise-checker.md) | Kills, pauses, partitions, wiped and rolled-back disks, set changes, forged relay messages and contested payment IDs. Only its port range was changed. |
| A second independent client, which shares no code with the product or that checker | Each host has an ext4 image that loses its unsynced writes, also just before a sync and with torn pages. It needs root and loop devices, so it is not in the repository. |
| A wrapper that starts the faulty validator of `test/faults` | Of each ledger's seven validators, one proposes wrong roots, forged signatures, redundant relay messages, withheld bodies and censored blocks. Four get a new clock skew at each start: one up to 2 h ahead, one up to 10 s behind, and two within 300 ms. |
| The [simulation](../docs/simulation.md) | SDK wallets, payouts and lying endpoints |

The second client checked the withdrawn order of a request. It now requires that each account's sequenced transactions execute as 0, 1, 2 and so on, however they were submitted, and that each payment ID
executes at most once. A second reader checked the new sequence rule. The client detected each of 18 corruptions of a record, among them a reversed block and a repeated payment ID.

## Results

The machine was shared, with a load average of 100 to 550, so the runs say nothing about latency. No run in this table violated a promise. A power loss hits from one host to all.

| Run | Commit | Validators, intervals | Faults | Transfers |
|---|---|---|---|---|
| Promise checker, 3,000/s each way | d002d4b3 | 7+7, 2 s and 12 s | 43, and 26 set changes | 1,646,112 acknowledged, 145,539 refunded, 5,970 payment IDs |
| The same at 1,000/s, with the wrapper | 826300eb | The same | 44, 32 set changes, 24 Byzantine proposals, 29 clock skews | 453,033 acknowledged, 40,799 refunded, 4,979 payment IDs |
| Promise checker, 500/s, upgraded from release 0.3.0 under load | 826300eb | The same | 41, and 30 set changes | 504,151 acknowledged, 38,821 refunded, 6,262 payment IDs |
| Second client, with the wrapper | 826300eb | 7+7, 0.5 s and 1 s | 21 power losses, 8 kills, 8 pauses, 8 wipes, 6 rollbacks, 100 Byzantine proposals, 99 clock skews | 185,342 credited, 3,970 refunded, 7,192 payment IDs |
| Second client | 826300eb | 4+4, 0.5 s and 1 s | 31 power losses | 181,808 credited, 3,906 refunded, 4,285 payment IDs |
| Second client, only the gateway fails | 826300eb | The same | 29 power losses | 31,052 credited, 608 refunded, 2,240 payment IDs |
| `payout`, whose host fails too | d002d4b3 | The same | 55 power losses | 2,200 rows arrived exactly once. |
| Only a minimal quorum returns | d002d4b3 | The same | 24 power losses | 189 arrived exactly once. |
| Set changes | 826300eb | The same | 19 power losses around 12 changes | 333 arrived exactly once. |
| Snapshot restores | 826300eb | 4+4, 0.25 s and 0.5 s | 79 power losses, 29 completed restores | The receiver has the sum of all 1,164. |
| The first start after `validator init` | 826300eb | 4+4, 0.5 s and 1 s | 21 power losses | None. The ledgers started each time. |

## The simulation

Seeds 1 to 1,000 each ran to their end once: 263 on d002d4b3 and 737 on 826300eb. **998 passed and two failed**, both on 826300eb. Neither was repeated or fixed, and their causes come from reading their logs and the code.

| Seed | Violation | Cause |
|---|---|---|
| 3 | A wallet made 39 requests, and the limit is 33. It verified its credit after 10.1 s. | All gateways crashed for 1.6 s, so the wallet watched a validator. A validator sends no receipt, so the receipt timeout started a watch at a second one. Both then looked up the batch and its proofs. The rule of 97821b87 has the same timeout. It is a [known issue](bugs/wallet-watches-two-validators.md). |
| 137 | The final audit began at height 18, and counted 3,265 of Kestrel's 3,267 packets. Every balance and outcome was right. | On an upgraded network, an audit [starts where a quorum has the blocks](../docs/upgrade.md#audits). The check's client listed no gateway, two of four validators pruned, and a wiped one had so far fetched only the blocks from 17 on. It is a [known issue](bugs/audit-skips-served-blocks.md). |

## Other runs that failed

**One run of the second client with the wrapper failed on d002d4b3.** A validator with a rolled-back disk was not ready within the harness's 90 s, because it synced about one block in 3 s.
The evidence points to the shared disk. Before that fault, both ledgers had slowed from about one block per second to one in 5 to 10 s. Opening a small store took 4 to 5 s, and tasks waited for I/O 92% of the time.
The simulation had written 40 GB to that disk, beside a full CI. All later runs therefore kept their files in memory, with the same limits, and the same scenario then passed. The slow disk was not reproduced by itself.

That run ended without a drain, so its record lacks the calls that were open. Its 215,603 credits and 4,858 refunds violate neither P2, P3 nor P5. The 180 unknown transactions and the 24,642 unsettled ones are all in the
last three blocks of Kestrel or the last one of Osprey. Its one gap in an ordered channel is such an unknown transaction, and the differing balances and supplies that were inspected are at those heights too.

The other failures were in the setup:

| Failure | Cause |
|---|---|
| No transfer was funded. | The images were smaller than the [disk reserve](../docs/storage.md#the-disk-reserve), so the validators refused payments. |
| A trial's transfers were never settled, and three runs could not listen. | Another process held a port, in the trial that of the only relayer. |
| The ledgers did not start from empty disks. | The scenario predates `validator init`. |
| Two scenarios stopped, and resumed watches were refused. | They used a command, a directory and the field `waited_ms` that no longer exist. |
| The harness's self-test kept an unsynced overwrite. | The kernel had written the page back by itself, while the disk was saturated. |
| The Byzantine proposer exited. | Its hook in `test/faults` assumes that the first pooled transaction is a transfer. The tester's copy skips other operations. |

A first snapshot run passed without any restore, and is not counted.

## Promises that no recorded check covers

P1 to P5, account sequences and one execution per payment ID each have a rule in both checkers. These promises have no rule in the runs above:

- Everything that the custody service promises. Its [independent test](custody-independent-test.md) is older than the last changes to its database.
- Two `payout` runs without `--ledger` choose one ledger, and a statement across lost blocks of an earlier protocol version is right.
- The accumulator, the head of the payment log, `archive verify`, and a retention that deletes a segment only once archives serve it.
- A frozen light client and its recovery, flow limits, k-of-n accounts, and the keys of retired validators.
- The disk reserve refuses only new payments, and a higher fee goes first.
- Safety against a validator that signs conflicting votes. The Byzantine validator here only altered its proposals.
- The brief's scale of 21 validators and 40 relayers. These runs had at most 7 and 4.

## The second reading

The tester also read the changes of logic since 97821b87, and found no fault in the product. For the wait rule, a random search tried 60,000 sets of two to seven operators that answer, fail, refuse or stay silent,
for ten virtual minutes each. The worst set caused 629 probes, and the longest time without a probe was 63.2 s. The rule of 97821b87 gave 651 and 64.0 s. The search covered only the Go rule, without receipts or proofs of absence.

| Changed test | Verdict |
|---|---|
| `TestFullRequestOfLargeBalanceProofsSucceeds` is skipped with `-short`. | `make test` still runs it. Only the race detector's run loses it. |
| The mock's `DateVotesLikeNextHeader` | As strict. No assertion changed. |
| The wait case "a wallet that has backed off still leaves a silent endpoint" | As strict. The silence still falls within a backoff. |
| `TestRetentionDeletesASegmentOnlyOnceAnArchiveServesIt` | 4c7380b1 no longer required height 1. Its author then restored that assertion. |

P1 to P5 have the same words as in release 0.3.0, and the rewrite of the trust model dropped no promise.
