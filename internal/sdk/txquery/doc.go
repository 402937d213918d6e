// Package txquery determines the status of a transaction or a payment ID. Unlike package txwait, it returns the current
// state and does not wait for a later one.
//
// A query has up to three stages. It finds the block that executed the transaction (inclusion.go), or evidence that none
// did (absence.go). If another transaction may have used the payment ID, it searches for that one (payment_search.go).
// For a transfer, it then reads the credit from the destination and the settlement from the source (outcome.go).
//
// Invariants:
//   - Every state other than StateUnknown and StatePending rests on verified blocks, verified state or signed attestations.
//   - StateNotIncluded needs attestations of more than a third of the voting power, or a scan of every block that could
//     have executed the transaction.
//   - Missing data never decides an outcome. A transfer whose evidence is unreachable or pruned is in StateUndetermined.
package txquery
