# The runbook's repair of the payment log destroyed newer records

**Found by** an independent tester (a model), by reading.

**Symptom.** The runbook said to copy `ledger/payment-log/` from any backup. The backup's last file is a prefix of the validator's file of that name, so the copy deleted records. The step applies
only if no peer has the damaged file, as on a ledger with one validator, which could then never start again.

**Cause.** The step treated the directory as immutable files.

**Fix.** A start names each file that it needs, and the runbook copies only those, after moving the old ones aside. The validator cannot guard against an overwrite while it is stopped.

**Test.** `TestFileOfAnOlderBackupRepairsTheLogWithoutAPeer` runs both procedures on the store. The former leaves a file to fetch, and the new one none.

**Cost.** One more restart.
