# The explorer called a paid withdrawal's ID unused

**Found by** an independent tester (a model), on the real programs of release 0.4.0.

**Symptom.** A search for `WD-1001`, for its hexadecimal payment ID, or with a trailing space, said that the ID was unused.

**Cause.** It hashed only the exact text.

**Fix.** It passes both spellings on both ledgers to `paytext.Decide`, then tries the trimmed text and the hexadecimal value, and names the text that it searched. The gateway's REST lookup by `id` had the same fault, and decides in the same way on one ledger.
For the reference of a transaction whose ID a retry has paid, the page showed that retry without a note. It now says that the pasted transaction never executed.

**Test.** `TestPaymentIsFoundBySenderAndID`.

**Cost.** Up to ten lookups for one search. On an upgraded network it cannot confirm a cancel.
