// Package paymentcmd implements the commands that sign or submit one transaction: transfer, send, cancel, submit and
// channel.
//
// A payment command validates its arguments, selects the ledger and the fee, and signs. It then either writes the
// transaction to a file (--sign-only) or submits it. With --id, the command first looks for a payment that has used the
// ID, so that repeating the command pays at most once.
//
// Every path that submits calls MarkSubmitted of the application's payment state first; package console explains why.
// The multisig, payout and status commands reuse the exported flags, checks and transaction files.
package paymentcmd
