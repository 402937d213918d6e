# The refund of a batch that no endpoint has blocks every statement across it

**Found by** a developer (a model), as the remainder of [an earlier fix](one-refund-hides-all-statements.md). **Open for blocks before protocol version 4.**

**Symptom.** A batch was refunded before a gateway ran, and no upstream had the batch or its saving block. The statement of an
unrelated account across that refund gave `out_of_range` (REST: 410), although every block of the range was indexed.

**Cause.** A settlement names no account, so the gateway cannot tell from its blocks whose balance changed.

**Fix.** Partial: the earlier fix covers batches that a gateway copied before their settlement. A gateway also takes the packets from the
destination's `BatchReceived`, if they match the settlement's packets root. That covers a delivered batch, such as a declined one, whose delivery is indexed.
A batch that was never delivered has no such event, and an empty statement could be false. These other sources were examined by reading:

| Evidence | Why it does not suffice |
|---|---|
| The settlement, and the relay message in its block | They hold only the packets' root. The ledger read the packets from its state, and then deleted them. |
| Balances before and after the refund | Validators prove only their latest state. That and the later blocks give the balance after the refund, but the one before needs the pruned blocks. |
| A zero balance after the refund | It excludes only accounts that were empty then. |
| [Balance snapshots](../balance-snapshots.md) on both sides of the refund | They would show that an account had no hidden row, but none exists from before release 0.4.0. |
| Senders in the settlement event | That changes a protocol rule, and cannot help with a refund that is already finalized. |

**From version 4** the block's `settlements_paid` event has the account and amount of each credit, so the gateway and the SDK
derive the rows from that block alone. The saving block, where it exists, only adds a refund's transaction ID, counterparty and memo.
Dropping those fields altogether was rejected: accounting matches a refund by them, and `--trust-index` proves a row by its ID. A memo filter
across a refund whose memo is unknown is refused, because omitting the row would be a wrong answer.

**Test.** `TestSettlementOfVersion4NeedsNoEarlierBlock`, `TestStatementProvesARefundOfVersion4WithoutItsBatch`, `TestKnownBugRefundOfAPrunedBatchBlocksOtherStatements`, an expected failure, and `TestDeliveryExplainsTheRefundOfAPrunedBatch`.

**Narrowed** by [opening balances](../archive-completion.md#wrong-or-refused-answers): an account that was empty at the start of the range, or has an earlier proof of its balances, gets its statement.
