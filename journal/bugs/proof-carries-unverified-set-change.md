# A proof can carry a set change that its author cannot verify

**Found by** an independent tester (a model), by reading.

**Symptom.** With a network file that pins a later validator set, one endpoint supplies an earlier set change without its signatures. The proof file verifies with that network file, and is refused with one that has the genesis validators. No false proof is accepted.

**Cause.** `set_chain_hash` covers each change's height and new set, but not its signatures.

**Fix.** None. The first change is signed by the genesis validators, whose keys neither this network file nor any API method has. Agreement among endpoints cannot replace the check, because each validator stores other signatures of one block. Download the proof with the recipient's network file.

**Test.** `TestKnownBugProofCarriesAnUnsignedSetChange` is an expected failure.

**Superseded** by [clients-read-archives.md](../clients-read-archives.md).
