# Bounding what a proposer costs after its slot

## Problem

With 2 of 7 validators Byzantine at 3,000/s, p99 was 19.2 / 28.7 s and 28.6 / 21.8 s (from Kestrel / from Osprey) against a target of 18 s.
Osprey heights took up to 20 s. The Byzantine block had about 540,000 signatures that no pool had seen. At 20 µs each, 2 cores need over 5 s
for those alone, and the whole allowance is 4 s. A faster verifier could therefore not be the fix: the work had to leave the time after the slot.

## Options

| Option | Result |
|---|---|
| Lower the default `max_transactions_per_second` | Not built. 30,000/s must pass with defaults. |
| A deadline on the whole check | Not built. Every Byzantine turn costs the full deadline, and a busy machine rejects honest blocks. |
| Make unannounced bundles invalid | Impossible: validity cannot depend on what one validator has received. |
| Prevote nil, before fetching, if too many bytes are neither pooled nor executed ahead | Chosen. It needs no timer, and honest proposers already announce their bundles. |

The limit must end, or validators that restarted with empty pools would never decide. It lasts for as many proposals as there can be Byzantine validators.

With that rule alone the old measurement would have been vacuous, since its full blocks are refused unread. So the Byzantine validators gained five
more attacks, among them full blocks that are announced in time, and the densest block that fits under the limit.

Announced blocks at first committed up to 3.2 s after their slot, by the Byzantine validator's own log, which includes about a second of its signing.
We guessed that the sync of 150 MB of bodies was the cause, and now sync each step of a long announcement during the next. The next run's Osprey blocks took
at most 0.5 s, but a later one had 2.7 s, and all ran beside other work. That change's own gain is therefore not established.

The timeout for a withheld body fell from 2 s to 1 s plus a share per byte. Two adjacent Byzantine proposers would otherwise cost 2 + 4 s.

## Omitted transfers

An empty, valid Osprey block delays 12 s of transfers by another 12 s.

| Option | Result |
|---|---|
| Reject only if the validator's own bundles are missing | Not built. Nobody can abuse it, but a few gateways may submit to too few validators to block a quorum. |
| Compare bundle digests | Not built. Honest proposers repack bundles, so an overspending customer could cost a round at every height. |
| After execution, count due transactions that could not have failed, and due batches that are still deliverable | Chosen. |

This stops a broken or lazy proposer, not a determined one. That can omit an eighth, pay to fill half a block, or send bundles to all but
the two proposers before it, which exhausts the rule.

## Mistakes

- The goroutine that samples the pools read the tip during replay, when there is none, and crashed a starting validator. Tests with block intervals below 1 s never start it.
  A run on separate machines found it.
- Inline bodies declare no size, and were not counted.
- An independent reader found five more: a withheld announced body blocked shutdown, a repeated pooled bundle raised the limit, limits counted
  each validator's own rejections and so added up, and honest blocks counted as omitting at a flow limit or with a lane full of small batches.
- The harness counted unverified block items, so an oversized answer ended one run. It now checks them against the header.

## Results

One run each of `make byzantine-load`, beside other work, while those mistakes were being fixed.

| Attack | p99 (s) | Osprey's slowest block (s) | Largest validator (GB) |
|---|---|---|---|
| `unannounced`, the original one | 14.10 / 14.09 | 2.4 | 1.2 |
| `announced_valid` | 14.90 / 15.86 | 2.7 | 2.1 |
| `announced_invalid` | 14.07 / 13.99 | 0.5 | 2.5 |
| `tolerable_invalid` | 14.85 / 13.93 | 1.4 | 1.5 |
| `withheld` | 15.07 / 15.17 | 1.6 | 2.8 |
| `empty` | 14.06 / 14.01 | 0.4 | 1.4 |

Not measured: a proposer that combines a late proposal, a slow body and a split vote. By their timeouts, two adjacent ones could exceed 18 s.
