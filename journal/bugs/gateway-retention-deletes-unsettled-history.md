# A gap made a gateway with a retention delete the blocks of an unsettled transfer

**Found by** an independent tester (a model).

**Symptom.** After one damaged block, or an outage beyond the retention, a transfer in flight gave the permanent status 410.

**Cause.** The retention looked for unsettled transfers only in the latest range without a gap. It deleted the rest, except for saving blocks, which it kept forever because its test for
protocol version 4 read the header's format version.

**Fix.** A sweep first examines the blocks below the gap. It keeps them, and copies the gap, if one of them sent a batch that the ledger's state still has or that was settled after the
expiry time. The other ledger does the same for the blocks that can have delivered that batch. Until that is decided, queries of the gap give status 503. A damaged block counts
as needed for one retention period, or at least ten minutes. Single blocks are kept only below the accumulator.

| Option | Result |
|---|---|
| Copy the gap whenever the index lacks a settlement. | Not built. Under load some batch is always in flight, so a cache of one day would copy all of a month's outage. |
| Keep only the saving block. | That was the old behavior. The state `saved` needs every later block. |

**Test.** `TestOutageBeyondTheRetentionKeepsOnlyAnUnsettledTransfer` and `TestSplitRangeIsNeededOnlyForATransferThatWasUnsettledAtTheExpiry`.

**Cost.** One state query for each batch that was in flight when the gap began. If one is still unsettled, the gateway copies the whole gap, as if it had kept running. Before protocol
version 4 it still does so only for damage, because the blocks before an outage look like the single blocks of earlier releases.
