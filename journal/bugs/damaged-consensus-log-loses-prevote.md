# A damaged consensus log lost a prevote that the ledger needed

**Found by** an independent tester (a model).

**Symptom.** A needed validator signed a prevote and a precommit that reached nobody, and crashed with a truncated `consensus/wal`. It resumed, but the
ledger stayed stalled.

**Cause.** The signing state kept only the latest vote, and the signer refuses an earlier step. A round without a quorum of prevotes has no timeout.
A lost precommit before the next round's proposal or prevote has the same effect.

**Fix.** The signing state also keeps the four votes before its latest message, and the engine sends those of the undecided height again. Nothing is signed again.

**Cost.** No extra write. The votes use bytes of the slot that were zero, so the format stays readable in both directions.

**Tests.** `TestPrevoteBeforeAPrecommitSurvivesTheLossOfTheLog` and `TestVotesOfTwoRoundsOutliveAProposalAndARestart`.
