# Request order

## Problem

A transaction that fails in its block must not execute after the rest of its request. Pools ensured that by remembering the bundles
of finalized blocks. A validator that restored a snapshot has seen neither those blocks nor their digests. Unit tests showed it
proposing the failed transaction again, from its own pool and from a lagging peer's bundle.

## Options

| Option | Result |
|---|---|
| Refuse or evict a bundle that holds any executed transaction | Not built. A bundle holds many clients' requests, and the SDK submits one transaction to several validators when it fails over. That client, or a proposer, would drop up to 4,095 other transactions. |
| Put finalized digests in the snapshot | Not built. It adds consensus state, and blocks do not name the originals of repacked bundles. |
| Send request boundaries with the bundle, and exclude what precedes an executed transaction in its request | Chosen. It reads only the replay set, and touches no other request. |

The boundaries are a bitmap of at most 512 bytes, outside the digest. A proposer leaves the excluded transactions out of a new bundle,
which peers fetch like a repacked one. A peer that sends false boundaries can change the order, as it can when it proposes.

The replay set forgets an ID when it expires, so an expired successor counts as executed. The price is that a transaction is also dropped
when a later one of its request expires unexecuted. Submitting it again succeeds.
