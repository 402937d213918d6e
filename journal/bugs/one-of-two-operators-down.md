# The loss of one of two operators stops all results

**Found by.** An independent tester (a model).

**Symptom.** With two gateways and no validator listed, and one gateway down, 13 of 13 wallets signed, and then waited until their timeout.

**Cause.** Confirming the current validator set takes at least two operators.

**Open.** Signing needs only one endpoint. Results do not: a dishonest operator that can make the other unreachable could otherwise forge them with retired keys.
A third operator, or listed validators, removes the dependency.

**Test.** `TestKnownBugOneOfTwoOperatorsDownStopsResults`.
