# The TypeScript package

## Problem

The example spoke protocol version 1 to one validator, needed `Buffer` and the file system, and trusted whatever chain of
set changes that validator gave it. Wallets need Node.js and browsers, untrusted gateways, and the Go SDK's two steps of trust.

## Options

| Question | Option | Result |
|---|---|---|
| Protobuf | `protobufjs` and `@confio/ics23`, as in the example | Dropped. The reflection of the former generates code at run time, which a strict Content Security Policy forbids. |
| | A reader of two wire types over the existing codec | Chosen. The only state proof is one membership, checked from a leaf that the client builds. `@confio/ics23` stays in a test of the vectors. |
| Transport | The decoded JSON API and `EventSource` | Not built. `EventSource` cannot submit or bound a message, and validators do not serve that API. |
| | Connect's JSON over `fetch` | Chosen. One bounded reader serves gateways and validators. |
| Confirmation | Extra requests for claims | Not built. |
| | The tips that signing already fetched, reused for 30 s | Chosen. With one gateway, a wallet signs, waits and reads a balance in 7 requests; a validator's two tips are among them. |
| Non-inclusion | From an ID and a height that the caller gives | Refused: a wrong height would prove a paid transfer unpaid. |
| | From the signed bytes, after checking their signature | Chosen. Without that check, one damaged byte gives a new ID, which truly was never included. |

The bundle has 91 kB, or 35 kB with gzip. A wait moved from a server that never answers to another gateway after 1,802 ms in
each of three runs, on a shared machine.

## Limits

Validators send no CORS headers, so a browser confirms the current set among gateways only. A test shows the price: with a
single gateway, retired keys can forge a balance, and with four they cannot. [That was fixed later](bugs/retired-keys-without-a-quorum.md).
