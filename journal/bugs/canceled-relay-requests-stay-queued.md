# Canceled relay requests stayed in their queue

**Found by.** A developer (a model), in a [review of every route](../one-caller-review.md).

**Symptom.** A canceled request kept its entry in `senders.Queue`, outside every memory budget. A gateway's queue of upstream requests
advances 256 times a second, so a client could add entries faster than they left.

**Cause.** A cancellation only marked the entry.

**Fix.** It removes the entry.

**Test.** `TestCanceledTaskLeavesTheQueueAtOnce`.
