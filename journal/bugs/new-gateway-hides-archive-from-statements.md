# A newer gateway hid an archive's rows from statements

**Found by.** An independent tester (a model).

**Symptom.** With one complete gateway and a newer one of another operator, a statement without a start called the archived blocks
missing. With one gateway that had a gap, it failed without a row.

**Cause.** The start was the height that a quorum of operators claimed to have indexed, or block 1 if one operator served that.

**Fix.** No claim decides the start. The statement begins at block 1, and restarts after each gap that every endpoint lacks, whose end it finds
by bisection. Where too few gateways have indexed a range, it reads the blocks page by page, also with `--trust-index` or without validators.

**Test.** `client/statement_start_test.go`. `TestOpenStartOfAStatementNeedsTheUnreachableArchive` had gateways that only claimed to lack blocks.
They now lack them.

**Cost.** Blocks that only one operator has are all downloaded, and those before a gap in vain. If no reachable endpoint has block 1, a statement
needs a start while any listed endpoint is down.
