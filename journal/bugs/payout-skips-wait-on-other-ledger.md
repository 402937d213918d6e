# `--ledger` and a journal import skipped the wait on the other ledger

**Superseded** by [payout on payment IDs](../payout-on-payment-ids.md), which removed tests that this entry names.

**Found by.** Models that read the fix of [the search order](other-ledger-search-precedes-wait.md).

**Symptom.** A row was paid on Kestrel while a payment of its ID could still execute on Osprey: after a journal import, and with `--ledger` on version 2 or
despite an announcement. With `--ledger` and a halted Osprey of version 2, even an executed payment was not found.

**Cause.** An import reset only the wait of the paying ledger's store. `--ledger` took every `ErrUnavailable` for an outage, also that of a pending round.
On version 2, a first search asked for two blocks above the tip, and failed on a halted ledger before it had compared any ID.

**Fix.** The paying store records the end of the wait for both ledgers. With `--ledger` a run waits while the other ledger finalizes blocks.
`CheckUnusedIDs` reads only up to the tip, since the wait for the window covers pooled transactions.

A halted ledger of version 2 does block a run without `--ledger`. That is correct, because a pending payment can execute when it resumes. The run now names the flag.

**Test.** `TestPayoutWaitsForAPendingPaymentOnTheOtherLedger`, `TestImportRepeatsTheWaitOnTheOtherLedger`, `TestPayoutWithLedgerFlagSearchesAHaltedLedger`.
`TestPayoutImportsAJournalOfRelease020` now signs for five minutes, because its transaction expired during the new wait.

**Cost.** Up to two minutes for those runs. With `--ledger`, detecting a halt takes 46 s at a block interval of 12 s. Such a run also stops waiting
after ten minutes of consecutive rounds, as of an exchange with the same key.
