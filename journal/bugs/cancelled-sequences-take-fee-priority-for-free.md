# One cancel voided a chain of high-fee sequences, which took the priority share for free

**Found by** an independent tester (a model).

**Symptom.** A third of the sends at the lowest fee were refused while blocks were 26% full, and the fee estimate rose to class 4.

**Cause.** The chain took the rate's tokens at its admission. A cancel without a sequence then made all of it fail, and failures counted only against heavy
senders.

**Fix.** The pool admits as much again as has recently failed. While many sequences fail, successors of a payment with an ID get only spare capacity
([design](../pool-resources.md#admission-without-payment)).

**Cost.** Under such an attack, validators verify up to 1.75 times the ledger's rate, and honest chains of payments with both an ID and a sequence have no
priority.

**Test.** `TestTransactionsThatNeverPayDisplaceNoOthers` in `internal/validator/mempool`.
