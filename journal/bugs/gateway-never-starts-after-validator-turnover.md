# No gateway started after validator turnover

- **Found by:** an independent tester (a model).
- **How it showed:** Once the block of an old set change was pruned, every restarted gateway stayed without a tip.
- **Cause:** Each listed change went through `VerifyHeader`, which has a quorum serve a retired set's block by height. Validators keep set changes for ever, but not under their height.
- **Fix:** The gateway checks only their signatures. A quorum must list the same block hashes anyway, which is the same evidence. The log now has the last endpoint's error.
- **Test:** `TestSetChangesOfRetiredSetsNeedNoRetainedBlock`.
