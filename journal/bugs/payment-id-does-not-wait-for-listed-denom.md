# With a denom that governance had listed, `send --id` did not wait through an outage

**Found by** an independent tester (a model), on the real programs of release 0.4.0.

**Symptom.** While Osprey was down, a send of `ueur` on Kestrel exited with 4 at once.

**Cause.** The paying ledger was selected before the loop that retries.

**Fix.** Commands with `--id`, and `payout`, repeat that selection within `--wait-timeout`.

**Test.** `TestCommandsWithAnIDWaitForEveryQuery`.

**Cost.** None.
