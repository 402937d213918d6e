# A journal of 0.2.0 with two IDs that fold to one is refused

**Found by** an independent tester (a model).

**Symptom.** A journal with `Weiß-01` and `Weiss-01` cannot be imported, even into the new store that the error advises. Nothing
is paid twice.

**Cause.** Since the fix of [payout-pays-uppercased-id-again](payout-pays-uppercased-id-again.md), both have one key. That fix
stays, because a double payment is worse.

**Fix.** If one journal has several IDs with one key, the store records them in a new table, and gives each a key of its own. One keeps
the shared key, so no further spelling is a new ID. Two such IDs that no journal has are still refused.

**Test.** `TestPayoutImportsJournalIDsThatDifferOnlyInCaseFolding`. The tester's script, with the binary of 0.2.0, passes too.
