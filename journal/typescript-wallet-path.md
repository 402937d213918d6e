# The TypeScript client on the new wallet path

## Problem

The TypeScript client had its own, older wait rule. It asked two operators for every tip, sent each transaction twice, and knew neither receipts nor evidence.
It had no bulk calls, and took about 10 ms of CPU time per transfer, which limits one process to about 100 transfers/s. The target is 500.

## Design

- `wait-rule.ts` and `wait-schedule.ts` are the state machine of `internal/waitrule`, and run its cases. The old rule and its own cases are deleted.
- `operators.ts` verifies confirmations, receipts and bare challenges. A relayed tip serves only for signing. If its confirmations do not suffice, the client asks a quorum as before.
- `client/testdata/proof-states` has 16 proofs with the state that both SDKs must derive, half of them invalid. The published vectors had no refund, decline or invalid proof.
- `getStatuses` reads each state from a watch that ends at once, because that avoids an HTTP request. A watch has no coverage, so an answer without a proof is repeated over HTTP.

## Measurements

`sdk/typescript/test/benchmark.ts` ran in Node.js 20 on one core. The devnet had 4 validators per ledger, 3 gateways and blocks of 2 s and 12 s, on three other cores.
The machine was shared and heavily loaded, and some runs shared their cores with tests. Runs offered load for 24 s unless stated. The floor of p99 is 13.9 s.

| Client | Rate | CPU per transfer, each run | p99, each run |
|---|---|---|---|
| Before, `submitAndWait` | 50/s | 9.3, 10.8, 10.4 ms | 14.4, 14.0, 14.3 s |
| New, `submitAndWait` | 500/s | 1.17, 1.34 ms; 1.42 ms for 60 s | 14.0, 14.6 s; 15.0 s |
| New, `pay` | 500/s | 1.59 ms | 14.5 s; 16.7 s in an earlier build |
| New, `submitTransactions` and `getStatuses` every 8 s | 500/s | 1.74 ms | 21.7 s, which includes the polling interval |

The old client was not run at 500/s. The new one sent 1.0 to 1.1 socket requests per transfer in these waits, and opened 3 or 4 sockets, because single late receipts or results start probes.

Each change by itself, measured by switching it off in the new client:

| Change | Without it | With it | Decision |
|---|---|---|---|
| Ed25519 of `node:crypto`, where it exists | 6.5 ms, at 50/s | 1.2 to 1.3 ms | Kept. Only its acceptance is final, so the rule is still ZIP 215. Browsers keep the portable library. |
| A transaction's signature is verified once | 1.49, 1.47 ms | 1.26, 1.22 ms | Kept |
| SHA-256 of `node:crypto` | 1.17, 1.34 ms | 1.26, 1.22 ms | Dropped. It is twice as fast in a loop, but gave no measurable gain here. |

A new wallet that signs, waits and reads its balance used one socket, four requests and 7.5 kB of JSON responses, with four validators per ledger. A wallet that waited through
a halt of 53 s, and one that started 45 s into it, each used one socket and one more request. With 21 validators, ten consecutive `signTransfer` calls verified one signature each, the transaction's own.

## What failed

- **A gateway of release 0.3.0 refuses unknown JSON fields.** It closes the socket with code 1007. The first fix fell back to HTTP, on the wrong guess that Connect ignores such fields.
  A run against the released binary showed that it does not. The client now repeats the request without the new fields, and omits them for ten minutes.
- **A wait for a pruned transaction never ended.** The old probe asked for a tip before its watch, so a gateway whose watches failed with `out_of_range` still counted as answering, which led to a query.
  The new rule has no such answer. That error now counts as an unproven claim.
- **A bulk status was `credited` for an acknowledged transfer.** A watch sends the skipped credit first, also with a later `known_state` if it must explain at once. The client now reads the watch to its end.

## Not built

The client sends `get_tips` after the upgrade instead of using `tips=confirmed`, which costs a new wallet one round trip. It does not read archive segments.
