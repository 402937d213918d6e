# The compatibility check of release 0.4.0

An independent tester (a model), who had written none of the product's code, ran the regression cases of the earlier releases, upgraded a network of each
release, ran the programs of the 0.3.0 guides, and installed the release. The first pass began on 97821b87, and the second ran on d002d4b3. The results below are those of the third,
on the tree of **d6e7d5c7**, unless a sentence names another. The machine had 32 cores and a load average of up to 470 from other tests, so no duration here is a benchmark.

## What the first two passes found

| Finding | Outcome |
|---|---|
| A gateway with a gap in its history could not prove the blocks before the gap, so a second gateway never copied them. Release 0.3.0 did copy them. | [Fixed](bugs/gap-leaves-earlier-blocks-unprovable.md). |
| On a PostgreSQL database with the encoding EUC_JP, one memo stopped all deposits of the custody service. | [Fixed](bugs/memo-stops-deposits-in-a-database-without-utf8.md). |
| `apidiff` listed removed Go names that the changelog lacked. No guide had named them. | The changelog lists them. |
| No test appended a large block of deposits to a PostgreSQL server across a network. | `TestLargeBlockIsAppendedToARemoteDatabase` does. It fails with one round trip for each event. |
| `TestRetentionDeletesASegmentOnlyOnceAnArchiveServesIt` failed on two busy cores, because it queried a validator that was catching up. | The test waits for the answer. |

## The regression cases of the earlier releases

These are scripts outside the repository, each of which shows one bug of 0.2.0 or 0.3.0 on the real programs. Many no longer got through their setup, and
one passed for the wrong reason: a removed alias made a proposal fail, which the script took for the expected refusal. Their copies therefore got the changelog's
own upgrade steps: `governance` in place of the aliases, `allow_history_loss` beside a short retention, and `validator init` for new keys. Ten needed more:

| Cases | Change |
|---|---|
| `archive-outage-reported-as-pruned`, `deposits-hangs-without-follow`, `expired-transaction-wait-never-ends` | The setup reads the validators' earliest height, because a lost block of version 4 no longer gives exit code 8. |
| `gateway-damaged-manifest-omits-blocks`, `halted-ledger-never-repairs-events` | The bit is flipped in the new location of the data. |
| `gateway-copy-reported-complete-early` | It waits 60 s for the copy, because `backfill_blocks` now also counts blocks that nobody has. The fixed bug showed only after this change. |
| `one-refund-hides-all-statements` | The transfer is signed before the inflow limit is set, which signing now checks. |
| `payout-hangs-on-pruned-signed-row` | The setup looks for the signed row in the store, which replaced the journal file. |
| `statement-by-time-before-upgrade-is-empty` | The setup accepts exit code 10, which a statement of version 1 blocks gives. |
| `statement-csv-keeps-newline-and-tab` | The line count omits the new rows of the opening and closing balances. |

| Cases | Result |
|---|---|
| 92 finds in 0.2.0 | 80 pass. Eleven need the example exchange, and one expects a behavior that was changed on purpose; the next table has those twelve. |
| 11 faults of 0.3.0, and 7 reproductions in 0.2.0 | All pass. |
| 12 tests of an audit of 0.2.0 | The three of the ledger and the gateway pass unchanged. The others have successors, listed below. |
| 9 stress cases, which print what they observe | In six, every honest wallet succeeded or no proposal was rejected. The other three are below. |
| Manual cases | A browser's seventh request, the TypeScript client's signature count and the six WebSocket checks are right. A transfer above the inflow limit is refused before it is signed. With one of two gateways stopped, `statement` and `payout` work if validators are listed. |

Three stress cases show two [known issues](../docs/known-issues.md):

- With one of two gateways down and no validator listed, none of 12 wallets got its result.
- Under a flood of 3,000 idle watches a second, the gateway survived, but 59 and 54 of its 144 honest wallets failed in two runs, and 43 and 55 in the earlier passes. With release 0.3.0, 137 failed in one run.
  Wallets that used the validators did not fail. No run had a quiet machine.
