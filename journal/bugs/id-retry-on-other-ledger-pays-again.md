# A retry with the same `--id` paid again from the other ledger

**Found by** an independent tester (a model), on the real programs of release 0.4.0.

**Symptom.** `transfer ... uusd --id order-8` was credited. `send ... kestrel/uusd --id order-8` then paid the same receiver from Osprey.

**Cause.** The command looked the ID up only on the paying ledger.

**Fix.** It looks up both ledgers before each submission, and exits with code 12 if the other has paid.

**Test.** `TestEachPairOfProgramsPaysOneTextOnce`.

**Cost.** One lookup on each ledger, and up to 5 s if the other does not answer. A payment that is still pending there is not seen.
