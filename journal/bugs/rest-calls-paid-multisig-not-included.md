# A paid k-of-n transfer was called `not_included`

- **Found by:** an independent tester (a model).
- **How it showed:** By ID and `valid_until_height`, once its block was pruned.
- **Cause:** Without `first_valid_height` the gateway assumed a window of 5 minutes, and not of up to 5 days.
- **Fix:** REST already needed the reference (`describeAnswer`). `GetTransferProof` and `WatchTransaction` by ID now assume the longest window. A validator gives no state, only a statement that names its heights, so it is unchanged.
- **Test:** `TestNonInclusionNeedsTheWholeWindow`.
- **Cost and limits:** A caller that omits `first_valid_height` needs validators with 5 more days of history. Both SDKs pass it.
