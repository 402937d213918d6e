# A default audit skips blocks that an endpoint serves

## Symptom

Simulation seed 137 failed in the [final recorded check](../final-recorded-check-of-release-0.4.0.md). The audit of Kestrel began at height 18, reported `history_pruned`, and counted 3,265 of 3,267 packets.
No block was lost.

## Cause

Among blocks from before protocol version 4, `GetFirstGaplessHeight` returns the lowest height that an endpoint quorum claims. The client listed four validators and no gateway. Two had pruned, and one had lost
its disk and had so far fetched only the blocks from 17 on. The fourth had every block, but one validator is no quorum.

## Status

No fix was tried. `FindOldestHeight` finds such a block, but the history after it can have gaps. `TestKnownBugDefaultAuditSkipsBlocksThatOneEndpointServes` shows the bug.
