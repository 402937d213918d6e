# A lost manifest made a node read all its history under the write lock

**Found by** an independent tester (a model), by reading. The test below reproduced it.

**Symptom.** After the loss of `archive.json`, the first new block waited until every stored header had been read twice. A validator cannot finalize blocks meanwhile.

**Cause.** The manifest holds the accumulator's first height. Learning that height converts every stored block, as it must at the activation of protocol version 4.

**Fix.** A block whose commit is stored apart is converted already, and is skipped. The rescan also recomputed lost hashes, which [the scrub now does](lost-hashes-wait-for-the-scrub.md).

**Test.** `TestLostManifestMakesNoStartReadEveryBlock`.

**Cost.** Hashes that are lost together with the manifest return 10 s after the start.
