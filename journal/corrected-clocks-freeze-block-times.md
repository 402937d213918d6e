# Block times stayed in the future after the validators' clocks were corrected

**Found by** an independent tester (a model). **Fixed in part.**

**Symptom.** Four validators' clocks were two days ahead for 3 s. Afterwards, a statement by time omitted a deposit of its period and exited with 0,
and `status` called a halted ledger healthy.

**Cause.** Consensus needs increasing block times, so each later block is dated 1 ms after the previous one until real time catches up.
Readers took a future time for a recent one. By reading, a gateway also never thought its tip overdue, and so answered while it lagged.

**Fix.** `blocktime.IsAhead` marks a time over a minute in the future as no evidence. `status` then waits for the next block, the explorer says that the ledger may be stalled,
a gateway ages the tip from its arrival, and a statement refuses a time bound whose next block has such a time. No block records
when it was really finalized, so the right heights cannot be known. `queryDueBlock` is unchanged: its answer is already at least a quorum's recent height.

**Test.** `TestTimeBoundSelectsNoBlockThatIsDatedInTheFuture` (SDK and index), `TestTipDatedInTheFutureAgesFromItsArrival` and
`TestBlockDatedInTheFutureDoesNotRuleOutAStall`.

**Cost.** For a user whose own clock is over a minute behind, `status` also waits for one block of each ledger,
and a time bound is refused if the next block is that far ahead of that clock, as before the genesis or in a stall.

**Open.** Once real time has passed those dates, they look like a stall followed by a burst, and periods follow the dates. Each row is still in exactly one period.
Bounding a vote's time by the monotonic clock was rejected by reasoning: a restart loses that clock, and it would keep a ledger whose clocks were behind from being corrected.
`TestKnownBugPeriodOmitsBlocksDatedByWrongClocks` is the expected failure.
