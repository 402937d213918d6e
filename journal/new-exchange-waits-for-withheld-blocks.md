# A new exchange database waits for an endpoint that withholds blocks

**Found by** an independent tester (a model).

**Symptom.** With a retention of 30 s and one validator that answers `GetStatus` but not `GetBlockEvents`, nothing was credited in 600 s, and a deposit's block was pruned meanwhile. Release 0.2.0 does the same.

**Cause.** `FindOldestHeight` [skips silent endpoints](new-exchange-waits-for-silent-validator.md), but probes only `GetStatus`. Each pruned height of its bisection then waits 40 s.

**Fix.** Not tried for this case.

**Test.** `test/knownbugs/new-exchange-waits-for-withheld-blocks` is an expected failure.
