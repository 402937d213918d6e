# An empty `--cors-origin` allowed every origin

**Found by.** An independent tester (a model).

**Symptom.** With an unset variable as the value, the gateway allowed all pages. It also accepted `https://wallet.example;` and port 99999, which match none.

**Cause.** The flag parser turns an empty value into an empty list, which is the default.

**Fix.** The flag refuses an empty value. A host with a delimiter or an empty label, and a port above 65535, are refused.

**Test.** `payment_exit_codes.txtar`, `TestOriginIsNormalizedOrRefused`.
