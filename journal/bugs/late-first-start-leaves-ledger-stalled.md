# A late first start left the ledger stalled

**Found by** an independent tester (a model), and by CI, where `TestCheckerFailsOnBrokenBuilds/unburned_vouchers` failed once.

**Symptom.** A validator first starts after block 1, and another one fails before the newcomer has passed its fence. Three of four
validators have lost nothing, but the ledger stays stalled, and the newcomer logs `the ledger needs this validator`. In CI the first
fault wiped one validator, and Osprey stayed at height 1.

CI kept no logs. 33 undisturbed starts of that run did not stall. With one validator's start delayed by 0.3 to 1 s, 3 of 20 stalled
after the wipe, at height 1 or 2, with that log line from the delayed validator.

**Cause.** An empty signing state was usable only at the key's first height in the set, even if a quorum had recorded it as the key's first.

**Fix.** At later heights it is usable too, if also no peer has named another state of the key since the start. As before, no peer may
show a vote of the key. Dropping the height condition alone would have let a quorum that lost its records outvote one peer that kept its own.

**Cost.** A copy of a data directory from before its key's first vote now counts as a stale signing state, like any later copy: it
is used if the ledger needs it and no peer shows a later vote. One Byzantine peer can still keep a late starter waiting for the fence.

**Tests.** `TestLateFirstStartEndsAStall`, `TestWipedValidatorIsNotNewAfterItsPeersLostTheirRecords` and
`TestPolicyResumesALateFirstStateUnlessAnyPeerHasContradictedIt`. `TestRestartOfTheLedgerInvitesNoOverride` expected a late starter to wait,
and now makes the same checks on a wiped validator.

The same stall passed unnoticed whenever a broken build's expected violation came first. That test now also fails on a ledger that does not reach a height,
and on any other timeout or exit that its defect cannot cause. A failure prints the violated rules before the list of faults.
A first version took every short history for a halt. That failed on `no_settled_check`, which deleted a channel early and then produced a batch that the checker
cannot decode. A halt now also requires that no endpoint served a header of the awaited height.
