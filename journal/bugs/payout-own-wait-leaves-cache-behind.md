# `payout` did not read the other ledger while it waited for its own window

**Superseded** by [payout on payment IDs](../payout-on-payment-ids.md), which removed tests that this entry names.

**Found by** an independent tester (a model).

**Symptom.** Osprey retained 40 s, and Kestrel's window ended over a minute after Osprey's. The run after a successful one exited with code 8.

**Cause.** The search ended with the other ledger's window. `Pay` then waited for its own, and nothing advanced the cache.

**Fix.** [The search lasts until the run's own wait for release 0.2.0 has ended](payout-signs-after-stale-search.md), and reads both ledgers meanwhile. The other waits that are listed there still leave the cache behind.

**Test.** `TestPayoutSearchesTheOtherLedgerUntilItsOwnWaitEnds`.

**Cost.** None beyond that fix.
