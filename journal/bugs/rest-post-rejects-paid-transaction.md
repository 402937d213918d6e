# REST rejected a paid transaction after its block was pruned

**Found by** an independent tester (a model).

**Symptom.** At a gateway that had pruned its block, `POST /v1/transactions` of an executed transaction gave 400 `expired`, or
`wrong_sequence` if it had an account sequence. A client that signed again paid twice.

**Cause.** Validators give these codes and `obsolete_version` for executed transactions too. The gateway corrected that only from its
own index, even if the index lacked the validity window.

**Fix.** REST passes one of these codes on only if the index has the whole window, the account's proven sequence is unused, or validators
attest non-inclusion. If they have the transaction or have pruned the window, the state is `undetermined`. While they do not answer, the status is 503.

**The same mistake elsewhere.**

- The TypeScript client's `submitAndWait` threw `wrong_sequence` for a paid transaction that every endpoint had pruned. It now throws
  `HistoryPrunedError`, and keeps waiting while no quorum has searched the window.
- The Go SDK and `submit` already did so, but also for an unused sequence. That now keeps its rejection.
- Validators check for a duplicate and the sequence before the funds, so `insufficient_funds` never follows an execution. The explorer submits nothing.
- `SubmitTransactions`, the wallet socket and a watch's `REJECTED` are unchanged. They forward an unproven rejection as a validator gives it, and
  both SDKs' waits check the status after it. A query per rejected transaction would multiply the cost of a batch.

**Tests.** `TestRESTRejectsOnlyUnexecutedTransactionsOfPrunedBlocks`, `TestRESTRejectsAnExpiredTransactionOnlyIfItsWindowWasSearched`,
`TestRejectionOfAnUnusedSequenceSurvivesPruning`, and "a resubmission of a pruned transaction is rejected only if its sequence is unused" in `archive.test.ts`.

**Cost.** Up to three upstream queries per such rejection in REST, from the caller's quota. An expired transaction that never executed is
also `undetermined` once the gateway and its upstreams have pruned a part of its window.
