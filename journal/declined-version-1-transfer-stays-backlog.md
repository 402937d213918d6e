# A declined version 1 transfer counts as backlog until its timeout

**Found by** an independent tester (a model).

**Symptom.** A transfer was in flight during the upgrade from 0.1.0, and a pause declined it. With both ledgers on version 3, `status` said
`declined`, but `backlog_age_seconds` kept growing, which fires `ProofrelayBacklogAge`.

**Cause.** The source knows a decline only from a compacted batch. A version 1 batch is never compacted, because its receipt has no commitment.

**Fix.** Not tried. It needs a new consensus rule that stores such receipts, and relayers that upload them. No funds are at risk.

**Test.** `TestKnownBugDeclinedVersion1TransferCountsAsBacklog` in `internal/ledger` is an expected failure.
