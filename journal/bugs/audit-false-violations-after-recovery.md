# `audit` reported false violations after a recovery

**Found by** an independent tester (a model).

**Symptom.** A transfer that was credited in the block of a recovery gave four violations.

**Cause.** The audit ordered blocks by the summary's client height, which a recovery lowers after the block's relay messages.

**Fix.** Version 3 recovers only a frozen client. For older blocks, `findVerifiedHeight` also takes the proof heights of a block's
credits and settlements. One case of `TestEachKindOfViolationIsReported` lowered only the summary's height, which is this bug's
input, so it now lowers the proof height too.

An audit whose `--from` directly follows such a recovery is [a separate bug](audit-from-after-lowered-recovery.md).

**Test.** `TestCreditInABlockThatLowersTheClientHeightIsNoViolation` in `internal/audit`.
