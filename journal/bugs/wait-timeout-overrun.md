# `--wait-timeout` was overrun

- **Found by:** an independent tester (a model).
- **How it showed:** A timeout of 2 s took 16 s while the destination was paused.
- **Cause:** The first query, and those for the report's details, ran outside it.
- **Fix:** The first query is within the timeout. The details get one more second, also in `transfer` and `submit`.
- **Test:** `TestStatusDoesNotRelyOnAPendingClaim`.
