# One lying validator hid a fork from `relayer --once`

- **Found by:** an independent tester (a model).
- **Symptom:** Kestrel's light client had a forged root, and one of four validators listed no roots. Some runs of `--once` exited with code 0.
- **Cause:** A check took the roots from one endpoint, and relied on the next check to ask another. `--once` awaited only the first, even if its listing failed.
- **Fix:** `--once` awaits a check of roots on which more than a third of the endpoints agree. A gateway [requires the same](one-validator-raises-false-fork-alarm.md) of its validators.
- **Second fix:** Once 256 newer headers had displaced the forged root, only a receipt showed the fork, and the check took its candidates from one validator's listing. It now enumerates the receipts by non-existence proofs, in 16 segments at once. A differing commitment decides at any height. A receipt above the source's last batch decides only in a source state at or above the light client's highest root, so a lagging gateway causes no alarm. Protocol version 4 proves that root; before it, more than a third of the endpoints list it.
- **Failed attempts:** A quorum's proof of the roots in every routine check raised an idle relayer's requests above the limit of `TestIdleRelayerKeepsLightClientsCurrentWithFewRequests` (1,292 in 122 s; the limit is 1,220), so a routine check still screens one listing. A single walk over all receipts need not end on a busy stream, so the part above the source's last batch is probed first.
- **Tests:** `TestOnceFindsAForkWhoseRootOneValidatorHides`, `TestOnceAwaitsAListingOfTheRoots`, `TestOnceFindsAProvenRootThatEveryListingHides` and `TestOnceFindsAForkWhoseReceiptEveryListingHides`.
- **Cost:** `--once` does not end while at most a third of a ledger's endpoints answer. If the first listings disagree, it waits for the next check, about one Osprey block later.
