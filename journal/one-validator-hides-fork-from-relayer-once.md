# One lying validator hid a fork from `relayer --once`

- **Found by:** an independent tester (a model).
- **Symptom:** Kestrel's light client had a forged root, and one of four validators listed no roots. Some runs of `--once` exited with code 0.
- **Cause:** A check took the roots from one endpoint, and relied on the next check to ask another. `--once` awaited only the first, even if its listing failed.
- **Fix:** `--once` awaits a check of roots on which more than a third of the endpoints agree. A gateway [requires the same](one-validator-raises-false-fork-alarm.md) of its validators.
- **Open (partial):** Once 256 newer headers have displaced the forged root, only a receipt shows the fork, and the check still takes its candidates from one validator's listing. Another run, or a continuous relayer, asks another validator. An enumeration by state proofs was designed but not built: it needs three sequential queries per delivered batch in flight, and a proven height of the light client, without which a lagging gateway would cause a false alarm.
- **Tests:** `TestOnceFindsAForkWhoseRootOneValidatorHides` and `TestOnceAwaitsAListingOfTheRoots`. `TestKnownBugOnceMissesAForkWhoseReceiptIsHidden` shows the rest.
- **Cost:** `--once` does not end while at most a third of a ledger's endpoints answer. If the first listings disagree, it waits for the next check, about one Osprey block later.
