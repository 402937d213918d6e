# Stopped retired hosts in `peers` turned a restart into a stall

**Found by** an independent tester (a model).

**Symptom.** A set shrank from seven to four, and the retired hosts stayed in `peers`. With one member down, the restart of
another stalled the ledger.

**Cause.** A starting validator [needs more than a third of its peers](lost-disk-restarts-ledger-from-genesis.md), and counted hosts that its
own chain had retired.

**Fix.** A quorum of the other peers suffices too, after an outage of any length. Retired hosts count as dishonest, so leaving them out cannot
raise the dishonest share. That includes a key that later returns to the set, since it may have leaked meanwhile.

**Test.** `TestRestartedValidatorDoesNotWaitForRetiredPeers`.
