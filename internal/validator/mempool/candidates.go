package mempool

import (
	"slices"

	"github.com/proofrelay/proofrelay/internal/ledger"
	"github.com/proofrelay/proofrelay/internal/validator/bodies"
	"github.com/proofrelay/proofrelay/internal/validator/peer"
	"github.com/proofrelay/proofrelay/protocol"
)

// ListCandidates seals the open bundles and returns the bundles for a proposal, in order. It leaves out those with
// which too many voters would reject the proposal.
func (p *Pool) ListCandidates() (candidates []*ledger.Bundle) {
	p.lockAtTip()
	unstored := p.sealOpenBundles(nil)
	for _, pooled := range p.limitUnexpectedBytes(p.sortCandidates()) {
		candidates = append(candidates, pooled.bundle)
		if pooled.isTrimmed {
			unstored = append(unstored, pooled.bundle)
		}
	}
	p.mutex.Unlock()
	p.storeBundles(unstored) // Voters fetch the bodies of a proposal from the store.
	return candidates
}

// voter is what another validator would count in a proposal, according to its inventory.
type voter struct {
	*inventory
	power           uint64
	pooledBytes     int
	unexpectedBytes int
}

func (v voter) addBundle(reference protocol.BodyReference) voter {
	if v.digests[reference.Digest] {
		v.pooledBytes += reference.Size
	} else {
		v.unexpectedBytes += reference.Size
	}
	return v
}

func (v voter) exceedsLimit() bool {
	return v.unexpectedBytes > max(v.coreCount, 1)*bodies.UnexpectedBytesPerCore+v.pooledBytes/bodies.PooledPerUnexpectedByte
}

// limitUnexpectedBytes removes each of entries with which the validators that are within their limit of unexpected
// bytes would be no quorum. They fetch it in the background, and a later proposal has it. It requires p.mutex.
func (p *Pool) limitUnexpectedBytes(entries []*entry) []*entry {
	if len(entries) == 0 {
		return nil
	}
	validators := p.reservations.state.Validators()
	var voters []voter
	for _, validator := range validators {
		if id := peer.ID(validator.PublicKey); id != p.local.id {
			voters = append(voters, voter{inventory: &p.getOrigin(id).inventory, power: validator.Power})
		}
	}
	return slices.DeleteFunc(entries, func(pooled *entry) bool {
		acceptingPower := validators.TotalPower()
		for _, other := range voters {
			if other.addBundle(pooled.bundle.Reference).exceedsLimit() {
				acceptingPower -= other.power
			}
		}
		if !validators.ExceedsTwoThirds(acceptingPower) {
			return true
		}
		for index, other := range voters {
			voters[index] = other.addBundle(pooled.bundle.Reference)
		}
		return false
	})
}
