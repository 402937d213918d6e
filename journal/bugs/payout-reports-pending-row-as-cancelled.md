# `payout` reported a row as cancelled while its own transaction could still pay it

**Found by** an independent tester (a model), on the real programs of release 0.4.0.

**Symptom.** A file cancelled the exact spelling of a row whose transaction was delayed. `payout` listed the row as cancelled, and the transaction then executed.

**Cause.** A cancel of either spelling ended the row.

**Fix.** Such a text is only *closing*. A signer cancels the remaining payment IDs, and reports whichever transaction wins.

**Test.** `TestEveryInterleavingPaysOnceAndReportsTheTruth`, and `TestIDsOfRelease040StillCount`.

**Cost.** One block and one fee for a row that is cancelled in only one spelling.
