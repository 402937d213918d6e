# A new exchange database credits nothing while a validator is silent

**Found by** an independent tester (a model).

**Symptom.** On a network with a retention of 20 s and one paused validator, nothing was credited in 200 s. The default retention
was not measured.

**Cause.** By reading: each probe of a pruned height waits for the silent endpoint's timeout, so the height that the search finds
is pruned before it is read.

**Fix.** Not tried yet. The same case with a [stopped validator](new-exchange-waits-for-stopped-validator.md) is fixed.

**Test.** `test/knownbugs/new-exchange-waits-for-silent-validator/run.sh` is an expected failure.
