# After many validator set changes, a gateway that had lagged once never caught up

**Found by** an independent tester (a model).

**Symptom.** With 1,300 set changes and blocks of 100 ms, a gateway that was paused for 3 s stayed 51 to 102 blocks behind.

**Cause.** Every jump to the tip downloaded and verified all set changes from height 0, which took longer than the 16 blocks that cause the next jump. The whole download also had
one timeout of 10 s, so by reading no gateway could start on a long enough history.

**Fix.** The download continues after the changes that the gateway has. A quorum confirms 64 changes per step, each step has its own timeout, and confirmed steps outlast a failure.
The pollers take turns, so that they do not repeat each other's work. Each step checks the chain hash of its last change, and the final one that of the tip.

**Test.** `TestSetChangeDownloadKeepsItsProgress`. In the tester's script, the gateway now has the tip 20 s after the pause (one run).

**Cost.** A new gateway waits for a quorum once per 64 changes.
