# A restored backup of a running gateway lacked the newest hashes

**Found by** an independent tester (a model).

**Symptom.** `rsync` copied the hashes before the segments. 70 s after the restore, `archive verify` of the gateway still exited with 11.

**Cause.** The store adopted the blocks beyond its manifest, and only the scrub of their segment computed their hashes.

**Fix.** That of [lost-hashes-wait-for-the-scrub](lost-hashes-wait-for-the-scrub.md).

**Test.** `TestScrubRestoresLostHashesInItsFirstStep`.

**Cost.** The hashes return 10 s after the start.
