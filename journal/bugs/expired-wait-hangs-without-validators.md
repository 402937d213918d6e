# With only gateways listed, the wait for a long expired transaction never ended

**Found by.** An independent tester (a model).

**Symptom.** Once the validators had pruned its window, `submit` and `status --wait` retried without end, and `status` reported an outage.

**Cause.** A gateway's `GetTransaction` failed with the `out_of_range` that is meant for `GetTransferProof`. The Go SDK took that for
an endpoint failure, and never reached the [pruning rule](expired-transaction-wait-never-ends.md). That rule's test has a mock gateway.

**Fix.** `GetTransaction` answers without an attestation, as a validator does.

**Test.** `TestGetTransactionSucceedsAfterValidatorsPruneTheWindow`.
