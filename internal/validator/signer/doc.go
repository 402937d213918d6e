// Package signer signs a validator's consensus messages and decides when a returning validator may sign again.
//
// The signing state is a file with the position (height, round and step) of the latest signed message. That prevents a
// double signature only while the file is current, and after a start it may be missing or an old copy. The
// [SigningPolicy] therefore computes a fence: the last height at which the key may have signed before the start. The
// fence is two heights above the tip that a quorum reports, or the height of the key's latest vote that a peer holds,
// if that is higher. The policy then decides as follows:
//
//  1. Once the ledger has passed the fence, the key may sign, whatever its state says.
//  2. Until then the key waits, as long as the ledger can advance without it.
//  3. If the ledger cannot, the key resumes from its signing state, unless that is missing, older than a vote that a
//     peer holds, or a copy that was taken without a clean stop (binding.go). A state that has signed nothing also needs the peers' records to show that it is the key's first.
//  4. Otherwise only the operator's override for that height permits signing.
//
// Invariants:
//   - Signed positions strictly increase. The only exception is the latest message, which may be requested again and
//     then gets its original timestamp and signature.
//   - A signature leaves the package only after its position is synced to disk.
//   - The file also holds the latest precommit for a block, so the lock survives the loss of any other file.
//   - The caller runs the consensus engine only after the policy has admitted the signer.
//   - A missing file never means that the key is new. Only [Initialize] states that.
package signer
