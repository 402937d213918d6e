# The upgrade steps did not say that release 0.2.0 rejects a grouped gateway entry

**Found by** an independent tester (a model).

**Symptom.** An operator put its gateways in one entry of `gateways`, as the changelog advises. Wallets of 0.2.0 then refused the file with exit code 1.

**Cause.** Release 0.2.0 takes one URL per entry. The changelog called the format unchanged, and the upgrade guide lacked the step.

**Fix.** Both now say that programs of 0.2.0 must keep their old file, which the new release also reads. The released parser cannot be changed.

**Test.** None: only documents changed.
