# The TypeScript client on the new wallet path

## Problem

The TypeScript client had its own, older wait rule. It asked two operators for every tip, sent each transaction twice, and knew neither receipts nor evidence.
It also had no bulk calls, and one process could not settle 500 transfers/s.

## Design

- `wait-rule.ts` and `wait-schedule.ts` are the state machine of `internal/waitrule`, and run its cases. The old rule and its own cases are deleted.
- `operators.ts` verifies confirmations, receipts and bare challenges. A relayed tip serves only for signing. If its confirmations do not suffice, the client asks a quorum as before.
- `client/testdata/proof-states` has 16 proofs with the state that both SDKs must derive, half of them invalid. The published vectors had only four valid ones, and the Go SDK did not run those.
