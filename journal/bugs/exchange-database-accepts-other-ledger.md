# The exchange's database accepted another ledger

**Superseded** by [the custody service](../custody-deposits.md), which replaced the example exchange in Go and its tests.

**Found by.** An independent tester (a model).

**Symptom.** One start without `-ledger osprey` moved the cursors to Kestrel's tip, and the deposits below that height were never credited.

**Cause.** The database named no network, ledger or address.

**Fix.** `acquireStore` in package `payout` already bound a database to all three. The first start on a database of an earlier release could still
bind it wrongly, so `checkLegacyOwner` first compares its transactions, denoms and cursor with the flags.

**Test.** `TestDatabaseRefusesAnotherLedger`.

An old database without a signed withdrawal does not show its key. It shows its network only by a cursor above the tip.
