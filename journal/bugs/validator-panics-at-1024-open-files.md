# Idle connections crashed a validator with a limit of 1,024 open files

**Found by** an independent tester (a model).

**Symptom.** With 600 idle connections to each of its three ports, CometBFT panicked with `too many open files`.

**Cause.** Only the API fitted its connections to the limit. The consensus and peer listeners accepted 512 each.

**Fix.** Each of those accepts at most an eighth of the limit.

**Test.** `internal/cli/testdata/open_file_limit.txtar`.
