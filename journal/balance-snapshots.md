# A past month's statement needs only that month

**Problem.** A statement's balances were computed backward from the current ones. With one gateway operator, last January's statement therefore downloaded every block since, unless
the user had saved a balance proof then.

A header commits to the balances by one root. A proof under an old root needs the sibling hashes of that time, which depend on every account, so somebody has to keep or rebuild an old trie.

| Option | Result |
|---|---|
| The gateway proves the later rows one by one | Rejected. No proof shows that none is missing, and an omitted row falsifies both balances. |
| Each leaf names the height of its last change | Rejected. It is a new ledger rule, and adds bytes to every leaf. |
| The gateway rebuilds the trie from its index | Not built. It needs the genesis balances and every fee, which gapped stores and version 1 lack, and a scan of the whole index. |
| Validators keep old states and answer queries | Not built. Mirrors could not serve them, and a validator with a retention would lose them. |
| A static snapshot in the archive, once in 25 days | Chosen. Any copy verifies against one header, so it needs no new trust. |

The snapshot need not be at the month's end, which differs by time zone anyway. Any height within the range will do: earlier rows lead back to the opening balance, and later ones forward
to the closing balance, in one pass. That let it use a state that the validator already holds for a checkpoint, at a time that validators already stagger.

An independent tester (a model) found that this weakened `StatementRequest.Opening`, which reveals omitted rows by comparing two proven balances. The rows after a snapshot within the range
lay outside that comparison. Such a request now uses only a snapshot from the range's end on (`TestOpeningBalancesRevealRowsThatAQuorumOmitsAfterASnapshot`).

The index is flat, and a reader downloads all of it. A tree of pages would need fewer bytes and more requests, and either is negligible beside a month of blocks.
The first period has no snapshot, because the first month contains the second period's, and a new network would otherwise write one while it starts.

docs/performance.md has the measurements. **Not done:** a validator does not copy the snapshots that it missed, the TypeScript client does not read them, and
months before the upgrade to 0.4.0 have none.

**REST.** A page's balances are a request parameter, because they can take a scan of millions of rows, and an exchange polls the newest page every second.
