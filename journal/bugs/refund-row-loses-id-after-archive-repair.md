# A refund row stayed without its transaction ID after a repair

**Found by** an independent tester (a model).

**Symptom.** A transfer was refunded while a gateway's copy of its saving block was damaged. After the repair, the row still had no ID, counterparty or memo, and a statement by memo gave status 410.

**Cause.** A settlement is written again when its saving block is indexed. A repaired block still had its keys, so it was not indexed again.

**Fix.** A block that a settlement could not read counts as unindexed, so it is indexed after its repair. That mark is derived from the unresolved settlements, and a start computes it again.

**Test.** `TestRefundRowIsCompleteAfterTheRepairOfItsSavingBlock`.

**Cost.** One block is indexed twice.
