# The explorer's index and charts

## Problem

Validators index transactions by ID, not by address. The explorer must list an address's payments, follow 30,000
transfers per second, and stay in bounded memory.

## Address index

This is the index of release 0.1.0 (commit d6c8133). [The gateway's](#on-the-gateways-index) has replaced it.

| Option | Result |
|---|---|
| A map from address to decoded payments | Not built. It costs two map writes and several allocations for each transfer, and the same again at eviction. |
| An index on disk | Not built. It would cover all history, but the explorer would gain a stored format and its own pruning. It is the next step if address timelines must span days at peak rates. |
| Keep the encoded batches, and scan them for the address's 20 bytes | Chosen. A write is one copy, and eviction drops whole blocks, so the covered heights are exact. |

256 MiB holds 3,024,896 payments without memos, 89 bytes each. A search for an absent address scans all of them in 22.1
to 22.6 ms (the benchmark of package `activity` in release 0.1.0, three runs on a busy 32-core AMD EPYC).

In a run of 30,000/s from Kestrel and 3,000/s from Osprey, the explorer used 3.6 s of CPU for 2,508,681 transfers and
at most 474 MiB, and was at Kestrel's tip in all 20 samples. Its relayer tables added up to exactly the harness's count
of credits.

One run each, with default flags, attached to the devnet of `proofrelay-bench run --dir`: 4+4 validators, 4 relayers and
84 s of load (Kestrel at 8,000/s for the first 12 s), on a 32-core AMD EPYC that ran other work too.

| Kestrel + Osprey rate | Transfers | CPU time | Peak resident | Address lookup | At Kestrel's tip |
|---|---|---|---|---|---|
| 30,000/s + 3,000/s | 2,508,681 | 3.6 s | 474 MiB | 3 to 36 ms | 20 of 20 samples |
| 30,000/s + 20,000/s | 3,935,743 | 5.6 s | 834 MiB | 4 to 111 ms | 20 of 20 samples |

## Two followers with no common order

Merging both ledgers' blocks in causal order would stop the whole page when one ledger is unreachable. Each follower
therefore runs alone, and a credit can arrive before its source block. Latency and header lag are computed when a report
is built, and early credits wait in a bounded cache. Vouchers can appear to exceed the escrow for the same reason, so the
page says `unbacked` only if neither light client is ahead of the block that the explorer has of the other ledger.

## Wrong guesses

- The first design took the initial backlog from one `live_packets` answer. That field counts whole batches, so a partly
  settled batch would have left a permanent offset. The explorer now polls it and keeps the tightest bound.
- The page first said that header lag grows on an idle network. An idle devnet showed 0 or 1: relayers send headers
  without traffic too.
- The first relayer table had all fees in one cell. With four denoms it could not be read; it now has a column per denom.

## On the gateway's index

The in-memory index lost an address's rows and the relayers' earnings at each restart. The gateway already had a durable
index, a follower, limits and a server, so the explorer's own were deleted. Only the start page's totals needed a design.

| Option | Result |
|---|---|
| Recount the index at each start | Not built. It grows with the history, and `--retention` would shrink the earnings. |
| Add to the totals in the index's write path | Not built. Those writes are idempotent and may repeat; sums are not, and wallets wait for that path. |
| A timer reads new blocks into commutative sums, which are saved every 30 s with the heights that they cover | Chosen. A crash recounts only the tail, and the backfill's order does not matter. |

Counting a transfer's send, credit and settlement takes 684 to 702 ns (`go test -bench . ./internal/explorer/overview`, three
runs on a heavily loaded, shared 32-core AMD EPYC). That is 0.14% of a gateway's budget of 500 µs per wallet.

The gateway's transaction lookup builds Merkle trees, and a page of rows would evict those that wallets wait for. A settled
row therefore reads only its small settlement event.

With 2 s and 12 s blocks, the warnings came 16 s (Kestrel) and 30 s (Osprey) after all relayers were killed, in one run.
They count the destination's block times, so a stalled ledger is not blamed on relayers.

One wrong guess: a validator's backlog count was first used only if its height was the latest counted one. With 100 ms
blocks it ran ahead, so the backlog read 0. The last four counts are now kept, and without one there is no chart.