- Under 60,000 watches of one transfer, one of 72 wallets failed, and none in the earlier passes.

A million payments to clustered addresses took a validator's anonymous memory from 27 MB to 464 MB, with its pools and caches. The case's report has 4.4 GB for three million on 0.3.0.

### Cases whose mechanism is gone

The first twelve rows need the example exchange in Go, which the custody service replaced. The tester read each covering test. A name in quotation marks is a subtest.

| Case | Covering test |
|---|---|
| `exchange-closes-withdrawal-during-backfill`, and the test in which one gateway closes a withdrawal unpaid | `TestServiceWithFaultyEndpoints` "one of two gateways cannot end a withdrawal", and `TestOnlyAProofChangesAnEntry` |
| `exchange-closes-withdrawal-on-memo-collision` | A memo no longer identifies a withdrawal. `TestService` "payments of other programs are recognized" checks the payment ID, which does. No test pays an ID that equals an unrelated memo; the tester did, and it was paid. |
| `exchange-database-accepts-other-ledger` | The service has one database for both ledgers. `TestStoreOfAnotherSenderOrLedgerIsRefused`, and `TestCustodyImportsTheExchangeOfRelease020` for an import with the wrong ledger or key |
| `state-of-another-network` | `TestCursorOfAnotherLedgerOrNetworkIsRejected`, and `TestService` "a restart resumes open withdrawals", which refuses another key's database by the comparison that also has the network ID |
| `exchange-future-first-withdrawal-height-pays-twice` | `TestGapNeedsAFirstHeightInEachSearch` |
| `exchange-locked-out-after-host-power-loss` | The service holds no session lock. `TestFrozenClientLosesItsLocks` |
| `exchange-new-database-skips-retained-deposits` | `TestOnDevnet` of package `deposits`: "a lost database yields the same event IDs" and "an unavailable block delays no later one" |
| `exchange-paused-denom-blocks-other-withdrawals` | `TestUnpayableBacklogDoesNotBlockOtherWithdrawals` |
| `exchange-pays-withdrawal-closed-as-invalid` | `TestService` "a bad request changes nothing" shows that an unknown denom closes no ID, and "a lost database changes no answer" that final states survive. |
| `exchange-postgres-large-block-never-credited` | `TestLargeBlockIsAppendedToARemoteDatabase` |
| `exchange-reports-paid-withdrawal-as-invalid` | `TestServiceWithFaultyEndpoints` "a new database pays without earlier blocks", which repeats the receiver with a trailing space |
| Deposits that were credited twice behind PgBouncer | `TestService` "an ID pays once through PgBouncer", and `TestOnDevnet` "two replicas report each deposit once", which does not use PgBouncer |
| `explorer-lists-refunded-incoming` | The explorer now lists refunded transfers on purpose. `TestReceiverPagesThroughCreditedRefundedAndWaitingTransfersInOrder` |
| Two gateways that omit rows make `payout` pay again | `payout` asks for a proof of the payment ID and reads no rows. `TestLostStoreRepeatsNoPayment` |
| A confirmation that outlives a suspension, in a test that shifted the wall clock | `TestConfirmationExpiresDuringSuspension` |
| Slow downloads behind nginx, a manual case that did not run | `TestNginxDoesNotTakeAResponseFasterThanItsClient` |
| `exchange -report` on a database in another encoding | `TestDatabaseThatCannotStoreEveryMemoIsRefused` |
| `exchange -report` holds the writers' lock | None. The command is gone, and the service reads in read-only snapshots. |

Seven tests of the audit of 0.2.0 were not applied, because the repository has their successors: `TestOneGatewayAndOneValidatorForgeNoDeposit`,
`TestOneGatewayAndOneValidatorForgeNoNonInclusion`, `TestOnlyGatewayCannotMakeAPaidTransferRefundable`, `TestGatewayCannotChangeAStatementsPeriod`,
`TestSigningRefusesATransferThatTheDestinationWouldDecline`, `TestWipedValidatorRestoresNoForgedSnapshot`, and the TypeScript test
"one gateway and one validator do not outvote the honest validators".

