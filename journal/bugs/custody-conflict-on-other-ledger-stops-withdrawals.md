# One conflict on the other ledger stopped all withdrawals after a restart

**Found by.** An independent tester (a model).

**Symptom.** A withdrawal from Osprey was paid by hand from Kestrel. After the next restart, each new withdrawal got status 503 until Osprey reached Kestrel's height.

**Cause.** The height of the conflicting transaction was stored as a height of the accepted ledger, and the daily total required that block.

**Fix.** The height is stored under the transaction's own ledger. A migration deletes the stored heights, which a starting replica does not need. The route for proofs had the same
mistake, and now searches both ledgers.

**Test.** `TestService/a_conflict_on_the_other_ledger_stops_nothing`.

**Cost.** A new version of the schema `withdrawals`.
