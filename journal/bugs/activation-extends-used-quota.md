# Activating version 3 keeps used flow quota for up to another window

**Found by** an independent tester (a model).

**Symptom.** A transfer was refused 115 blocks after the quota's use, with a window of 100.

**Cause.** Version 2 stores one count for its whole fixed window. The activation block takes that over as its own flow.

**Fix.** None. The state does not show when in that window the flow happened, and any earlier expiry could let an interval exceed
the limit. It happens once per ledger, and governance can raise the limit meanwhile.

**Test.** `TestKnownBugQuotaReturnsOneWindowAfterItsUseDespiteAnUpgrade` in `internal/ledger` is an expected failure.
