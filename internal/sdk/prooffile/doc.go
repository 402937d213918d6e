// Package prooffile builds, encodes and verifies the proof files of transactions and of balances. docs/encoding.md
// specifies their layouts.
//
// Invariants:
//   - Proof.Verify and VerifyBalanceProof need only the file and a network file, and open no connection.
//   - A file has the validator set changes that lead from the network file's set to each of its signed headers.
//   - Verification refuses a header of a set that the network file shows to have retired. It cannot know of later changes,
//     so its result names every signing set.
package prooffile
