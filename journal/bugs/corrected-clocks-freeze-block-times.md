# Block times stayed in the future after the validators' clocks were corrected

**Found by** an independent tester (a model).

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

Bounding a vote's time by the monotonic clock was rejected by reasoning: a restart loses that clock, and it would keep a ledger whose clocks were behind from being corrected.

## After real time has passed those dates

The jump then looked like a stall, and a period within it omitted its blocks without an error.

**Options.** Refusing every bound within an apparent stall would refuse right answers after each real outage. Estimating the real times from the block count is wrong by the missed slots.
Comparing the block after the jump only with the tip fails once later stalls add up to the jump.

**Fix.** A ledger finalizes at most one block per interval, so blocks that are dated closer together prove wrong dates. For a bound within a gap of over a minute, `Timeline.CheckBoundary` looks for
such blocks just before the gap, and at halving distances after it, up to four times the gap. The SDK and the index share it. Other bounds cost at most one more header.

**Tests.** `TestTimeBoundSelectsTheBlocksFinalizedBeforeItOrIsRejected` compares a bound in every minute of five histories with the real times.
`TestPeriodOfBlocksDatedByWrongClocksIsRejectedAfterThatDate` (SDK and index) replaces the expected failure. That one asked for a period before the genesis of a ledger with evenly spaced blocks,
which no reader can tell from a ledger that started later. Corrected clocks leave a jump and then blocks a millisecond apart, as the new fixture has.

## Clocks that stayed wrong for a while

Their blocks are evenly spaced, so [every bound among them was accepted](../reclassified-known-issues.md#wrong-clocks): 10, 60 and 360 wrong bounds for the three histories there.

**Fix.** Call a block's time less one interval per height its delay. With right clocks the delay never falls. Clocks that are ahead raise it in one jump, and their correction lowers it. Clocks that
are behind do the same in the other order. `isBetweenClockChanges` samples the delay at doubling distances on both sides of a bound. If it has fallen on one side, the function searches the other side for one block
that raises it by as much, and then rejects the bound. A block that is dated in the future counts as a fall to come.

**Test.** `TestTimeBoundSelectsTheBlocksFinalizedBeforeItOrIsRejected` has six more histories. In each, every wrong bound is rejected and every right one accepted.

**Cost.** A time bound reads about twice the logarithm of the ledger's height in headers, and up to 512 more after a fall. A real stall cannot be told from the jump, so a right bound between a fall and a
stall of that size can be rejected. So can one after such a stall for a user whose own clock is behind by its length.

**No fix is possible for the rest.** Let the clocks be an hour ahead from 1:00 to 2:00, and stop the validators from 2:00 to 3:00 to correct them. The blocks are dated up to 1:00, and from 2:00 on.
A plain stall from 1:00 to 2:00 with right clocks gives the same dates, but there the blocks dated 2:00 to 3:00 are right. No reader of blocks can answer both correctly, except by refusing every period after every stall.
`TestKnownBugPeriodOmitsBlocksDatedByWrongClocks` has that history. Clocks that are still behind, and evidence that nobody serves, are accepted too. A fall without a jump also follows a slow drift, so refusing
the bounds after it would refuse them for ever.
