# A gateway that started with its clock before the genesis resent nothing

**Found by** a developer (a model), by reading.

**Symptom.** A transaction that its first two validators had dropped was never sent again.

**Cause.** The loop slept until the first slot, however far ahead that seemed. A correction of the clock does not shorten a sleep.

**Fix.** It sleeps for at most one block interval.

**Test.** `TestRoundsContinueAfterAStartWithTheClockBeforeGenesis`.
