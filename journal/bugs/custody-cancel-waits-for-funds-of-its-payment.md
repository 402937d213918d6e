# A cancellation waited for the funds that its own payment had reserved

**Found by.** An independent tester (a model).

**Symptom.** A withdrawal that needed the hot wallet's whole balance was paid, although its `DELETE` came 7 s before the block.

**Cause.** The cancellation's fee was reserved on top of the payment that it replaced.

**Fix.** A withdrawal has one reservation, and its cancellation replaces that.

**Test.** `TestCancellationUsesTheFundsOfItsOwnPayment`.

**Cost.** None.
