# An edited row was paid beside its unannounced pending payment

**Found by.** A model that reviewed the code and the journal.

**Symptom.** On protocol version 2, a payment was withheld, the store was lost or restored, and the row was edited. Both versions executed.

**Cause.** Version 2 has no [announcements](payout-announcements.md). A new store waited two blocks, and a restored one not at all.

**Fix.** Without announcements, a payer signs nothing in the window in which it starts. Every transaction of an earlier run has then executed or expired.
Each run that has something to sign waits up to two minutes, until version 3 is active.

**Test.** `TestVersion2LedgerDoesNotRepeatAWithheldPaymentOfAChangedRow`. Two older tests of version 2 passed unchanged, but took four minutes, and now use a 12 s window.

**Still open.** On version 3, a payment that release 0.2.0 signed, or that was signed just before the activation, has no announcement either
(`TestKnownBugUnannouncedPaymentOfAChangedRowIsRepeated`). The same wait would cover it, but would delay every run forever. On version 2, concurrent runs with
two stores wait for the same window. Both need a ledger that executes one transaction per sender and nonce.
