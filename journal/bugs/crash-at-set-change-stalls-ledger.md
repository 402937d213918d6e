# A crash at a set change stalled the ledger

**Found by** an independent tester (a model).

**Symptom.** One of four validators was down. Two more crashed when only the fourth had stored the header that announces a set change.
After their restart they repeated `no quorum of the 3 configured peers confirms header`.

**Cause.** The change voids every claim from a lower height, and only one peer could serve the header. Block 1 had the same problem,
because claims at height 0 do not count.

**Fix.** If a header is the latest one of a peer that serves it, configured peers that signed it and report the height below count too.
The quorum's size is unchanged, and whoever can forge a peer's vote could already answer as that peer. Counting every peer at the
height below would have let a lagging one help a peer with retired keys.

**Limit.** Those signers must still be [more than a third of `peers`](sync-quorum-ignores-voting-power.md).

**Test.** `TestSignerOfAPeersLatestBlockConfirmsItFromTheHeightBelow`.
