# A clock that is ahead makes retention delete blocks early

**Found by** an independent tester (a model), by reading.

**Symptom.** A gateway with `--retention` whose clock was far ahead of the ledger deleted all blocks but the latest.

**Cause.** It compared the local clock with the unweighted median of the votes that one endpoint had served, which a minority of
the voting power can also backdate.

**Fix.** A block's time is the one that the next header records. It expires only by both the local clock and the tip's consensus
time.

**Test.** `TestRetentionFollowsTheLedgersTimeIfTheClockIsAhead`. It replaces a test that required the early deletion.

**Cost.** Nothing more expires while a ledger is stalled.
