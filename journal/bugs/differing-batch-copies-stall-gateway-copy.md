# Differing copies of an unsettled batch stalled a gateway's backfill

**Superseded** by [A gateway is an archive](../gateway-is-an-archive.md), which removed the stalled backfill. Upgraded gateways keep and serve such copies. The remaining callers of `GetSentBatch` are `relayer --once` and the search for declined predecessors.

- **Found by:** an independent tester (a model).
- **Symptom:** `proofrelay_gateway_backfill_blocks` stayed at 1 with two healthy upstreams. One had copied a batch before its partial settlement, and one after it.
- **Cause:** Without a settlement, `GetSentBatch` needed a quorum of equal bytes. A gateway never updates its copy, so the two never agreed.
- **Fix:** Partial. `GetSentBatch` also accepts a copy that matches the `PacketsRoot` of a header that a quorum has served. The root alone is not enough, because its endpoint may have invented it.
- **Test:** `TestCompleteBatchCopyNeedsAQuorumOnlyForItsHeader`.
- **Cost:** A call holds up to one copy per endpoint in memory.
- **Second fix:** If every copy has close markers and no quorum has the same ones, none matches the root. Keeping only the packets that a quorum serves would let one faulty endpoint erase an unsettled packet, and the state's bitmap of settled packets is under no provable key. The client now removes from each copy the packets of the settlements that it can verify, and compares the rest. The gateway with the older copy has followed every later settlement, unless its retention has removed it (`TestDifferentlyCompactedCopiesAgreeOnTheUnsettledPackets`).
