# A running validator that missed a set change never caught up

**Found by** an independent tester (a model).

**Symptom.** A validator was paused while another was replaced, until its peers had pruned the missed blocks. It then stayed in consensus at
its old height, and a ledger that needed it stayed stalled.

**Cause.** `IsBehind` weighed the peers that were ahead by the local, outdated set, in which new members have no power.

**Fix.** More than a third of the configured peers also count, unless a quorum of the local set is near the local height. Without that
exception, many peers with little power could stop the engines of a working ledger.

**Test.** `TestPeersOutsideTheLocalSetRevealThatItWasReplaced`.
