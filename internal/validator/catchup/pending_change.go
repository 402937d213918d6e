package catchup

import (
	"context"
	"maps"
	"slices"

	"github.com/proofrelay/proofrelay/internal/bootclock"
	"github.com/proofrelay/proofrelay/internal/trust"
	"github.com/proofrelay/proofrelay/internal/validator/peersync"
	"github.com/proofrelay/proofrelay/lightclient"
	"github.com/proofrelay/proofrelay/protocol"
)

// A pending change is a validator set change that too few peers stored before a crash. It voids the claims of the peers
// that lack it, so confirmHeader fails for it, and without the rule in this file none of those peers could download it.
//
// The rule accepts a header that leads to the last change of every peer that lists one above the local height, if a
// quorum of peers has answered. This gives a forger no new power. If the header is forged, no honest peer in that quorum
// has listed such a change. The forger could then have named the local set as current instead, and the same peers would
// have confirmed that. The quorum is not needed if the confirmed current set has signed the block after the change,
// because that proves the change genuine.

// leadsToPendingChange reports whether header is a pending change, or one of its ancestors at the source of attempt.
// confirmHeader must have just failed for header.
func (c *confirmer) leadsToPendingChange(ctx context.Context, attempt syncAttempt, header *lightclient.Header) bool {
	changes, countedPeers := c.collectLastChanges(attempt)
	maps.DeleteFunc(c.pendingChains, func(hash protocol.Hash, _ *trustedChain) bool { return changes[hash] == nil })
	var hasQuorums bool
	for _, change := range changes {
		if header.Height() > change.Height() {
			return false
		}
		hasQuorums = hasQuorums || c.hasQuorumsForChange(change, countedPeers)
	}
	source := c.getSource(attempt.source.PublicKey)
	if !hasQuorums && !c.hasConfirmedSuccessor(ctx, source, changes) {
		return false
	}
	for hash, change := range changes {
		if c.pendingChains[hash] == nil {
			// The chain starts with the hash of the change's parent too, so source need not have stored the change itself.
			c.pendingChains[hash] = &trustedChain{height: change.Height(), hashes: []protocol.Hash{hash, change.ParentHash()}}
		}
		if c.pendingChains[hash].checkAncestor(ctx, source, header) != nil {
			return false
		}
	}
	return true
}

// hasConfirmedSuccessor reports whether source has a header that the current set signed, and whose parent is one of
// changes. Unlike the quorums, that does not depend on which peers have pruned the block of the change.
func (c *confirmer) hasConfirmedSuccessor(ctx context.Context, source peersync.Source, changes map[protocol.Hash]*lightclient.Header) bool {
	current, found := c.tracker.FindConfirmed(bootclock.Now().Add(-trust.ConfirmationLifetime))
	for hash, change := range changes {
		if !found || change.NextValidatorsHash() != current.ValidatorsHash {
			continue
		}
		successor, _, err := fetchEventList(ctx, source, change.Height()+1)
		if err != nil {
			return false
		}
		if successor.ParentHash() == hash && successor.ValidatorsHash() == current.ValidatorsHash &&
			c.tracker.VerifyKnownSigners(successor) == nil {
			return true
		}
	}
	return false
}

// verifyLastChange reports whether the last header that the peer has listed is a validly signed set change. It keeps a
// positive result, because c.tracker can evict the signers.
func (c *confirmer) verifyLastChange(peerIndex int) bool {
	if listed := c.latestChangeHeaders[peerIndex]; listed != nil && !c.isChangeVerified[peerIndex] {
		c.isChangeVerified[peerIndex] = listed.ChangesValidators() && c.tracker.VerifyKnownSigners(listed) == nil
	}
	return c.isChangeVerified[peerIndex]
}

// collectLastChanges returns, by hash, the last change of each peer, if it is validly signed and above attempt.height.
// It also returns the indexes of the peers that count toward a quorum: those that have recently listed all of their
// changes, at attempt.height or above, and whose last change, if they are honest, rules out a forged header.
func (c *confirmer) collectLastChanges(attempt syncAttempt) (changes map[protocol.Hash]*lightclient.Header, countedPeers []int) {
	changes = make(map[protocol.Hash]*lightclient.Header)
	cutoff := bootclock.Now().Add(-trust.ConfirmationLifetime)
	for peerIndex, listed := range c.latestChangeHeaders {
		if listed != nil && !c.verifyLastChange(peerIndex) {
			continue
		}
		if listed != nil && listed.Height() > attempt.height {
			changes[listed.Hash()] = listed
			// A peer without that block may have got the header from the source of a snapshot, which could have altered
			// the parent hash in it. Such a peer does not count.
			if !reportsBlock(attempt.responses, c.Peers[peerIndex], listed.Height()) {
				continue
			}
		}
		claim, _ := c.tracker.FindClaim(trust.Party{Index: peerIndex}, cutoff)
		if claim.Height >= max(attempt.height, 1) && !claim.RequestTime.Before(cutoff) {
			countedPeers = append(countedPeers, peerIndex)
		}
	}
	return changes, countedPeers
}

// reportsBlock reports whether the status of peerKey in responses shows that the peer knows the block at height to be
// genuine. That covers the blocks that it serves, and also the block just below its FirstHeight: the peer has either
// executed and pruned that block, or confirmed it when it restored the snapshot of that height.
func reportsBlock(responses peersync.StatusResponses, peerKey protocol.PublicKey, height uint64) bool {
	return slices.ContainsFunc(responses, func(response peersync.StatusResponse) bool {
		return response.PublicKey == peerKey && response.FirstHeight <= height+1 && height <= response.Height
	})
}

// hasQuorumsForChange reports whether countedPeers are a quorum of the configured peers and, with the local validator,
// of the set that change installs.
func (c *confirmer) hasQuorumsForChange(change *lightclient.Header, countedPeers []int) bool {
	incomingPower := change.NextValidators.GetPower(protocol.PublicKey(c.Mesh.LocalID()))
	var answering trust.Tally
	for _, peerIndex := range countedPeers {
		answering.Add(trust.Party{Index: peerIndex})
		incomingPower += change.NextValidators.GetPower(c.Peers[peerIndex])
	}
	return c.roster.IsQuorum(answering) && change.NextValidators.ExceedsTwoThirds(incomingPower)
}
