# What the archive replaced, and which targets it meets

The [format](archive-format.md), the [gateway](gateway-is-an-archive.md) and the [clients](clients-read-archives.md) were built first. This entry records the remaining decisions, and the state of each goal.

## Wrong or refused answers

**Retired keys, offline.** `TestKnownBugOfflineProofAcceptsRetiredKeys` violates no assumption of release 0.3.0's trust model: a network file from before the retirement is still authentic, and retired keys
may leak once the other ledger has passed the change. The verifier's file and proof are exactly those of a network whose set never changed, so no rule can refuse one and accept the other.
A countersignature of the other ledger would only move the problem to that ledger's retired keys. The issue stays open.

**A refund whose batch is lost.** Such a settlement can only add to a balance. Going back from proven balances without it therefore overstates the opening balances by exactly what it paid.
If the result is zero, or equals balances that the caller proved earlier, it paid nothing, and the statement is complete. The SDK applies both rules, and the gateway the first.
Neither applies across protocol version 1, whose unknown fees could cancel a refund, nor to a settlement after the balance snapshot that a statement starts from.
An account that had funds at the start and has no earlier proof is still refused, and `TestKnownBugRefundOfAPrunedBatchBlocksOtherStatements` now uses one. Its refusal now costs a read of its whole range.

**A statement without a start, after blocks of version 4 were deleted.** The error did not name a height. It now ends with the exact `--from`: the start of the newest range that the endpoints and mirrors claim together.
That is only a hint, so it needs no proof.

## Code for old gaps

| Part | State | Reason |
|---|---|---|
| Backfill ranges, pins, the exchange's skipping of gaps | Deleted earlier | |
| A gateway's copy of old blocks and batches, and its decision that they are lost | Moved to `internal/migrate/oldgaps`, behind `RunPass` | Only a network that began before version 4 needs it. |
| The search for a gap's end | Moved to `internal/migrate/gapsearch`, as a pure function | `FindGap`, `FindOldestHeight` and `FindOldestHeightFrom` are documented in 0.3.0, so their requests stay in the SDK. |
| Reading, serving and checking `batches/` | Stays in the archive and the index | Gateways of 0.3.0 stored such copies, and they are the only record of some refunds. |
| `GetSentBatch` | Stays | On version 4 too, a relayer and the cause of a decline read an unsettled batch with it. |
| Reading the header `Proofrelay-Upstream-Failed` | Stays. Nothing sends it any more. | During an upgrade a new client can meet a gateway of 0.3.0. Without the check it would take a block that is still to be copied for a permanent gap, and skip its deposits. |

## Missed figures

**Proof size.** With 21 validators and a full batch, an anchored proof has 7,059 bytes, and 3,332 more for each set change since the genesis. A refreshed network file needs none of those before its checkpoint.
Omitting them was built and measured: the file then had 7,059 bytes. It was not kept, because a recipient with an earlier network file could then not verify a genuine payment, which was a known issue of 0.3.0.
A proof therefore exceeds 12 kB from the second change on.

**Indexing while copying.** In a profile of the whole of `BenchmarkHistory`, Pebble's flushes and compactions took 24% of the CPU time, and building the keys 13%. One processor fills and commits each sorted batch, so
preparing the next group meanwhile was tried, with 4 million transfers and the serving gateway on other cores:

| Copied transfers/s, alternating runs | 1 | 2 | 3 |
|---|---|---|---|
| Unchanged | 268,000 | 165,000 | 403,000 |
| Two groups at a time | 256,000 | 182,000 | 229,000 |

Other work kept the load average between 80 and 114, so these runs show neither a gain nor the limit. The change was dropped, and the earlier 411,000/s stands.

**Size at 24 transfers/s.** The two ledgers make 0.58 blocks/s, and a commit of 21 validators takes 2.9 kB. That is 70 bytes per transfer on top of 263, and an idle ledger pays it too.
By the same arithmetic, keeping only 15 of the votes would save about 15 bytes of the missing 43, and the median time of those votes would change. It was not built.

## State of each goal

