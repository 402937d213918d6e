// Package counterparty is a ledger's light client of the other ledger: the trusted validator set and
// the protocol roots of the newest verified heights. Invariants:
//
//   - Every root comes from a header signed by the set that was trusted when it was added.
//   - Only a header above the latest height changes the set, so changes are followed one at a time
//     and an old header cannot restore a retired set.
//   - A frozen client yields no root and accepts no header until governance replaces it.
//   - After its first version 2 header, the client takes no version 1 header, and keeps the roots of
//     those only below the activation. Such a header names no network, so one from another network with
//     the same keys could mint vouchers or pass as evidence.
//   - The client reads no clock, so it never expires.
package counterparty

import (
	"cmp"
	"errors"
	"iter"
	"slices"

	"github.com/proofrelay/proofrelay/lightclient"
	"github.com/proofrelay/proofrelay/protocol"
)

// RetainedHeightCount is the number of verified heights that a client keeps between blocks.
const RetainedHeightCount = protocol.MaxRetainedRoots

// Reasons why a client refuses a height.
var (
	// ErrFrozen means that the counterparty was shown to be Byzantine.
	ErrFrozen = errors.New("light client is frozen")
	// ErrKnownHeight means that a header's height is already verified.
	ErrKnownHeight = errors.New("height is already verified")
	// ErrUnknownHeight means that a proof's height is not verified, but its header could be added.
	ErrUnknownHeight = errors.New("height is not verified")
	// ErrStaleHeight means that a height is too old to be retained or precedes a recovery or an upgrade.
	ErrStaleHeight = errors.New("height is stale")
)

type verifiedRoot struct {
	height  uint64
	root    protocol.Hash
	version protocol.Version
}

// Client is an immutable light client. Methods that change it return a new one.
type Client struct {
	validators     protocol.ValidatorSet
	validatorsHash protocol.Hash
	// startHeight is 0 or the height of the last recovery. Nothing at or below it is accepted, so
	// the evidence that led to the recovery cannot freeze the client again.
	startHeight uint64
	frozen      bool
	roots       []verifiedRoot // by ascending height, all above startHeight

	// The remaining fields come from version 2 trailers, and are zero before the first.
	activationHeight         uint64
	recoveryID               protocol.Hash
	maxTransactionsPerSecond uint64
}

// NewClient returns a client that trusts validators, a valid set, and has verified no height.
func NewClient(validators protocol.ValidatorSet) *Client {
	return new(Client).Recover(validators, 0)
}

// Recover returns an unfrozen client that trusts validators, a valid set, for heights above startHeight.
// Any retained root may be forged, so it keeps none. It keeps the fields of the last trailer, which the
// next version 2 header corrects, so that a recovery does not readmit version 1 headers. An activation
// above the trusted heights may be forged too, and would make real headers stale, so it is forgotten.
func (c *Client) Recover(validators protocol.ValidatorSet, startHeight uint64) *Client {
	next := *c
	if c.activationHeight > 1 && c.activationHeight > startHeight {
		next = Client{}
	}
	next.validators = validators
	next.validatorsHash = lightclient.HashValidators(validators)
	next.startHeight = startHeight
	next.frozen = false
	next.roots = nil
	return &next
}

// Validators returns the trusted set, which the caller must not modify.
func (c *Client) Validators() protocol.ValidatorSet { return c.validators }

// ValidatorsHash returns the hash by which headers name the trusted set.
func (c *Client) ValidatorsHash() protocol.Hash { return c.validatorsHash }

// IsFrozen reports whether the client is frozen.
func (c *Client) IsFrozen() bool { return c.frozen }

// RecoveryHeight returns the height of the last recovery, or 0.
func (c *Client) RecoveryHeight() uint64 { return c.startHeight }

// LatestHeight returns the highest verified height, or the start height if there is none.
func (c *Client) LatestHeight() uint64 {
	if len(c.roots) == 0 {
		return c.startHeight
	}
	return c.roots[len(c.roots)-1].height
}

func (c *Client) findHeight(height uint64) (index int, found bool) {
	return slices.BinarySearchFunc(c.roots, height, func(entry verifiedRoot, height uint64) int {
		return cmp.Compare(entry.height, height)
	})
}

// CountNewerHeights returns the number of verified heights above height. A proof at height becomes
// stale when that number reaches RetainedHeightCount.
func (c *Client) CountNewerHeights(height uint64) int {
	index, found := c.findHeight(height)
	if found {
		index++
	}
	return len(c.roots) - index
}

// isBeforeStart reports whether height precedes the last recovery or the counterparty's activation.
func (c *Client) isBeforeStart(height uint64) bool {
	return height <= c.startHeight || height < c.activationHeight
}

