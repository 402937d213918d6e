# An edited denom paid a known ID on the other ledger

**Superseded** by [payout on payment IDs](../payout-on-payment-ids.md), which removed tests that this entry names.

**Found by.** An independent tester (a model).

**Symptom.** A paid row's denom was changed from `uusd` to `kestrel/uusd`, and the row was paid again.

**Cause.** The first row's denom selects the paying ledger, and each ledger has its own default store.

**Fix.** While it holds its own store, a run looks its new IDs up in the key's default store of the other ledger. That store may be lost or an old copy,
so the run also searches the blocks that it lacks. Without that store, or if those blocks are pruned, a cache file holds the cursor. Skipping pruned blocks
in the real store would hide them from a later run that pays from it.

**Test.** `payout.txtar`, `TestPayoutFindsAnIDInTheBlocksOfTheOtherLedger`.

**Cost.** A run with new IDs downloads both ledgers' payments. It waits for a run of the same key on the other ledger and, unless `--ledger` names the
paying one, through an outage of the other. Separate `--store` files no longer allow one ID on both ledgers.
