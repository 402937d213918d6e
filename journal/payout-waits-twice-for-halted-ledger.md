# `payout --ledger` waits twice for a halted ledger

**Found by** an independent tester (a model). **Open; no fix was tried.** A regression of [the fix for a stale cache](payout-falls-back-to-stale-cache.md), whose bug was worse.

**Symptom.** The other ledger halted with a pending round. With 4 s blocks it counts as halted after 22 s, but `--wait-timeout 40s` ended with exit code 4 and paid nothing.

**Cause.** After the search of the latest store reports the stall, `checkCounterpartyStore` searches the cache, which waits for the same round again.

**Test.** `test/knownbugs/payout-waits-twice-for-halted-ledger` is the expected failure.
