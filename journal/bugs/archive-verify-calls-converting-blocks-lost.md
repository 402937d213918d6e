# `archive verify` called blocks lost that a node was still converting

**Found by** an independent tester (a model).

**Symptom.** While a gateway exported its database of release 0.3.0, the command exited with 0, and said that heights 1 to 186 may be lost everywhere. By reading, `seal-history` would have sealed
only the converted part.

**Cause.** Both commands read only `blocks` from the manifest, and ignored `converting`.

**Fix.** Both exit with code 4 while `converting` has a height that they need. A validator now writes its manifest whenever that list changes, so a copy of its directory does not show a
finished conversion as running.

**Test.** `TestCheckRefusesAnArchiveThatIsStillConverting`, and both commands in `TestGovernanceSealsAnOldHistoryThatHasAGap`.

**Cost.** One more manifest write for each step of a validator's conversion.
