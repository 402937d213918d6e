# A shorter validity paid twice after a lost database

**Found by.** A model that read a caveat in the documentation.

**Symptom.** A withheld transaction of a lost store was still valid when a payer with a shorter window signed its replacement. Both executed.

**Cause.** A payer computed the expiry of an announced round from its own window.

**Fix.** The announcement's memo states the expiry.

**Test.** `TestShorterWindowWaitsForAPendingRoundOfALostStore`.

A version 2 ledger has no announcements, so there the window still must not change. Nothing on such a ledger shows a pending transaction, so the only safe
rule is to wait for the longest validity, five minutes, after every start. `TestKnownBugShorterWindowPaysTwiceOnVersion2` shows the case.