// GetRoot returns the counterparty's protocol root at height. It fails with ErrFrozen,
// ErrStaleHeight or ErrUnknownHeight.
func (c *Client) GetRoot(height uint64) (protocol.Hash, error) {
	index, found := c.findHeight(height)
	switch {
	case c.frozen:
		return protocol.Hash{}, ErrFrozen
	case found:
		return c.roots[index].root, nil
	case c.isBeforeStart(height) || len(c.roots)-index >= RetainedHeightCount:
		return protocol.Hash{}, ErrStaleHeight
	default:
		return protocol.Hash{}, ErrUnknownHeight
	}
}

// Roots iterates over the verified heights and their protocol roots, in ascending order.
func (c *Client) Roots() iter.Seq2[uint64, protocol.Hash] {
	return func(yield func(uint64, protocol.Hash) bool) {
		for _, entry := range c.roots {
			if !yield(entry.height, entry.root) {
				return
			}
		}
	}
}

// BuildProvableState returns the part of a pruned client that version 4 stores in the protocol tree.
func (c *Client) BuildProvableState() *protocol.LightClientState {
	state := &protocol.LightClientState{Frozen: c.frozen, RecoveryHeight: c.startHeight, ValidatorsHash: c.validatorsHash}
	state.Roots = make([]protocol.VerifiedRoot, len(c.roots))
	for index, entry := range c.roots {
		state.Roots[index] = protocol.VerifiedRoot{Height: entry.height, ProtocolRoot: entry.root}
	}
	return state
}

// CheckHeaderHeight fails unless a valid header at height would be added.
func (c *Client) CheckHeaderHeight(height uint64) error {
	switch _, err := c.GetRoot(height); {
	case err == nil:
		return ErrKnownHeight
	case errors.Is(err, ErrUnknownHeight):
		return nil
	default:
		return err
	}
}

// CheckEvidenceHeight fails unless valid evidence at height would freeze the client.
func (c *Client) CheckEvidenceHeight(height uint64) error {
	switch {
	case c.frozen:
		return ErrFrozen
	case c.isBeforeStart(height):
		return ErrStaleHeight
	default:
		return nil
	}
}

// AddHeader verifies header and returns the client that has its root. It removes no height, so every
// header of a block serves that block's proofs; call PruneHeights after the block.
func (c *Client) AddHeader(header *Header) (*Client, error) {
	height := header.Height()
	if err := c.CheckHeaderHeight(height); err != nil {
		return nil, err
	}
	if err := header.VerifySignatures(c.validators, c.validatorsHash); err != nil {
		return nil, err
	}
	next := *c
	if err := next.applyVersion(height, &header.Trailer); err != nil {
		return nil, err
	}
	if height > next.LatestHeight() {
		next.recoveryID = header.Trailer.RecoveryID
		next.maxTransactionsPerSecond = min(header.Trailer.MaxTransactionsPerSecond, protocol.MaxTransactionRate)
		if header.ChangesValidators() {
			next.validators = header.NextValidators
			next.validatorsHash = header.NextValidatorsHash()
		}
	}
	index, _ := next.findHeight(height)
	added := verifiedRoot{height: height, root: header.Trailer.ProtocolRoot, version: header.Trailer.Version()}
	next.roots = slices.Concat(next.roots[:index], []verifiedRoot{added}, next.roots[index:])
	return &next, nil
}

// AddEvidence verifies that the trusted set signed two conflicting headers, and returns the frozen
// client.
func (c *Client) AddEvidence(first, second *Header) (*Client, error) {
	if err := c.CheckEvidenceHeight(first.Height()); err != nil {
		return nil, err
	}
	for _, header := range []*Header{first, second} {
		if err := c.CheckHeaderVersion(header.Height(), header.Trailer.Version()); err != nil {
			return nil, err
		}
	}
	if err := lightclient.VerifyEvidence(first.Identity, c.validators, first.Header, second.Header); err != nil {
		return nil, err
	}
	return c.Freeze(), nil
}

// Freeze returns the frozen client.
func (c *Client) Freeze() *Client {
	next := *c
	next.frozen = true
	return &next
}

// PruneHeights returns the client with only its newest RetainedHeightCount heights.
func (c *Client) PruneHeights() *Client {
	next := *c
	next.roots = c.roots[max(0, len(c.roots)-RetainedHeightCount):]
	return &next
}

// RemoveHeights undoes AddHeader for the heights that shouldRemove selects. None of them may be the
// latest height, or have changed the set or the activation height.
func (c *Client) RemoveHeights(shouldRemove func(height uint64) bool) *Client {
	next := *c
	next.roots = slices.DeleteFunc(slices.Clone(c.roots), func(entry verifiedRoot) bool { return shouldRemove(entry.height) })
	return &next
}
