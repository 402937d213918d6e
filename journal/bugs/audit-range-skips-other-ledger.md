# An audit of an archived range read no block of the other ledger

**Found by** an independent tester (a model).

**Symptom.** `audit --from kestrel=A --to kestrel=B`, for blocks that only one gateway had, printed the Osprey range `34-32` and exited with code 0.

**Cause.** The other ledger's start was raised to the oldest block that a quorum retains, which was above the whole range.

**Fix.** It starts at the matching block if any endpoint serves that. Otherwise it starts at the default, and the audit exits with code 8 if that leaves
it without a checked block. Failing at once would refuse recent ranges of an idle ledger, whose last verified header can be older than all retained blocks.

**Test.** `TestOtherLedgerFollowsARangeThatValidatorsHavePruned` in `internal/audit`.
