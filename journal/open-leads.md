# Leads without a reproduction

Independent testers and developers (models) noted these from reading, or from one observation. None has a test yet.

| Area | Lead |
|---|---|
| Deposits | `TestScripts/books` failed once on a busy machine, because `deposits` printed a deposit without its transaction ID. The lookup gives up at a source's first failure; that failure is unknown. 532 more runs passed. |
| Catch-up | By reading, a stalled validator keeps a peer's last set change after that peer was wiped, so the peer's new status can vouch for a header that its earlier snapshot source had forged. |
| Lookups | By reading, an `internal` or `resource_exhausted` failure of `GetTransferProof` makes a transfer in flight beyond every retention look pruned. |
| Waits | One burst of 4,500 sequenced TypeScript payments at validators had not ended after 8 minutes on an overloaded machine. One refund was seen 33 s late during an upgrade. |
| Payouts | By reading, on protocol version 2 a run waits for the other ledger if that halts between the ends of their windows. |
| Gateway | With a retention of 10 s and one paused validator, a new gateway had copied no older block after 90 s. |
| Command line | `status` of a missing file reports an invalid ID. |
| Relayer | With one current, one lagging and one dead gateway, `relayer --once` had not ended after 30 s, once. Each gateway lists the light client's roots at its own height, so [no two agree](one-validator-hides-fork-from-relayer-once.md). |
| Sequences | By reading, both SDKs may take a sequence proof that is older than a rejection as proof that the sequence is unused. Beside a Byzantine validator, 46 of 2,388 waits gave `not_included` 30 to 91 s late. |