| Goal | State | Evidence |
|---|---|---|
| Nodes write and serve segments; `archive verify`; repair from a mirror | Done | `internal/cli/testdata/archive.txtar`, `TestGatewayCopiesRebuildsAndRepairsFromSegments` |
| Clients read any archive | Done | `TestMirrorServesDepositsFromBeforeThePinnedSet`, `TestStatusIsReadFromAMirror`, `TestPaymentIDIsProvenFromAMirror` |
| A new gateway indexes segments | Done | `TestGatewayCopiesVersion4HistoryFromAMirrorByTheAccumulator` |
| A current network file reads all history, and refuses retired keys | Done. An outdated file does not refuse them. | `TestCurrentNetworkFileVerifiesAnOldPayment`, `TestOfflineProofRefusesRetiredKeys` |
| Opening, closing and past balances | Done | `TestPastBalancesEqualThoseProvenAtTheirHeight` |
| Delete the code for gaps | Partly: see above | |
| 300 bytes per transfer | 208 at 1,000/s; **343** at 24/s | [Performance](../docs/performance.md) |
| 500,000 transfers/s | 550,000 verified, 533,000 indexed; **411,000** while copying | The same |
| An old proof in 50 ms and 12 kB | p99 34 ms; 10.4 kB after one set change, and **3.3 kB more for each further one** | The same |
| A month's statement downloads that month only | Done, where the month has a balance snapshot | `TestStatementWithABalanceSnapshotReadsOnlyItsRange` |
| No measurable cost at the peak | No run with and without the archive exists. An early profile had 2.1% of a validator's CPU time. | [The format](archive-format.md#compression) |

| Fault | Test |
|---|---|
| Truncated, swapped, forged and missing segments | `TestFaultyMirrorGivesRightAnswerOrRetryableError`, `TestCheckNamesAReplacedSegment` |
| A stale or foreign mirror | The same, and `TestCheckAcceptsAStaleCopyUpToItsEnd` |
| A slow mirror | `TestSlowMirrorCostsOneTimeout` |
| Power loss while sealing | `TestPowerLossWhileSealingKeepsEverySyncedBlock`, on a simulated file system |
| A full disk | `TestAppendSucceedsOnceAFullDiskHasSpaceAgain`, `TestLedgerRefusesPaymentsButContinuesWhileDisksAreBelowTheirReserves` |
| Every node but one archive loses its history | `TestValidatorsThatAllLostTheirHistoryRepairItFromOneStaleMirror`, `TestFilledHashesProveTheBlocksBeforeAGap` |
| nginx, and a copy by `rsync` | `internal/cli/testdata/archive.txtar`, where those programs are installed |
| Stores of the three releases | `TestValidatorsOfEveryReleaseMoveAllTheirBlocksToTheArchive`, `TestInterruptedExportOfEachReleaseEndsWithEveryBlock` |
| Such stores with an inner gap, which 0.1.0 could not have | `TestPowerLossDuringMigrationLosesNoBlock`, `TestVersion3DataUpgradesWithTransfersInFlightAndHistoryGaps` |

| Known issue of 0.3.0 | State | Test |
|---|---|---|
| 410 while an upstream is down | Closed | `TestBlockOfVersion4ThatNobodyServesIsUnavailableAndNotPruned` |
| The refund of a pruned batch | Closed from version 4 on; **narrower but open** before | `TestStatementProvesARefundOfVersion4WithoutItsBatch`, `TestOpeningBalancesProveThatAnUnknownRefundIsOfAnotherAccount` |
| Statements after a gateway's restart | Closed for old gaps; lost blocks of version 4 **need `--from`** | `TestGapIsOutOfRangeOnceEveryUpstreamHasAnsweredAndStaysSoAfterARestart`, `TestOpenStartNamesTheFirstHeightAfterLostBlocks` |
| Differently compacted copies | Closed | `TestDifferentlyCompactedCopiesAgreeOnTheUnsettledPackets` |
| A credit in a pruned block | Closed | `TestUnsettledTransfersKeepTheirStatesBeyondTheRetention` |
| A gateway with a later set | Closed | `TestFirstSetChangeIsRefusedWithoutTheGenesisSet`, `TestGatewayWithALaterSetCopiesOlderBlocks` |
| An exchange with a later set | Closed in the SDK. No test runs the custody service with such a file. | `TestMirrorServesDepositsFromBeforeThePinnedSet` |
| A proof with a later set | Closed | `TestProofCarriesNoUnsignedSetChange` |
| A relayer with a later set | Closed | `TestRelayerRefusesTheFirstSetChangeWithoutTheGenesisSet` |
| Silent retired hosts | Closed | `TestSilentRetiredHostsHideNoTransferOfAGateway` |
