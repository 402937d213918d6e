# An edited denom paid a known ID on the other ledger

**Found by.** An independent tester (a model).

**Symptom.** A paid row's denom was changed from `uusd` to `kestrel/uusd`, and the row was paid again.

**Cause.** The first row's denom selects the paying ledger, and each ledger has its own default store.

**Fix.** While it holds its own store, a run looks its new IDs up in the key's default store of the other ledger.

**Test.** `payout.txtar`.

**Cost.** A run with new IDs waits for a run of the same key on the other ledger. Separate `--store` files keep the IDs and the runs independent.

**Not fixed.** The same edit after the stores are lost. Searching the other ledger's blocks would make every payout depend on that ledger's
availability and history, and `--first-height` names a height of one ledger only. `test/knownbugs/lost-store-pays-id-on-other-ledger` shows it.
