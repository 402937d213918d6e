// Package channel implements the packet lifecycle of one ledger: it groups outgoing packets into
// batches, decides which incoming packets are credited, applies the settlement rule, and prunes
// receipts. It moves no tokens and verifies no proofs; the caller does both.
//
// Each relay step has a Plan method, which changes nothing and fails if the step would have no
// effect, and an Apply method, which cannot fail. Invariants:
//
//   - A batch's commitment, body and settled bitmap exist until its last packet is settled. In the
//     current ordered stream they also exist until its receipt is proven, so that stream has no hole.
//   - A batch keeps its stream for life, through an upgrade and through a change of epoch.
//   - A channel exists until it is closed and all its packets are settled.
//   - A receipt is written once. It is deleted only after the source has acknowledged its credits, and
//     pruned_below then refuses the batch forever.
//   - A packet is credited only below its timeout height, and refunded only with a proof from that
//     height or later, or after an earlier packet of its ordered channel was refunded.
//   - The credited packets of an ordered channel are a prefix of its sequences.
//
// The package is deterministic: it uses no clock, network or disk.
package channel

import "errors"

// Reasons why a relay step has no effect.
var (
	// ErrAlreadyReceived means that the batch has a receipt.
	ErrAlreadyReceived = errors.New("batch is already received")
	// ErrPruned means that pruned_below has already passed the batch index or the watermark.
	ErrPruned = errors.New("receipts are already pruned")
	// ErrExpired means that timeouts leave no packet of the batch to credit.
	ErrExpired = errors.New("no packet can be credited before its timeout")
	// ErrAwaitsPredecessor means that an earlier batch of the ordered stream must be delivered
	// first. The batch may apply later, even in the same block.
	ErrAwaitsPredecessor = errors.New("batch waits for its predecessor in the ordered stream")
	// ErrChannelStopped means that an earlier packet of a version 1 ordered channel has expired.
	ErrChannelStopped = errors.New("ordered channel has stopped at an expired packet")
	// ErrNotInFlight means that the batch is fully settled or was never sent.
	ErrNotInFlight = errors.New("batch is not in flight")
	// ErrNothingToSettle means that the settlement rule leaves every unsettled packet pending.
	ErrNothingToSettle = errors.New("no packet can be settled")
)
