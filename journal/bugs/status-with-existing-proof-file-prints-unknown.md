# `status --proof` with an existing file printed `unknown`

**Found by** an independent tester (a model).

**Symptom.** For an acknowledged transfer, the command printed the state `unknown` and exited with code 1.

**Cause.** The check of the path failed before any query, and the report fell back to `unknown`.

**Fix.** The command queries once, without waiting, prints that state, and fails as before.

**Test.** `internal/cli/testdata/books.txtar`.
