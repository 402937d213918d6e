# Without the genesis set, a relayer uploads the first set change unverified

**Found by** a developer (a model), as a limit of [an earlier fix](relayer-uploads-invalid-set-change.md).

**Symptom.** The relayer's network file pins a later set, the host's light client still has the genesis set, and no endpoint serves that set, as in release 0.2.0.
In 100 simulations, one endpoint that corrupted the first change caused 4 to 11 `invalid_header` results. The host then limits that connection for a minute.
The transfer was credited in the same block as without the fault in all of them, because the relayer rotates through its endpoints.

**Cause.** A header has only the hash of its signers, as for [a gateway](first-set-change-is-unverified.md).

**Fix.** The relayer refuses a change whose signers no endpoint supplies. Its search for them used to end after 500 ms, and now lasts as long as the download,
because a refusal after a short timeout would stop a relayer with slow honest endpoints. Release 0.3.0 had to work beside 0.2.0, where every approach failed:

| Approach | Why it fails |
|---|---|
| Read the set from the host's light client | Release 0.2.0 serves only its hash in `LightClientState`, and only a digest in `GetStateProof`. |
| Refuse an unverified change | No transfer would be relayed beside honest endpoints either. |
| Require a quorum of equal copies | A block has many valid commits. |
| Suspend the source after the rejection | The first rejection has already caused the penalty. |

**Test.** `TestRelayerRefusesTheFirstSetChangeWithoutTheGenesisSet`.
