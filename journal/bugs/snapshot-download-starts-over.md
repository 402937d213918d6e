# One failed request discarded a whole snapshot download

**Found by** an independent tester (a model), by reading.

**Symptom.** A download started over after any failed request, so it could not finish on a link that loses its connection often enough.

**Cause.** No chunk was requested twice. A first fix repeated a chunk once, and a second for 20 s. Both asked only the first source, because validators wrote
checkpoints at random heights, and no other peer had the same snapshot.

| Option | Result |
|---|---|
| Continue from a snapshot of another height, and fetch the subtrees that differ | Not built. It needs a new protocol for each section of the state. |
| Ask all peers for a checkpoint at an agreed height | Not built. All would write at once, at a peer's request. |
| Checkpoints at multiples of a height | Not built. A replay would no longer be bounded by operations. |
| Count operations from the last checkpoint, without the random factor | Validators that once differ, as after an upgrade, never agree again. |
| Select heights as content-defined chunking selects boundaries | Chosen. Validators converge, with no message and no change of format. |

**Fix.** All validators select the same heights, and equal states have equal bytes. After a failure the download continues at the failed chunk with each peer that
may have that height. It is given up only after 20 s without a chunk in which a peer offered an alternative, so an outage of the local link discards nothing.

**Cost.** Random heights also kept validators from writing at the same time. Now each holds the selected state for a random time before it writes it: at most 2 minutes,
a million operations and a quarter of the interval ([since extended](../checkpoints-coincide.md)). The longest replay grows by that hold. A state of under 200,000 entries is written at once.

Chunks still cannot be verified singly, so a peer that lies costs one download, as before. The chunks are in memory, so a restart of the downloading process starts over.

**Test.** `TestSnapshotContinuesAtAnotherPeer`, `TestSnapshotContinuesAfterAnOutageOfItsOnlySource`, `TestSnapshotDownloadEndsIfAnotherSnapshotIsOffered`,
`TestValidatorsSelectTheSameHeightsAndWriteThemAtDifferentTimes`, and `TestValidatorBehindPruningRestoresSnapshot`, which compares two validators' files.
