# A lagging gateway rejected a paid transaction in REST

**Found by** an independent tester (a model), in [the fix for pruned blocks](rest-post-rejects-paid-transaction.md).

**Symptom.** A block above the gateway's tip had executed a sequenced transaction. `POST` gave `wrong_sequence` if the same bytes had been posted
at that tip before, or if the upstreams' `GetTransaction` took over 2 s.

**Cause.** `MayHaveExecuted` took a cached answer, and a failed query, for "not executed".

**Fix.** It asks the upstreams anew. An endpoint that fails may still have the block, so too many failures give status 503.

**Test.** `TestRESTDoesNotRejectATransactionThatABlockAboveItsTipMayHaveExecuted` in `internal/gateway`.

**Cost.** One query of every upstream per such rejection, from the caller's quota.
