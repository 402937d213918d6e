# `payout` crashed on a truncated file

**Found by.** An independent tester (a model).

**Symptom.** After a full disk during the journal's creation, each run died with SIGBUS.

**Cause.** bbolt created the file in place, and maps pages without checking the file's length.

**Fix.** `store.OpenFile` already created its file atomically. `boltfile.OpenReadOnly` now also refuses a truncated store or journal, and a journal
without a commit counts as empty.

**Test.** `TestInterruptedCreationLeavesNoDamagedFile`, `TestTruncatedFileIsRefused`, `TestJournalWithAnInterruptedFirstWriteCausesNoCrash`.
