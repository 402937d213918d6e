# A read error that ended cost the last copy of a block

**Found by** an independent tester (a model), in the unreleased first fix of [unreadable-sector-stops-node](unreadable-sector-stops-node.md).

**Symptom.** A gateway had the only copy of a segment, whose reads gave `EIO` for 5 s. The blocks stayed missing after a restart on the healthy disk.

**Cause.** That fix took `EIO` for damage, which removes a block from its file's table, or retires the file. A failed checksum is evidence about the data, and a failed read is not.

**Fix.** Such a block is a gap only in memory. Its file changes only when a verified replacement arrives. The scrub reads it again every step, and a restart forgets the gap.

**Test.** `TestReadErrorThatEndsCostsNoBlock`.

**Cost.** While a bad sector has no replacement, every step of the scrub reads its segment.
