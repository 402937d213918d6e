# Deciding races between relayers

All figures are single runs on a 32-core AMD EPYC machine that ran other work at the same time (load
average 25 to 260). Byte counts and fees do not depend much on that; times would.

## Problem

Every relayer sees the same batches at the same moment. If all 40 upload, a validator reads each batch
many times. If the pool grants an exclusive right to upload, a relayer that never uploads blocks the
batch. If the first valid upload simply wins, skipping the offer saves a round trip, and flooding pays.

## Offers

| Option | Outcome |
|---|---|
| A lease that passes to the next offerer when it expires | Not built: the delay grows with the attacker's identities, and a connection is a free identity. |
| One sender, then everybody after one delay | Not built: one slow honest upload makes every relayer upload, just when the validator is busiest. |
| One sender, a second after 150 ms, everybody from 300 ms | Chosen. The worst case is constant and well under the 2 s to the next slot. The intervals were not tuned. |

Pulls from peers use the same schedule, so a batch that a local relayer is uploading is not pulled too.

With 40 honest relayers and 3,000 transfers/s from Kestrel for 48 s, the busiest Osprey validator
received 7.79 MB for 7.71 MB of finalized relay data (1.01). The reported `relay_ingress_ratio`, 1.48,
is Kestrel's: it finalized only 97 KB of acknowledgements and headers, against which offers and
repeated headers count.

## Who earns the fee

| Rule | Run of `duplicate_flood` (30 flooders, 1 honest relayer) | Flooders' share of fees |
|---|---|---|
| The first valid message keeps the key | 36 s | 15.7% |
| A requested message replaces an unrequested one of equal progress | 96 s, twice | 0 |

The expectation was that the flooders would take nearly everything under the first rule. They did not,
probably because their shared bandwidth limit was active in both variants; flooders with their own
addresses would not share it. The first variant is `rank.isAbove` without its second condition.

Refusing or delaying unrequested uploads would also remove the incentive. It was not built, because a
flooder's valid message is still a delivery if no honest relayer is running, and a one-line client
should work without offers. A replacement costs one more transfer of the body, but no hashing: the
pool compares the bytes and reuses the prepared body.

## Headers

A cap on new headers per block looked like the defense against messages proven at many different old
heights. It would have created an attack: such messages would occupy their keys and then wait for
header capacity. Instead a header needs a useful message to enter the pool, unless it is the newest or
a set change, and the pool holds no more headers than one block takes. Each height is included at most
once, so an attacker can add at most one header per counterparty block.

With the 39 hostile relayers of `hostile_relayers`, blocks carried 55.54 and 55.55 relay bytes per
transfer in two runs, against 55.52 with one honest relayer alone.

## Ordered batches

A check of "the predecessor is in the pool" is not enough to call a batch deliverable: skipping one
batch and uploading all its successors would fill the pool with batches that cannot run, and exclude
the one that they wait for. The pool tracks deliverability along the whole chain, and waiting batches
have a separate capacity (`TestWaitingBatchesCannotExcludeTheirPredecessor`).

## Reaching the proposer in time

At 30,000 transfers/s an Osprey block makes about 360 batches, 20 MB, which must be in the next Kestrel
proposer's pool within about half a second. `go test ./internal/validator/relaypool -bench Dissemination` uploads
them to one of 7 pools in one process, connected by TLS on loopback, and waits until all hold them. It
leaves out the relayer's download and the store. The variants ran alternately, 10 iterations each time.

| Variant | Three runs, ms |
|---|---|
| 1 verification slot, 4 concurrent fetches per peer | 555, 560, 555 |
| 8 slots, 1 fetch | 298, 357, 405 |
| 8 slots, 4 fetches (chosen) | 281, 290, 485 |

Parallel verification about halves the median. Concurrent fetches are within the noise on loopback;
they are kept for links with a real round trip, where they were not measured.

## Scenario results

Single runs of `proofrelay-bench run --scenario scenarios/NAME.json --report FILE` at 3,000 transfers/s,
on one 32-core AMD EPYC machine that also ran other work.

| Property | Run | Result |
|---|---|---|
| Relay bytes per transfer with 39 hostile relayers | `hostile_relayers`, against the same load with one relayer | 55.55 against 55.52 |
| Fees of flooding and withholding relayers | `hostile_relayers`, `duplicate_flood`, `swarm` | 0 |
| Blocks until a needed header lands | the same three | 1 |
| `relay_ingress_ratio` | 48 s of the `swarm` load with 40 honest relayers | 1.48 |
| Validator CPU with 500 relayers over that with 40 | 48 s of `swarm_500` and `swarm_40`, 21+21 validators | 1.18 on the source, 1.57 on the destination |

## Ingress on 8 cores

`peak` once had a `relay_ingress_ratio` of 5.3 on 8 cores. That is close to 40 relayers over 7 validators, which is what asking everybody after 300 ms costs if first uploads take that long. It was not reproduced:
48 s from Osprey on 8 cores gave 1.8 on the destination, and 2.7 on the source, which finalized only 116 kB. The schedule is unchanged, because a later third step would lengthen what a withholder can delay.
