# A TypeScript wait reported pruning for a transfer in flight

**Found by** an independent tester (a model).

**Symptom.** During a relayer outage longer than every endpoint's retention, a wait threw `HistoryPrunedError`. A Go wait
reached `acknowledged`, as did the TypeScript client of 0.2.0.

**Cause.** [The check for a pruned acknowledgement](typescript-wait-on-pruned-acknowledgement.md) compared earliest heights with
the inclusion height, without evidence that a settlement exists. `queryStatus` also threw when the inclusion was
pruned, although the wait had already proven it.

**Fix.** A wait keeps the packet's location from a gateway's proof, and validators can then show the outcome without the inclusion.
It reports pruning only with a proof that the source has deleted the batch's commitment, and after every endpoint has reached
that height and has been asked again. A first attempt required the proof alone, and the script still failed.

**Test.** "a wait outlasts the pruning of a transfer in flight" in `archive.test.ts`.

**Cost.** If a transfer's settlement is pruned while another packet of its batch is unsettled, the wait lasts until that one is settled.
