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
