# A partial audit reports violations after a recovery at a future height

**Found by** an independent tester (a model).

**Symptom.** Osprey's light client was recovered 40 blocks above Kestrel's tip. `audit --from` just after that recovery exited with code 9, and
compared vouchers with an escrow that preceded their transfer. With `--from` for both ledgers, it also blamed the honest ledger for an unfinalized
client height and for a credit that was never sent.

**Cause.** The audit recognizes a recovery by the frozen block before it. When that block precedes the start, it took the recovered height for a
verified one, both to select the other ledger's start and to order the blocks. The order then had a cycle, which it broke at the honest block.

**Fix.** If the start's trailer allows an earlier recovery, a cycle is broken at the start block, whose client height is the only unchecked one. The
other ledger's derived start moves back until its block precedes the range, so that the range's credits are checked.

Ignoring such a start's client height altogether would be wrong. Usually a header has set it, and the next blocks credit proofs at that height.

If both start blocks allow a recovery and claim to follow each other, the earlier by block time comes first. No event of those blocks says which
height came from a header. That case needs `--from` for both ledgers, and only wrong validator clocks can then select the wrong block.

**Cost.** One more block is read for a derived start.

**Tests.** `TestRecoveryAboveTheTipIsNoViolationFromAnyStart` in `internal/audit` tries every pair of starts.
`TestPartialAuditChecksACreditBelowARecoveredClientHeight` in `client` covers the derived start.
