package catchup

import (
	"context"
	"time"

	"github.com/proofrelay/proofrelay/internal/trust"
	"github.com/proofrelay/proofrelay/internal/validator/peersync"
	"github.com/proofrelay/proofrelay/lightclient"
	"github.com/proofrelay/proofrelay/protocol"
)

// leadsToPendingChange reports whether header, for which confirmHeader has just failed, is a set change that too few
// peers have stored, or one of its ancestors at source. Such a change voids the claims of the peers that lack it, so
// without this rule none of them could download it after a crash.
//
// If the change is forged, no honest peer has listed a change above localHeight. Its forger could then have named the
// local set as current instead, and the same peers would have confirmed that.
func (c *confirmer) leadsToPendingChange(
	ctx context.Context, source peersync.Source, header *lightclient.Header, localHeight uint64,
) bool {
	change := c.findUndisputedChange(localHeight)
	if change == nil || header.Height() > change.Height() || !c.hasQuorumsForChange(change, localHeight) {
		return false
	}
	if c.pendingChain.height != change.Height() || c.pendingChain.hashes[0] != change.Hash() {
		c.pendingChain = trustedChain{height: change.Height(), hashes: []protocol.Hash{change.Hash()}}
	}
	return c.pendingChain.checkAncestor(ctx, source, header) == nil
}

// findUndisputedChange returns the last change of every peer that has listed a validly signed one above localHeight. It
// returns nil if there is no such peer, or if two of them differ.
func (c *confirmer) findUndisputedChange(localHeight uint64) (change *lightclient.Header) {
	for _, listed := range c.latestChangeHeaders {
		switch {
		case listed == nil || listed.Height() <= localHeight || !listed.ChangesValidators():
		case change != nil && listed.Hash() == change.Hash():
		case c.tracker.VerifyKnownSigners(listed) != nil:
		case change != nil:
			return nil
		default:
			change = listed
		}
	}
	return change
}

// hasQuorumsForChange reports whether the peers that have recently listed all of their changes, at localHeight or
// above, are a quorum of the configured peers and, with the local validator, of the set that change installs.
func (c *confirmer) hasQuorumsForChange(change *lightclient.Header, localHeight uint64) bool {
	cutoff := time.Now().Add(-trust.ConfirmationLifetime)
	incomingPower := change.NextValidators.GetPower(protocol.PublicKey(c.Mesh.LocalID()))
	var answering trust.Tally
	for peerIndex, peerKey := range c.Peers {
		party := trust.Party{Index: peerIndex}
		if claim, _ := c.tracker.FindClaim(party, cutoff); claim.Height >= max(localHeight, 1) && !claim.RequestTime.Before(cutoff) {
			answering.Add(party)
			incomingPower += change.NextValidators.GetPower(peerKey)
		}
	}
	return c.roster.IsQuorum(answering) && change.NextValidators.ExceedsTwoThirds(incomingPower)
}
