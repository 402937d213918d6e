# Without the genesis set, a gateway serves the first set change unverified

**Found by** a developer (a model), as a limit of [an earlier fix](lying-validator-corrupts-gateway-set-change.md).

**Symptom.** The network file pins a later set, the quorum that answers runs release 0.2.0, and one member corrupts the commit. Clients with the
genesis file then refuse the gateway's answers. They accept nothing false.

**Cause.** A header has only the hash of its signers, and that release does not serve the genesis set, so the gateway has no keys to verify with.

**Fix.** The gateway refuses a first change whose signers neither its network file nor an endpoint supplies. Release 0.3.0 could not, because that would have
stopped it beside honest upstreams of 0.2.0, which 0.4.0 no longer supports. A quorum of equal copies cannot be required instead, because a block has many valid commits.

**Test.** `TestFirstSetChangeIsRefusedWithoutTheGenesisSet`.
