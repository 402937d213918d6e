# A statement of one address took the gateway operators' word that no row is missing

- **Found by:** an independent tester (a model).
- **How it showed:** Two operators left out a deposit. `statement --addresses` with a file of one address, the default `statement ADDRESS` and the custody service all
  gave a wrong opening balance without an error.
- **Cause:** The number of addresses and of operators selected the kind of evidence, and not the user.
- **Fix:** Every statement reads every block, unless the user passes `--trust-operators` or `--trust-index`.
- **Test:** `TestAllOperatorsTogetherCannotOmitARowByDefault`.
- **Cost:** With two or more operators, a default statement now downloads the whole ledger's blocks of its range and up to the next proven balances, as it already did with one.
