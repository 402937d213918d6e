# A gateway with a truncated or corrupt table did not name the repair

**Superseded** by [A gateway is an archive](../gateway-is-an-archive.md), which removed this mechanism.

**Found by** an independent tester (a model).

**Symptom.** It exited with only Pebble's error.

**Cause.** The repair was added to a list of errors, and only while the database opened. Pebble does not mark a wrong size as corruption, and finds a
wrong checksum at the first read.

**Fix.** Every failure of the database names the repair, also after the start, unless it is a system error such as a full disk.

**Test.** `TestErrorOfADamagedDatabaseFileNamesTheRepair`.
