# A withdrawal that was closed as invalid was paid later

**Superseded** by [the custody service](../custody-deposits.md), which replaced the example exchange in Go and its tests.

**Found by.** An independent tester (a model).

**Symptom.** A request between the two listings of a denom was closed, and replaced under a new ID. After a lost database both were paid.

**Cause.** `unknown_denom` depends on the ledgers' state, but was final, and only the database knew it.

**Fix.** Only a fault of the request in every state closes it. One with an unknown denom stays open with a `failure`.

**Test.** `TestWithdrawalOfAnUnlistedDenomStaysOpen`.

**Cost.** A request with a mistyped denom stays open too.

The same rule spans releases. Release 0.2.0 closed a receiver on the wallet's own ledger as invalid, and package `payout` would have paid it.
The exchange therefore sets `RefuseSends` (`TestReceiverOnTheWalletsLedgerStaysInvalid`).
