# An unreadable write-ahead log was reported as damaged

**Found by** an independent tester (a model).

**Symptom.** If a gateway or validator could not open or read its database's write-ahead log, the error went on with "or an earlier
log is damaged or missing". That invited an operator to discard intact data.

**Cause.** The continuity check added that text to every error of a log.

**Fix.** It adds it only when writes are lost. A system error, such as `permission denied`, is returned unchanged.

**Test.** `TestUnreadableLogIsNotReportedAsDamaged`, which also opens the database whole afterwards.

**Cost.** None.
