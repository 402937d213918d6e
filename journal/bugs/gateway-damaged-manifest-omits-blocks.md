# A damaged manifest removed blocks that a gateway still claimed

- **Found by** an independent tester (a model). After one flipped bit in the last record of a `MANIFEST`, a statement omitted a deposit with status 200.
- **Cause.** Pebble takes a bad record for the manifest's end, deletes the tables that it added, and replays the newer log. All three databases assume that only a suffix of their writes can be lost.
- **Fix.** Before Pebble opens a database, `disk.checkContinuity` requires that the logs continue where the manifest ends, by log number and by sequence number, and that each continues the previous one.
  It also refuses tables or logs without a manifest marker. Nothing is deleted, and the process exits with the step to take. No format changes, so existing data is checked too.
- **Rejected.** Refusing every bad last record would turn a power loss into a manual repair. A separate file with the manifest's size would miss a lost log, and all existing data.
- **Tests.** `TestDamagedManifestLosesOnlyASuffixOrFailsWithItsTablesIntact` flips and truncates at every byte. `TestCrashIsNeverReportedAsLostWrites` crashes at every write.
- **Cost.** A start reads the unflushed logs twice. The check decodes four fields of Pebble's manifest format, which those tests pin.
