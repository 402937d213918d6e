# `--valid-until` was ignored for a pending ID

- **Found by:** an independent tester (a model).
- **How it showed:** The wait for a pooled transaction outlasted its expiry.
- **Cause:** Only the loop for an unknown ID read the flag.
- **Fix:** `waitForLedger` runs until the inclusion or that height, after which a claim of `pending` gives exit code 7.
- **Test:** `TestStatusDoesNotRelyOnAPendingClaim`.
