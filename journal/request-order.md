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

## One request at several validators

The long promise check found two violations, both through a gateway.

| Failure | Cause | Fix |
|---|---|---|
| 1 of 647,077 | A paused gateway resent a request before it had the block that skipped one transaction and executed the next. | A resubmission carries `max_height`. |
| 1 of 700,735 | With all validators paused, a gateway hedged a request. One validator rejected a transaction, another pooled it, and it executed after its successors in the same block. | The last two options below. |

| Option | Result |
|---|---|
| Do not hedge a sender's group | Not built. A paused validator would fail the request, and the confirmation at a second validator has the same race. |
| Exclude a transaction whose successor is in an earlier candidate | Not built. A draft may already have executed a bundle that is listed later. |
| Exclude a group if another bundle has reserved part of it in a different group | Chosen. Identical groups and single transactions are not repacked. |
| With `keep_sender_order`, refuse the rest of a partly pooled or overtaken group | Chosen. Admission omits duplicates, so the rest would form a bundle that no proposer can relate to the first. |

One case remains. Of a request `a b c`, one validator may accept `a c` while another concurrently accepts `a b`. No bundle
records that `b` precedes `c`. Closing it needs the IDs of rejected transactions in the bundle message.

## Long checks after these fixes

Seven runs of the long promise check used `599f3ac`, each on one 8-core machine. Five passed, and an outer timeout of 380 s ended one during its faults.
One reported a violation at about that timeout. Its record was deleted unread, so the rule and the cause are unknown.

## The rules are deleted

They never kept the promise: 24 of 40 `Submit` calls executed inverted after one gateway's rejection. They also did harm.

- A gateway merges wallets into one request, so the rules dropped transfers because of other senders. Deleting them alone lowered the transfers that
  missed a further Osprey block from 16, 36 and 19 per run to none in two runs.
- One customer who sent overlapping requests to all validators made each pool exclude different transactions. Voters then found every proposal incomplete,
  which cost two rounds at every height. The same requests now cause no rejected proposal.

The wrong guess was that one more rule would close the last case. A proposer is free to order a block, and nothing signed records a request.
Account sequences are signed and checked by every block, so they replace all of the above.

## A withdrawn promise

Release 0.2.0 promised that one sender's transactions in one request keep their order. That promise is withdrawn, not fixed.
A model's long promise check first found the inversion. Its expected failure was [reclassified](reclassified-known-issues.md).

No rule can keep an unsigned order. Take a validator that holds only `b`. Either the client sent `b` alone, or it sent `a b` and an endpoint
rejected, delayed or dropped `a`. The signed bytes are equal in both cases, and the endpoint is not trusted to say which holds. The validator must execute `b`
in the first case, so it does in the second. `a` then stays valid until it expires, and anyone who has it can submit it. Voters cannot refuse that block, for the same reason.
Only bytes that the sender signs can relate the two, and that is an account sequence.

## Slow transfers during an upgrade from 0.2.0

`upgrade.json` at 3,200/s had a maximum of 38.4 s once, and of 26.4 s in two later runs on a busy machine. The slowest were submitted within 0.3 s before an Osprey slot, missed that block,
and then also the next. In the second of those runs, release 0.2.0 was built to log each transaction that its order rule excludes as overtaken. It excluded 29 on Osprey and 338 on Kestrel. Both transfers
above 18 s were among them, on all six validators that still ran 0.2.0, and one of those proposed the missed block. So the cause is the deleted rule, and it ends with the last old proposer.

The 38 s case did not recur. It would follow from two old proposers in a row, if the resubmission between them reached an upgraded validator, which still has the transaction pooled and
builds no new bundle. Bundling such a duplicate again for old peers was not built. It would serve one upgrade, and leave the 26 s.
