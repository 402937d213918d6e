# Which known issues may leave the list without a fix

**Problem.** The authors of release 0.4.0 proposed to remove several known issues that they had not fixed, or had fixed only in part. An independent
reader (a model), who wrote none of that code, judged each proposal.

**Rule.** An issue may be reclassified only if its trigger violates an assumption that `docs/trust-model.md` of release 0.3.0 already states, or if it
asks for a promise that 0.3.0 withdrew. A sentence that merely describes a bug's cost is no assumption, and neither is an upgrade step.

## Verdicts

| Expected failure | Verdict | Reason |
|---|---|---|
| The only listed endpoint forges a result with retired keys | Reclassified | One dishonest endpoint of one violates "at most a third of its gateway operators [...] are dishonest". The trust model now names the consequence. |
| The transactions of one request execute out of order | Reclassified | The changelog of 0.3.0 withdraws that promise and gives the replacement, account sequences. The API guide says that any order is possible. |
| A rebooted validator waits for retired peers | Reclassified | Three of its six `peers` are retired and still listed. That violates "at most a third of a validator's `peers` are dishonest. A retired host that is still listed counts as dishonest." |
| `TestKnownBugOfflineProofAcceptsRetiredKeys` | Restored | A refreshed network file now refuses the forgery, but one from before the retirement still accepts it. The model lets retired keys leak, and "offline `verify` cannot confirm the current set" only describes the cost. |
| `TestKnownBugRestoredCopyResumesAfterAnUnseenVote` | Stays | The trigger is an old disk on one validator of four. The model permits that ("replaced by an old copy") and lists its cost as silence. It counts the validator as Byzantine only because it resumes, which is the bug itself, and a quarter is still less than a third. |
| `TestKnownBugSecondProcessSignsAcrossAPartition` | Stays | No assumption says that a key has one process. The runbook forbids a second one, but it is not the trust model, and one Byzantine validator of four violates nothing. |
| `TestKnownBugPeriodOmitsBlocksDatedByWrongClocks` | Restored | The model assumes nothing about clocks. "Displayed times shift to the median clock" is a listed cost, and does not mention statements. The replacement is less strict: see below. |
| An unannounced payment of a changed row is repeated | Partly fixed | A payment that 0.2.0 signed before the activation is now found, which is the case that this test and its sibling for the exchange ran. Their row also named a 0.2.0 that runs concurrently, and that remains: see below. |

## Wrong clocks

The old fixture had evenly spaced blocks that were all dated two days ahead. It is true that no reader can detect that, but the test was not wrong: clocks
that stay ahead produce such blocks. In the replacing tests, the clocks are ahead for a single block. With clocks that are one hour ahead for longer, and a
bound in each minute of an eight-hour history, these bounds are accepted although they select the wrong height:

| The clocks are ahead for | Wrong bounds |
|---|---|
| One block (three hours ahead) | 0 |
| 10 minutes | 10 |
| 1 hour | 60 |
| 5 hours | 360 |

The remainder is therefore not limited to errors that last four times their size, as the proposal said. Every bound among the wrong dates is accepted.
The restored expected failure has the last three rows.

## A `payout` of 0.2.0 that keeps running

It pays without a payment ID, and the ledger cannot tell its transactions from a wallet's. Release 0.4.0 searches only the blocks before payment IDs
were accepted, so it misses a later payment. The case has also become wider: 0.3.0 found such a payment once it had executed, and repeated only a pending one
of an edited row. Now an executed payment of an unchanged row is repeated. `TestLatePaymentOfRelease020IsNotRepeated` shows that.
With the released 0.2.0 binary on an upgraded devnet, a row of 1,000 was paid twice, unless the journal of 0.2.0 was beside the file.
A search without an end would find it, but would make every run read every block again.
It would also miss the other order, in which 0.2.0 repeats a payment that has a payment ID.

A second attempt looked for something that only 0.2.0 sends, which version 4 could refuse as it refuses the announcement of 0.3.0. There is none.
The nonce is a hash of an `id` that the transaction need not contain. Only the example exchange puts the ID into the memo, so a rule on nonces would stop that program and not `payout`.
The expiry is the end of a signing window, but so is that of one in 60 wallet transactions on Kestrel and one in 10 on Osprey.
The only unusual query is that for the summary of a past block, which wallets of 0.3.0 and 0.4.0 also send to compute a timeout.

## The replaced validator tests

| Former test | Replacement | Judgment |
|---|---|---|
| A wiped validator passes as new (expected failure) | `TestWipedValidatorIsNotNewAlthoughNoPeerContradictsIt` | Stricter: the same trigger, no signing decision at all, and the validator must vote again later. |
| An isolated validator accepts retired keys (expected failure) | `TestClosedVoteGateStaysClosedWithoutTheConfiguredPeers` | Stricter: the same setup, with one accepted outcome instead of two. |
| `retired-key-at-height-zero-forks-wiped-validator` | `TestRetiredGenesisKeyDoesNotForkAWipedValidator` | As strict for a wiped validator. Two validators that were initialized and never had a block still follow a retired genesis quorum, but then over a third of their peers are retired or lag behind a set change, which the model excludes. |
| `rebooted-small-validators-stay-at-genesis` | `TestSmallValidatorsThatMissedTheGenesisCatchUp` | As strict: a first start after the genesis has no lease, like a reboot. |
| A peer at height zero counts only after that height was the tip | `TestPeerAtHeightZeroCountsOnlyForAValidatorThatNeverHadABlock` | The case of a wiped peer moved to the first replacement above, which checks that such a peer confirms nothing. |
| Tests that wipe a validator | The same tests, which now repeat `validator init` | As strict: without that step they would no longer reach the peers' veto. |
| The first block is delayed for peers that have not confirmed height zero | None | The delay was deleted, and the late start above covers its purpose. |
| A closed vote gate delays votes once, for a bounded time | None | Weaker in progress. It guaranteed that a running validator votes again after 4 s without its `peers`. That guarantee is gone, and the trust model has a new condition for progress. The README lists the stall, which is now wider. |
