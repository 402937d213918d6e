# A third `payout` run hides the holder of a store's lock

**Found by** an independent tester (a model). **Open.** [The fix for two runs](payout-search-locks-out-other-run.md) does not cover it.

**Symptom.** A `--store` run on Kestrel held Osprey's store for its search, and another Kestrel run ended meanwhile. The only run on Osprey exited with code 1,
"locked by another process". Nothing was paid, and a rerun is safe.

**Cause.** `openSharedStore` infers the holder from the other ledger's default and latest stores, and every run replaces the `.latest` file.

**Test.** `test/knownbugs/payout-third-run-hides-lock-holder` is the expected failure.
