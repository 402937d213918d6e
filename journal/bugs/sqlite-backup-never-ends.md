# The documented backup of the embedded database never ended

**Found by.** An independent tester (a model).

**Symptom.** Beside an idle service with a database of 580 MB, `.backup` of `sqlite3` had not finished after 60 s.

**Cause.** That command copies in steps, and starts again whenever another connection writes. The service writes four heartbeats a second, and records each block.

**Fix.** The guide's command is now `VACUUM INTO`, which reads one snapshot. The service cannot stop writing, since it must record deposits.

**Test.** `TestDocumentedBackupCopiesOneSnapshotDuringWrites` takes the statement from the guide.

**Cost.** Backup scripts need the new command, whose target must not exist.
