// Package operator collects other operators' confirmations for this gateway's wallets, which then need no connection to
// those operators. trust.Confirmation says what one proves.
//
// A wallet sends a random challenge with its transaction. Once a validator has accepted the transaction, the gateway
// adds both to a batch (queue.go), and forwards the batch to other operators. Each of them submits the transactions
// too, and signs the batch's Merkle root together with its tips of the ledgers. The wallet's receipt is those
// signatures and the path of its entry. Challenges without a transaction share a single entry (challenges.go). The
// [Operator] also keeps recent confirmations of an empty batch, which attest only the tips.
//
// Invariants:
//   - Each confirmation is checked as a wallet will check it, so one faulty peer cannot make all wallets of this
//     gateway open a second connection.
//   - The submissions that wait for a confirmation are bounded in total and for each client.
//   - Forwarding is best effort and never repeated. A wallet without a receipt sends its own copy to another operator.
package operator
