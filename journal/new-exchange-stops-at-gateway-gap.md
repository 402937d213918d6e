# A new exchange database stops at an old gap of a gateway

**Found by** an independent tester (a model).

**Symptom.** The only gateway has the first blocks, a gap, and the recent ones. A new database starts at block 1, and exits at the gap on every run. Release 0.2.0 does the same.

**Cause.** `FindOldestHeight` assumes a history without gaps.

**Fix.** Not tried yet.

**Test.** `test/knownbugs/new-exchange-stops-at-gateway-gap` is an expected failure.
