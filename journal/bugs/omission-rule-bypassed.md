# An early proposal, or a clock before the genesis, bypassed the omission rule

**Found by** independent testers (models), by reading.

**Symptom.** A proposal that arrived over 0.9 s before its slot could omit every transaction. A validator that started with its clock before
the genesis never applied the rule, and did not announce relay messages before slots. Only package tests have shown the rule's two cases.

**Cause.** Voters checked a proposal before they had recorded the due work, and waited for the slot afterwards. Two timers slept until
the genesis by the uncorrected clock.

**Fix.** Voters wait first. Both timers read the clock at least once per block interval.

**Cost.** A proposal that is over 0.1 s early executes at its slot, like one that is on time.

**Test.** `TestEarlyProposalIsCheckedAtItsSlot` and `TestWorkBecomesDueAfterAStartWithTheClockBeforeGenesis`.
