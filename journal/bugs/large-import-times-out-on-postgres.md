# A million withdrawals could not be imported into PostgreSQL

**Found by.** An independent tester (a model).

**Symptom.** Each start exited with `the server sent nothing for 10s`, and imported nothing.

**Cause.** The timeout should bound the server's silence, and restarts with each result. But pgx writes a whole pipeline before it reads a result, and each transaction was one pipeline. The same limit applied to a block's deposits and to restored rows.

**Fix.** The driver sends a transaction in pipelines of about a thousand rows, so the timeout bounds one of those. The import stays one transaction, because no replica may pay a part of it.

**Test.** `TestLargeBatchOutlastsTheTimeoutAndStaysAtomic`.

**Cost.** One round trip per 16,384 arguments, during which the transaction keeps its locks.
