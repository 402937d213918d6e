# Two round trips after a block

## Problem

After its long poll returned, a relayer listed, offered, downloaded and uploaded in series. The last Kestrel block before an Osprey slot
leaves less than 2 s for that, and a distant or busy gateway lengthens each step. `TestUploadEndsTwoRoundTripsAfterTheBlockNotice`
gives each request 100 ms of virtual time. It counted 4 through validators and through a gateway, and now counts 2.

## Options

| Option | Outcome |
|---|---|
| The listings as new fields of `WaitForBlock` | Not built. It needs no fallback for 0.2.0, but pages of up to 2 MiB would use the memory budget of customers' queries. |
| A new method, `WaitForListings` | Chosen, and saves one round trip. An endpoint of 0.2.0 answers `unimplemented` before the wait, so the relayer falls back on each poll and remembers nothing. |
| The messages in the notice | Not built. A Kestrel block at 3,000/s has 330 KB, which is 165 MB for 500 relayers. If only some got them, those would offer last and lose the race. |
| Every relayer downloads beside its offer | 80 relayers downloaded one batch 80 times. |
| The same, but an endpoint serves only four such prefetches per chunk | Chosen, and saves the other round trip. At most 35 downloads with 80 relayers and 7+7 validators. Four was not tuned. |
| A prefetch beside every offer, not only the first | 117 downloads in that test, and 17 by a single relayer of a message that was already pooled. |

An endpoint of 0.2.0 would ignore the limit (20 downloads by 20 relayers), so it gets no prefetch.

These cases still take more: a refused prefetch, a backlog, a striped block above 4 MiB, a listing above 2,048 entries, and a validator set change.
A gateway's own requests to validators are still in series.

## Races and income

Three relayers used the validators and two used gateways, on one busy machine, for 60 s at 200 transfers/s. One run, in which four of them were read:

| Relayer | Deliveries won, lost | Acknowledgements won, lost | `income_total` at its last poll |
|---|---|---|---|
| validators | 24, 7 | 23, 6 | 11,808 |
| validators | 26, 5 | 12, 17 | 3,037 |
| validators | 22, 9 | 12, 17 | 5,544 |
| gateways | 0, 31 | 0, 29 | 0 |

Fewer round trips did not help the relayer behind a gateway, since its competitors gained them too. Hence `--endpoints`, and the guide's advice.

The 31 deliveries have 72 winners, because equally fast relayers are each first at a different validator. A lost race is therefore reliable and
a won one is not, and income is read from the verified balance instead of being computed from accepted uploads. Exact wins would need each block's events.

## Sending bodies ahead of their proofs

Not built, and not profiled again. In [capacity.md](capacity.md), 95% or more of an Osprey block usually reaches the first Kestrel slot at 180,000/s.
A credit waits for that slot however early its batch arrives, so the gain is limited to the remainder. Crediting the block, 0.7 to 1.5 s at that rate, delays every transfer.
