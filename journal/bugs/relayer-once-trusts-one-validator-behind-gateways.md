# One lying validator decided the result of `relayer --once` through honest gateways

- **Found by:** an independent tester (a model), with the recorded check's `byzantine` scenario.
- **Symptom:** One of four validators listed no batches. With three honest gateways as endpoints, `--once` exited with code 0 in a second, and the transfer stayed unsettled.
- **Cause:** A gateway forwards one validator's unproven listing, and rotates through the validators. `--once` polled each endpoint until it confirmed once, so all of them confirmed that validator's claim. Pruning and exit code 4 had the same weakness. The frozen flag did not: a gateway reads it from a verified block summary.
- **Fix:** Exit code 0 now follows from state proofs alone. A non-existence proof names the next key, so `Ledger.FindStateEntry` enumerates commitments and receipts with nothing hidden. Exit code 4 needs, beside the listings, proofs that an earlier batch is left and that the remaining ones were delivered, or on version 3 acknowledged. It was at first confirmed twice, three source blocks apart, while relaying continues.
- **Failed attempt:** With those proofs and no second confirmation, a falsely listed decline still gave exit code 4 for a credited version 1 batch.
- **Second fix:** The three blocks were a timeout in place of evidence, and a longer delay of the acknowledgement still gave exit code 4. The state proves no timeout, but its commitment binds the batch, which `GetSentBatch` serves. Exit code 4 now needs a packet that the proven receipt does not credit and that is not refundable. The delay and the second confirmation are gone.
- **Kept:** The vote on listings still postpones the exit while the credited part of a held batch waits for its acknowledgement, which no proof shows. It can no longer change the exit code. For a blocked version 1 batch the proof shows a pause or an inflow limit, but not that the limit is reached.
- **Tests:** `TestOnceIgnoresOneValidatorsListingsBehindAGateway`, `TestOnceReportsADeclinedPacketThatOneValidatorHidesBehindAGateway`, `TestOnceAwaitsADelayedAcknowledgementThatIsListedAsDeclined` and `TestOnceAwaitsADelayedRefundWhoseTimeoutIsMisstated`.
- **Cost:** A run makes a few sequential proof queries per stream in flight, and also awaits transfers that are saved during its first ones. Exit code 4 downloads one batch per held stream, or each batch before version 3 and in a version 1 stream, and needs endpoints of release 0.3.0 or later.
