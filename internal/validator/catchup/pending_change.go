package catchup

import (
	"context"
	"maps"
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
// header must lead to the last change of every peer that lists one above localHeight. So if it is forged, no honest peer
// has listed such a change. Its forger could then have named the local set as current instead, and the same peers would
// have confirmed that.
func (c *confirmer) leadsToPendingChange(
	ctx context.Context, source peersync.Source, header *lightclient.Header, localHeight uint64,
) bool {
	changes := c.collectLastChanges(localHeight)
	maps.DeleteFunc(c.pendingChains, func(hash protocol.Hash, _ *trustedChain) bool { return changes[hash] == nil })
	var hasQuorums bool
	for _, change := range changes {
		if header.Height() > change.Height() {
			return false
		}
		hasQuorums = hasQuorums || c.hasQuorumsForChange(change, localHeight)
	}
	if !hasQuorums {
		return false
	}
	for hash, change := range changes {
		if c.pendingChains[hash] == nil {
			// With the parent's hash, source need not have stored the change itself.
			c.pendingChains[hash] = &trustedChain{height: change.Height(), hashes: []protocol.Hash{hash, getParentHash(change)}}
		}
		if c.pendingChains[hash].checkAncestor(ctx, source, header) != nil {
			return false
		}
	}
	return true
}

// collectLastChanges returns, by hash, the last change of each peer, if it is validly signed and above localHeight.
func (c *confirmer) collectLastChanges(localHeight uint64) map[protocol.Hash]*lightclient.Header {
	changes := make(map[protocol.Hash]*lightclient.Header)
	for _, listed := range c.latestChangeHeaders {
		if listed != nil && listed.Height() > localHeight && listed.ChangesValidators() &&
			changes[listed.Hash()] == nil && c.tracker.VerifyKnownSigners(listed) == nil {
			changes[listed.Hash()] = listed
		}
	}
	return changes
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
