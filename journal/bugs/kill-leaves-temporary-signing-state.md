# A kill left a temporary copy of `signing-state`

**Found by** a model that reviewed the code.

**Symptom.** A file `signing-state.*.tmp` stayed for good. Nothing read it, but an operator could take it for a backup.

**Cause.** Each start [replaces the file](signing-state-rewritten-in-place.md) through a copy with a random name. So does each write of `peer-signing-states`.

**Fix.** A start removes the temporary files of both, under the data directory's lock.

**Test.** `TestOpenRemovesTheTemporaryFilesOfAKilledProcess`.

**Cost.** Two directory listings per start.
