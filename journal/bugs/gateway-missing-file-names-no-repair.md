# A gateway with a missing table or manifest did not name the repair

**Superseded** by [A gateway is an archive](../gateway-is-an-archive.md), which removed this mechanism.

**Found by** an independent tester (a model).

**Symptom.** It exited with only Pebble's error.

**Cause.** The repair was added only to corruption errors, and Pebble reports a missing file as `fs.ErrNotExist`.

**Fix.** That error gets the repair too.

**Test.** `TestErrorOfADamagedDatabaseFileNamesTheRepair` in `internal/gateway/index`.
