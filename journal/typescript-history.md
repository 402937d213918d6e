# History in the TypeScript client

## Problem

The client got past blocks only from the endpoints' APIs. A comparison with the Go SDK showed three wrong results on a ledger of protocol version 4:

- If every endpoint lacked a block, a wait ended with `HistoryPrunedError` and a follower of deposits ended too, although a mirror had the block.
- A network file that pins the current validator set could verify no block of an earlier set.
- A transaction whose window no index had stayed `unknown`.

A fourth item, the offline refusal of a set that the checkpoint shows to have retired, was already implemented and tested.

## Design

`history.ts` follows the Go reader: anchor, tree, header, event hashes, bodies. It differs where a browser gains from it.

| Decision | Alternative | Reason |
|---|---|---|
| One block per call, with the open segment and a prefetched window cached per source | A scan with workers, as in Go | JavaScript verifies on one thread, so workers would only overlap requests. The same call then serves scans, single headers and the descent by parent hashes. |
| `DecompressionStream` | The package `fflate` | Node.js 20 and browsers have it, it adds nothing to the bundle, and the reader stops it at the stated size. `fflate` was installed and removed without a measurement. |
| The head's CRC-32C is ignored | Check it | Verified hashes cover every field that the client uses. |
| `block-hash.ts` stays | Delete it | A network of release 0.3.0 has no accumulator and no archive, and a header above the anchor is in no tree. Both still need a quorum's hash. |
| Mirror failures lose their cause | Keep it | The backoff would take a mirror that is down for an overload of the gateways. |

## Measurements

A follower read 1,024 empty blocks of a ledger with four validators over loopback, in one Node.js 20 process, alternately without and with archives. The machine was shared and busy, and the process had two cores with the devnet.

| Source | Requests | CPU time, three runs |
|---|---|---|
| API | 70 | 2,762, 2,087 and 1,889 ms |
| Archive | 39 | 1,049, 880 and 835 ms |

Full blocks were not measured. The minified bundle grew from 61.7 to 70.8 kB after gzip, together with the decoder of all transaction forms, key derivation and amounts. The BIP-39 word list is a separate entry point.

## What the tests found

Removing the checks of `events_root`, of a body's hash and of the accumulator's leaf made the tests of a hidden event, a forged memo and a forged block fail. A first test that only overwrote the bodies passed without the hash check, because decompression failed first.
Older tests that expected `HistoryPrunedError` on a version 4 devnet began to get the right status instead. They now simulate a ledger from before the accumulator, with unchanged assertions.

A first draft kept a scan's progress in a field that a concurrent scan of another window could replace, so that skipped blocks could have counted as absent. Reading the code found that, and no test did.

## Not done

A scan finds a transfer's inclusion and settlement, but not its credit, because nothing bounds the destination's heights from below.
