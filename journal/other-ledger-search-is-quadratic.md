# With `--store`, each new ID is compared with each payment of the other ledger

**Found by.** An independent tester (a model).

**Symptom.** After 7,200 payments on one ledger, each file of 7,200 rows on the other took 10.5 to 10.8 s of CPU time, against 1.1 s with the default stores.

**Cause.** The `.cache` file attributes no payment, so `markReusedIDs` hashes every pair.

**Fix.** Open, and not tried. The run would need the path of the other ledger's store.

**Test.** The expected failure `other-ledger-search-is-quadratic`.
