# `deposits` hung without `--follow`

**Found by.** An independent tester (a model).

**Symptom.** While the only gateway with old blocks was down, it printed nothing and never ended.

**Cause.** Both modes used the follower, which retries without limit.

**Fix.** `ReadEvents`, `ReadDeposits` and `ReadDepositsToSet` read a fixed range and end at an outage. The command and the payer's search use them.

**Test.** `TestReadDepositsEndsAtItsLastHeightOrAtAnOutage`.
