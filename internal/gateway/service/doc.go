// Package service implements a gateway's GatewayService, and the LedgerService of each ledger. The wallet socket and
// the REST API are other transports for the same code.
//
// A gateway is untrusted, so its answers carry proofs wherever the ledger provides them. History comes from the
// gateway's own index. Current state, and validators' attestations that a transaction was not included, come from the
// upstream endpoints. While the gateway is not current, [PastProofs] serves only the proofs of indexed blocks, which
// stay true.
//
// A [Watch] is one client's wait for one transaction. It has no goroutine, and passes these steps:
//
//  1. It subscribes to the transaction's ID, reads the index, and submits the signed bytes if no block has executed
//     them.
//  2. The block that executes the transaction schedules the watch. For a transfer, the watch then subscribes to the
//     delivery of its batch on the destination, and to the settlement on the source.
//  3. Each time that it is scheduled, it reads the index again and sends the client any state that the client lacks.
//  4. It finishes at a final state, or at the state that the client has asked for.
//
// [Gateway.Run] checks the watches for what no block announces: an expired transaction, a refusal by the validators,
// and a ledger that the gateway has lost. If the client asks for it, a late watch also sends evidence of why it is late
// (evidence.go), and other operators' receipt for the submission (confirm.go).
//
// Invariants:
//   - A watch subscribes before it reads the index, so it misses no block between the two.
//   - A watch calls its [Sink] one call at a time, and Sink.Finish is the last call.
//   - A gap in the index is never reported as the absence of a transaction or of its outcome. A transaction is reported
//     as not included only with validators' attestations.
package service
