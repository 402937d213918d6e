# A graceful stop did not hand over a bundle whose broadcast was lost

**Found by** an independent tester (a model).

**Symptom.** In 1 of 88 SIGTERM hand-overs, 650 of 900 accepted transactions had not executed after 4 s. 150 later stops lost none.

**Cause.** That of the one run is unknown. Reading gave a way to lose them, which a package test shows: a bundle is broadcast once, and a peer
misses it during a reconnection, behind a full queue, or over a quota. Only the inventory exchange repairs that, and the stop did not wait for it.

**Fix.** Within its 2 s, a stop also waits until each local bundle has left the pool or more than a third of the connected peers announce it.
Peers of release 0.2.0 announce nothing, and count as having it.

**Test.** `TestHandOverWaitsForABundleWhoseBroadcastWasLost`.

**Cost.** A stop with pooled transactions waits for one exchange, or the whole 2 s if no peer takes them.
