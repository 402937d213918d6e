# No alert for a damaged payment log that a start finds

**Found by** an independent tester (a model).

**Symptom.** A validator started with a damaged file in `ledger/payment-log/`, fetched it from a peer, and became ready. It logged no warning, and
`ProofrelayPaymentLogDamaged` stayed silent. A start is the only time at which the whole log is read.

**Cause.** A start and a snapshot shared one function, and for a snapshot a missing file is normal. Also, `increase()` cannot see an event that
precedes a process's first scrape, unless an earlier process had a lower count.

**Fix.** A start from a checkpoint counts and names every file that lacks its records, as soon as it finds it, so the alert also fires while no peer
has the file. The rule also fires for a positive counter of a process that is younger than the alert's window. `ProofrelayDoubleSign`,
`ProofrelayCustodyConflict` and `ProofrelayCustodyDatabaseLostWrites` had the same blind spot, and got the same clause.

**Cost.** None.

**Tests.** `TestDamageBeforeAStartIsRepaired` and `TestRecordsOfASnapshotAreNoRepair` in `internal/validator/store/payments`, and the cases
"an event before the first scrape" of `make test-alerts`.
