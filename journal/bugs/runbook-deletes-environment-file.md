# The runbook deleted a validator's environment file

**Found by** an independent tester (a model).

**Symptom.** The `--resume-signing-height` commands removed other settings, such as `PROOFRELAY_DISABLE_IFMA`.

**Cause.** They overwrote and then deleted `kestrel-0.env`.

**Fix.** They append one line, and delete only that. It overrides an earlier `VALIDATOR_FLAGS` for that start.

**Test.** `TestResumeSigningCommandsKeepOtherSettings` in `test/systemd`.
