# SDK: retired keys and unknown outcomes

## Retired keys

Release 0.1.0 adopted, once at startup, the list of set changes that most endpoints served, and gave each set a last
height. Two faults followed. A running follower never heard of a later change, so one endpoint with the retired keys
fed it a forged deposit. An endpoint that omitted the changes A to B and B to A produced a list with the same end as the
honest one, was adopted, and made B's blocks unverifiable.

| Option | Result |
|---|---|
| Repeat the startup vote periodically, and compare set chain hashes | Not built. It fixes both faults, but retired keys could still forge a block at a height at which they were valid, such as one after an old cursor. |
| Follow block hashes down from the current tip | Not built: 302,400 headers for a week of 2 s blocks. It is used within one page. |
| Have a quorum confirm the hash of every header | Not built. A quorum per proof exceeds a wallet's 6 requests, and a block that only one archive keeps could never be confirmed. |
| Separate "follows from the pinned set" from "is current" | Chosen. |

Known sets have no order and no heights, so no endpoint's list can damage another's. The set chain hash makes an
incomplete list a failure of that endpoint, and makes a proof file's list complete. Each latest header that an endpoint
serves is also its claim about the current set, so a balance or tip query confirms the set with no further request.

A header is trusted if more than a third of the confirmed set signed it, or else if a quorum serves its hash. Without the
overlap rule, replacing one validator would make all history that only one gateway keeps unconfirmable. Once at most
a third of the current power is among a block's signers, [parent hashes](bugs/only-archive-after-set-turnover.md) confirm it.

The cost: a follower needs a quorum and not one endpoint, and makes a small request to each member per page. A relayer
is exempt, because the destination's light client verifies its headers again.

## Unknown outcomes

`saved` and `Refundable` rested on missing events and a missing receipt, both of which pruning also causes. Waiting for
every endpoint would only have hidden that while some archive is reachable. They now rest on state: the source's commitment,
read after the receipt, shows that the receipt cannot have been pruned. Where neither state nor a quorum with the whole
history decides, the state is `undetermined`. A flag beside `saved` was rejected, since an old program would ignore it.

`not_included` took its ledger and window from the caller. A checksum in a text reference would catch typing errors but
not a program's wrong value, so a reference carries the signed bytes, whose hash is the ID.
