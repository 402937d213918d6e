# The longest timeout was always rejected

- **Found by:** an independent tester (a model).
- **How it showed:** `--timeout 30d` signed a transfer that failed with `timeout_too_far`, and `40d` was signed too.
- **Cause:** The SDKs count from the destination's tip, and the ledger from its light client's height.
- **Fix:** Above 15 days, both SDKs read that height and lower the result to the ledger's limit, as a `SigningWindow` does. More than 30 days is refused.
- **Test:** `TestLongestTimeoutIsAccepted`, `sdk/typescript/test/outage.test.ts`.
- **Cost and limits:** Such a timeout is shorter by the light client's lag.
