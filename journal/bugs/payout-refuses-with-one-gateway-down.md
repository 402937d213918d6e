# `payout` refused to pay with one of two gateways down

**Found by.** An independent tester (a model).

**Symptom.** It exited with 4 and advised `--history ignore`, although all validators were listed.

**Cause.** The search needed a quorum of gateways, and the check before the first round did not retry.

**Fix.** `readHistory` already read verified blocks from any endpoint. `loadCheckedEntries` now waits through an outage, as the rounds do.

**Test.** `TestCheckWaitsThroughAnOutage`.
