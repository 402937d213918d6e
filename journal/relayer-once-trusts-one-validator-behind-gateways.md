# One lying validator decided the result of `relayer --once` through honest gateways

- **Found by:** an independent tester (a model), with the recorded check's `byzantine` scenario.
- **Symptom:** One of four validators listed no batches. With three honest gateways as endpoints, `--once` exited with code 0 in a second, and the transfer stayed unsettled.
- **Cause:** A gateway forwards one validator's unproven listing, and rotates through the validators. `--once` polled each endpoint until it confirmed once, so all of them confirmed that validator's claim. Pruning and exit code 4 had the same weakness. The frozen flag did not: a gateway reads it from a verified block summary.
- **Fix:** Exit code 0 now follows from state proofs alone. A non-existence proof names the next key, so `Ledger.FindStateEntry` enumerates commitments and receipts with nothing hidden. Exit code 4 needs, beside the listings, proofs that an earlier batch is left and that the remaining ones were delivered, or on version 3 acknowledged. It is confirmed twice, three source blocks apart, while relaying continues.
- **Failed attempt:** With those proofs and no second confirmation, a falsely listed decline still gave exit code 4 for a credited version 1 batch.
- **Open (partial):** The state proves neither a batch's timeouts nor its settled packets, nor that a version 1 batch is blocked. If the message that advances a batch takes over three source blocks, a validator that misdescribes the batch behind gateways can cause an early exit code 4. The transfer is then indeed unsettled, and another run settles it.
- **Tests:** `TestOnceIgnoresOneValidatorsListingsBehindAGateway` and `TestOnceReportsADeclinedPacketThatOneValidatorHidesBehindAGateway`. `TestKnownBugOnceReportsADelayedSettlementAsDeclined` shows the rest.
- **Cost:** Exit code 4 comes three source blocks later. A run makes a few sequential proof queries per stream in flight, and also awaits transfers that are saved during its first ones.
