# A statement with balances holds a read slot for seconds

**Found by** an independent tester (a model).

**Symptom.** In a tester's run, two clients with `include_balances` on 480,000 rows delayed all lookups by 1.3 to 2.7 s.

**Cause.** One sum of up to ten million changes kept its read slot throughout, and two clients can take all slots. The read of a balance snapshot before it took no slot at all.

**Fix.** The sum proceeds in steps of 4,096 changes. After each it pays for its bytes, and queues for a slot again. The snapshot is read with a slot.

**Test.** `TestLongSumOfChangesProceedsInSteps`. The tester's run was not repeated.

**Cost.** A long sum takes turns with other reads, and waits for its client's byte rate, which allows a million changes per second.
