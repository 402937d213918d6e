# A `payout` run on a halted ledger blocks the key's runs on the other

**Superseded** by [payout on payment IDs](../payout-on-payment-ids.md), which removed tests that this entry names.

**Found by** an independent tester (a model). It is a cost of the [fix for runs that wait for one window](payout-signs-after-stale-search.md).

**Symptom.** On protocol version 2, Kestrel halted while a run on it waited for its window. The key's runs on Osprey ended with exit code 4 after 302 s, even with
`--ledger osprey`, or with rows that were all paid. The run on Kestrel reported only a wait for Osprey. Nothing is paid twice.

**Cause.** `searchIDs` continues the search while the paying ledger's wait lasts, and `checkUnusedIDs` detects only a stall of the searched ledger. The run therefore
keeps the other ledger's store locked. The check of `hasWaited` in `checkCounterpartyStore` also ignores `--ledger`.

**Fix.** Not tried. The search would have to release that store when the paying ledger stalls, and `--ledger` would have to skip the check then.
Undoing the cause would restore a double payment.

**Test.** `test/knownbugs/payout-on-halted-ledger-blocks-other-ledger`.
