# A `payout` rerun waited for the other ledger although its rows had executed

**Superseded** by [payout on payment IDs](../payout-on-payment-ids.md), which removed tests that this entry names.

**Found by** an independent tester (a model).

**Symptom.** A run was killed between its submission and its status query. The rerun waited for the other ledger's window, without end while that ledger was halted, and listed the row as `signed`.

**Cause.** `ListUnexecutedIDs` queried no unexpired transaction, so the row's `id` needed a search.

**Fix.** It queries those too if the run would wait for release 0.2.0.

**Test.** `TestListUnexecutedIDsOmitsAnExecutedRowBeforeAWait`.

**Cost.** In such a rerun, one request per signed row that is still pending.
