# A shorter validity paid twice after a lost database

**Superseded** by [payout on payment IDs](../payout-on-payment-ids.md), which removed tests that this entry names.

**Found by.** A model that read a caveat in the documentation.

**Symptom.** A withheld transaction of a lost store was still valid when a payer with a shorter window signed its replacement. Both executed.

**Cause.** A payer computed the expiry of an announced round from its own window. Before version 3 it announced nothing, and waited only for
the end of its own window. With `FirstHeight`, it searched only its own window for announcements.

**Fix.** The announcement's memo states the expiry, and rounds are [announced on every version](unannounced-payment-is-repeated.md). With `IsMemoID`, the search
for announcements covers the retained blocks of the longest validity. Release 0.2.0 announces nothing, so a new or imported store waits for that validity once.

**Test.** `TestShorterWindowWaitsForAPendingRoundOfALostStore`, `TestShorterWindowDoesNotRepeatAPendingPayment`.

**Cost.** On a ledger that began before version 3, a new or migrated database signs nothing for five minutes. A restart does not extend that.
A migrated database whose open transactions are all of version 1 waits only for its own window on a later version, which cannot execute them.
