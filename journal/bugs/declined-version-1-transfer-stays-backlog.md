# A declined version 1 transfer counts as backlog until its timeout

**Found by** an independent tester (a model).

**Symptom.** A transfer was in flight during the upgrade from 0.1.0, and a pause declined it. With both ledgers on version 3, `status` said
`declined`, but `backlog_age_seconds` kept growing, which fires `ProofrelayBacklogAge`.

**Cause.** The source knows a decline only from a compacted batch. A version 1 batch is never compacted, because its receipt has no commitment.

**Fix.** None was built. The receipt of a wholly declined batch settles nothing, so no block accepts it, and the source's state is the same as
if no relayer had delivered the batch. No function of that state can tell the two apart. Three options were analyzed:

| Option | Why not |
|---|---|
| A version 4 rule that accepts such a receipt once and sets a flag in the batch's record | About 40 lines, and the only complete fix. It changes consensus and the snapshot format for an alert that can fire only for transfers in flight since release 0.1.0. |
| Validators verify the receipt outside a block, and remember it | The alert takes the maximum over all validators, so relayers would have to prove it to each one, again after every restart, also through gateways. |
| Leave version 1 batches out of the age | It would hide one that really waits for a relayer. |

No funds are at risk. The alert ends with the transfer's refund, at most 30 days after the destination's upgrade.

**Test.** `TestKnownBugDeclinedVersion1TransferCountsAsBacklog` in `internal/ledger` is an expected failure.
