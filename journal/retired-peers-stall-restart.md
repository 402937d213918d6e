# Stopped retired hosts in `peers` turn a restart into a stall

**Found by** an independent tester (a model).

**Symptom.** A set shrank from seven to four, and the retired hosts stayed in `peers`. With one member down, the restart of
another stalled the ledger.

**Cause.** A starting validator needs more than a third of its peers. That is the cost of the fix of
[lost-disk-restarts-ledger-from-genesis](lost-disk-restarts-ledger-from-genesis.md), which stays because a second chain is worse.

**Fix.** None. The local data cannot show whether the silent hosts are retired or are the current set. Operators remove retired
hosts from `peers`.

**Test.** `test/knownbugs/retired-peers-stall-restart/run.sh` is an expected failure.
