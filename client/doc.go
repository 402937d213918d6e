// Package client is the Go SDK of proofrelay.
//
// It trusts the validator sets in a Network and no single validator or gateway. Every positive result (saved,
// credited, refunded, a balance, a deposit) is proven against a verified header. The one final
// negative result, StateNotIncluded, needs signed attestations from more than a third of the voting
// power. An endpoint that is down, slow or lying costs time only: requests move on to the others.
//
// [Open] returns a [Client], and [Client.GetLedger] one of its two ledgers. These methods of [Ledger] are the usual entry points:
//
//   - [Ledger.Pay] and [Ledger.PayAll] make payments at most once per ID.
//   - [Ledger.SignTransfer], [Ledger.SignSend] and [Ledger.SubmitAndWait] are the separate steps of one transaction.
//   - [Ledger.GetStatus], [Ledger.FindPayment] and [Ledger.Wait] report what became of one.
//   - [Ledger.GetBalances], [Ledger.FollowDeposits] and [Ledger.GetStatement] read accounts.
//   - [Ledger.GetProof] and [Ledger.GetBalanceProof] return evidence that others can verify offline.
//
// All methods of Client and Ledger are safe for concurrent use. The data types are aliases of internal types, and the
// comment of each lists its fields and methods.
package client

// This package has no logic. Each declaration forwards to a package under internal/sdk, and its comment is a copy of the
// one there. Edit the original, and run `go test ./client -run TestCommentsMatchInternalPackages -update`.
