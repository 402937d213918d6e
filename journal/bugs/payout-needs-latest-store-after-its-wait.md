# A `payout` run that has waited once needs the latest store unlocked until it signs

**Superseded** by [payout on payment IDs](../payout-on-payment-ids.md), which removed tests that this entry names.

**Found by** an independent tester (a model). It is a cost of the [fix for runs that wait for one window](payout-signs-after-stale-search.md).

**Symptom.** A run on Kestrel with `--store` waited for a transfer while the relayers were down. The key's first run on Osprey ended with exit code 4 after 280 s.
On an upgraded network the same command then paid in 5 s. On protocol version 2 it waited again. Nothing is paid twice.

**Cause.** `payoutFlags.hasWaited` is never reset, so each retry needs the latest store unlocked, even long after the window has ended.

**Fix.** Not tried. The lock could be required only for a few blocks after the wait, but that does not prove that its holder has announced its rows.
Undoing the cause would restore a double payment.

**Test.** `test/knownbugs/payout-needs-latest-store-after-its-wait`.
