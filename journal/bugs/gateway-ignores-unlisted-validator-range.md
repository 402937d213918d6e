# A gateway called blocks pruned if their validator was slow to list them

**Superseded** by [A gateway is an archive](../gateway-is-an-archive.md), which removed this mechanism.

**Found by** a developer (a model), by reading. A test with a gateway and fake validators reproduced it.

**Symptom.** One validator had heights 1 to 10, then a gap, and did not answer `GetStatus` within 1 s. A new gateway reported those heights as pruned until its next
retry, and `proofrelay_gateway_backfill_blocks` did not count them. An exchange that lists only this gateway takes that as final, and would miss their deposits.

**Cause.** Only `GetStatus` shows a range below a gap. `ListRangeEnds` counted silent gateways, but not silent validators. A client that lists the validator
is not affected: `FindGap` needs the ranges of every endpoint.

**Fix.** A validator that does not list its ranges within 5 s keeps the copy incomplete, unless all validators have listed theirs for that gap before.

**Test.** `TestUnlistedRangeOfAValidatorIsNoGapForAClient`.

**Cost.** A silent validator delays the search of each gap by 5 s instead of 1 s. One that never answers `GetStatus` counts as
[a failed upstream](gateway-reports-uncopied-blocks-as-pruned.md).