## Upgrades

A script followed [the upgrade guide](../docs/upgrade.md) on a network that the released binary had created and run: 4+4 validators with blocks of 1 s and 2 s, two
relayers, and three gateways where the release has them. It started each process itself, and waited the real five minutes for payment IDs. The steps for systemd were left out.

Before the upgrade, the old programs paid transfers in both directions, two `payout` rows, and a withdrawal of the example exchange on a file and on PostgreSQL. Release 0.1.0 has neither `payout`
nor PostgreSQL. With the relayers stopped, they then saved four transfers, two of which timed out, two more rows and another withdrawal. A deposit followed the exchange's cursor.

Afterwards every signed transfer was submitted again. The script compared its final state, the receivers' balances, their deposits and their statements with its own record. It sealed and verified both
archives, verified a proof file of 0.2.0 or 0.3.0, and ran `audit`. It ran every `payout` file with the old store and without it, and imported each exchange database twice, into a new custody database each time.

| From | Transfers | Result |
|---|---|---|
| 0.1.0 | 50, of which 2 were refunded | Everything matches. Statements end with the documented exit code 10, because version 1 lacks some fees. |
| 0.2.0 | 82, of which 2 were refunded | Everything matches. |
| 0.3.0 | 239, of which 2 were refunded | Everything matches, and there was no pause. |

For 0.3.0, the old relayers started again with the first replacement, and four wallets of that release kept paying through the rolling replacement and both activations. All their 162 transfers were credited,
with a median of 2.0 s and a maximum of 4.1 s; the earlier passes had maxima of 6.3 s and 2.6 s. The old `payout` paid before the activation, and afterwards failed without paying. No row and no withdrawal was paid twice.

## Programs of the 0.3.0 guides

One Go program has every snippet of that release's exchange guide and most calls that its prose names, and one TypeScript program does the same for the package's README. A shell script has the
client, governance, relayer, gateway and explorer commands of the guides, without those for systemd and the harness. All three passed against 0.3.0 first, as a control.

All three compile and run unchanged. Every subcommand and flag in the help of the two programs of 0.3.0 still exists. `apidiff` reports no removed Go name that the changelog lacks.
The programs leave out what the changelog lists as gone: signing windows, and the example exchange.

## Installation

| Step | Result |
|---|---|
| `make demo` on a clean clone with two shared cores | Passes in 565 s, nearly all of it compilation. The earlier passes took 415 s and 166 s. |
| `go install ./cmd/...` and the quick start, on the same cores, with a free port range | Pass in 41 s and 26 s, and leave the clone clean. |
| `make test` on two shared cores | **Not finished.** It was stopped after 30 minutes with a warm build cache, when 142 of 150 packages had passed and none had failed. The rest were `test/promisecheck`, `test/simulation`, their subpackages, `test/systemd` and `test/upgrade`. The first pass took 39 minutes, with three failures: the retention test above, and two whose build cache was trimmed during the run. The second pass was abandoned after it met a panic of `status`, which 826300eb fixed. |
| `make dist PLATFORMS=linux/amd64` | The checksum, the unpacking, the links of the manual, and the demo with an empty environment pass. |
| `go install` and `go get` from a local git URL, with an empty module cache | The programs install, and the Go program above compiles. |
| The TypeScript package, packed from a clone of that URL as its README says | It installs, and two runs of the README's program pay once. |

Ten files that users edit were saved in 363 variants, with other encodings, line endings, separators and spellings: a payout file, two address lists, genesis accounts, the genesis specification,
the network file, a validator's and the custody service's configuration, a proposal and a k-of-n account. Of those, 226 gave the expected result, and none crashed or was misread.
A genesis accounts file with only a header gave no accounts, as it should. The other 136 were refused with the cause. All but two of them change the content or break the format. Those two have an amount such as `1.500E+03`, which is refused on purpose.
