# `cancel --id` always lost to a pending row with an uppercase ID

**Found by** an independent tester (a model), on the real programs of release 0.4.0.

**Symptom.** A cancel that ran 8 s before the next block exited with 14.

**Cause.** It cancelled the exact spelling first, and waited for that block.

**Fix.** It submits the cancels of all open spellings together, before it asks the other ledger.

**Test.** `TestCancelUsesBothSpellingsInOneBlock`.

**Cost.** One lookup before the submission, if the spellings differ.
