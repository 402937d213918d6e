# A relayer with a later validator set uploaded a lying validator's invalid set change

**Found by** a developer (a model), who looked for [a gateway's fault](lying-validator-corrupts-gateway-set-change.md) elsewhere.

**Symptom.** The host's light client was behind the set in the relayer's network file. The host rejected each upload as `invalid_header`, until the
relayer happened to prefer another endpoint: after 0.9 s in the simulation.

**Cause.** A change from before the file's set was only decoded, so its endpoint never counted as failed.

**Fix.** The relayer verifies it against the previous change's set, or against a set of the right hash from any endpoint.

**Test.** `TestRelayerWithALaterSetRefusesAnInvalidOlderSetChange`.

**Cost.** While the light client is that far behind, each download asks every endpoint for the set, for at most 500 ms.

**Limit.** Release 0.2.0 does not serve the genesis set, so until release 0.4.0 [the first change stayed unverified](relayer-cannot-verify-first-set-change.md).
