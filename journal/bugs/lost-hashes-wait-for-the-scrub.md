# A truncated hashes file stayed incomplete beside intact blocks

**Found by** an independent tester (a model).

**Symptom.** After a run that damages files on purpose, a gateway listed heights 1 to 229, but `archive verify` found that its first hashes file lacked hashes at offset 4096. It was seen once,
and the record was not kept.

**Cause.** Probably a truncation by that run, which gives this state in the test below. Offset 4096 is height 129, in the newest segment. Only the scrub of a segment restored its hashes, and it
skips the newest one. An older segment can wait for a month.

**Fix.** Every step of the scrub restores the missing hashes of the newest file and of one older file. While a file had missing hashes, it continues with the next at once.

**Test.** `TestScrubRestoresLostHashesInItsFirstStep`.

**Cost.** Two reads of up to 512 KiB every 10 s. A hash that is wrong, and not missing, still waits for the scrub of its segment.
