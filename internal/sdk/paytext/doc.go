// Package paytext decides which payment the text of an ID names, as pure functions.
//
// A ledger executes one transaction per slot, which is a payment ID of one sender on that ledger. A text has up to four
// slots: its exact and its normalized spelling, on each ledger. The SDKs and the commands with --id sign the exact one, and
// payout and the custody service sign the normalized one. No lookup sees a pending transaction, so the latter first use the
// slots in which a competitor could pay, each for a claim that names their own:
//
//   - the exact spelling on the paying ledger, if the spellings differ;
//   - the normalized spelling on the other ledger, unless the paying one is the key's home ledger.
//
// A program that finds a claim pays only in the slot that it names. One of release 0.4.0 reads it as a conflict.
//
// The home ledger is the one whose block that used HomeIdentifier has the earlier time. Nothing can change it afterwards,
// and only its payers omit the second claim, so any two payers of one text compete for at least one slot.
//
// model_test.go checks these rules for every interleaving of the programs. The TypeScript client has the same function
// Decide, and testdata/vectors.json keeps the two equal.
package paytext
