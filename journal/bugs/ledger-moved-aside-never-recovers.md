# After "move ledger aside", a validator never took the offered snapshot

**Found by** an independent tester (a model).

**Symptom.** The validator retried one pruned body every 10 s without end, although three peers offered a snapshot.

**Cause.** Peers' answers expire after 2.5 s, and none were requested during the 10 s wait for the body. The choice of a source thus never had any.
After the same wait for a pending block, it used answers that were 10 s old.

**Fix.** Tip queries continue in the background while a validator catches up, and the answers are read after the wait.

**Test.** `TestValidatorWithoutItsLedgerRestoresASnapshotIfBodiesArePruned`.
