# A refused payout forgot the IDs that had left its file

**Found by.** A model that read the code.

**Symptom.** A run of an edited file was refused. The next run paid a row whose ID a spreadsheet had rewritten.

**Cause.** `RecordListing` replaced the file's IDs before the run was checked, so the next run had no removed ID to compare the row with.

**Fix.** It keeps the removed IDs, and `ForgetRemovedIDs` drops them after a run that was accepted.

**Test.** `payout.txtar`.
