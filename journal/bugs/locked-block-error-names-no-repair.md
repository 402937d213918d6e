# An I/O error on `locked-blocks` named no repair

**Found by** a model that reviewed the code.

**Symptom.** The validator exited with only the system's error.

**Cause.** The three paths that open, read and write a slot added no step.

**Fix.** They name the checks, and the deletion of the directory. That is safe, since the lock itself is in `signing-state`.

**Test.** `TestLockedBlockErrorsNameTheRepair`.

**Cost.** None.
