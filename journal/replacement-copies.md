# The proposer copies a replacement in front of its payment

## Problem

A proposer moved the whole bundle of a cancel in front of the payment's bundle ([fee-order.md](fee-order.md)). Testers broke that in three ways:
[a copy of the payment](bugs/cancel-loses-to-copy-of-its-payment.md), [another sender's sequence](bugs/cancel-held-back-by-another-senders-sequence.md)
and [the cancel's own sequence](bugs/sequenced-cancel-loses-to-its-payment.md). No order of whole bundles exists if a payment shares a bundle with its predecessor,
or if two bundles cancel each other's payments.

## Options

All but the last were rejected on paper.

| Option | Result |
|---|---|
| Add the missing edges to the order | It cannot split a bundle, so the exception for a predecessor stays, and so do cycles. |
| Leave the payment out of its bundle, or put the replacement in its place | Always right, but no voter has the new body. One cancel per bundle, about 100 a second, would make a whole block unexpected, and voters reject such a proposal. |
| Rewrite the bundle in every pool, so that voters do have it | The same cancels, sent just before the slot, make every validator copy, hash and store a whole block. |
| The pool inserts copies where it predicts that they are needed | It must simulate account sequences, and a draft runs the candidates in another order than the pool lists them. |
| The builder always inserts a copy, and execution discards the needless ones | Chosen. |

The pool now only says which transaction must get a payment ID. In front of each candidate with another transaction of that ID, the builder executes a new bundle with the
replacement, and with the sender's earlier account sequences from that candidate. Only the cancelling sender's own transactions are ever copied. A draft is overtaken exactly if it has used
the ID for another transaction.

## Cost

A block with a cancel has one more small body, which voters fetch unless it equals the cancel's own bundle. The cancel's original is skipped as a duplicate, or left out.
Large copies at first [exceeded the voters' limit of unexpected bytes](bugs/sequenced-cancels-make-voters-reject-block.md), so a voter now builds them itself in that case.
While any replacement is pooled, the builder reads the transactions of its sender's shard, one in 32, before it executes them.

## Test

`TestRandomSubmissionsToSeveralPools` in `internal/validator/mempool` runs three pools and a drafting builder. All 16 of its seeds fail on release 0.4.0.
It also found that the builder deferred all later transactions of a sender for one that needed a used-up resource.
