# A journal of 0.2.0 with two IDs that fold to one is refused

**Found by** an independent tester (a model).

**Symptom.** A journal with `Weiß-01` and `Weiss-01` cannot be imported, even into the new store that the error advises. Nothing
is paid twice.

**Cause.** Since the fix of [payout-pays-uppercased-id-again](payout-pays-uppercased-id-again.md), both have one key. That fix
stays, because a double payment is worse.

**Fix.** Not tried yet.

**Test.** `test/knownbugs/folded-ids-block-journal-import/run.sh` is an expected failure.
