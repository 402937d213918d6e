package client

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/proofrelay/proofrelay/lightclient"
	"github.com/proofrelay/proofrelay/protocol"
)

// signingState is what decides which headers a ledger can produce now.
type signingState struct {
	validatorsHash protocol.Hash
	// activationHeight is 0 while the ledger is at protocol version 1.
	activationHeight uint64
}

// tipClaim is one endpoint's unproven statement about its latest block.
type tipClaim struct {
	signingState
	height uint64
	// requestTime is when the client asked. The claim is about that time or a later one.
	requestTime time.Time
}

func newTipClaim(tip *lightclient.Header, requestTime time.Time) tipClaim {
	state := signingState{validatorsHash: tip.NextValidatorsHash(), activationHeight: tip.Trailer.ActivationHeight}
	return tipClaim{signingState: state, height: tip.Height(), requestTime: requestTime}
}

// claimRegistry holds the latest claim of each endpoint of one ledger.
type claimRegistry struct {
	isQuorum func(endpointTally) bool
	// refreshSlot admits one goroutine at a time to ask for new claims, so that the others can use its answers.
	refreshSlot chan struct{}

	mutex  sync.Mutex
	claims map[*Endpoint]tipClaim
	// confirmed is the highest claim that a quorum has made.
	confirmed tipClaim
	// verifiedHeight is the height of the highest confirmed header.
	verifiedHeight uint64
}

func newClaimRegistry(isQuorum func(endpointTally) bool) *claimRegistry {
	return &claimRegistry{isQuorum: isQuorum, refreshSlot: make(chan struct{}, 1), claims: make(map[*Endpoint]tipClaim)}
}

func (r *claimRegistry) recordClaim(endpoint *Endpoint, claim tipClaim) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if !claim.requestTime.Before(r.claims[endpoint].requestTime) {
		r.claims[endpoint] = claim
	}
}

func (r *claimRegistry) hasClaimSince(endpoint *Endpoint, cutoff time.Time) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return !r.claims[endpoint].requestTime.Before(cutoff)
}

// findConfirmed returns the newest signing state that a quorum has claimed since cutoff, with a height that
// an honest endpoint has reached.
func (r *claimRegistry) findConfirmed(cutoff time.Time) (confirmed tipClaim, found bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	byDescendingHeight := func(left, right *Endpoint) int { return cmp.Compare(r.claims[right].height, r.claims[left].height) }
	tallies := make(map[signingState]endpointTally)
	for _, endpoint := range slices.SortedFunc(maps.Keys(r.claims), byDescendingHeight) {
		claim := r.claims[endpoint]
		// An honest endpoint that lags must not help a dishonest one to bring a retired set back.
		isSuperseded := claim.height < r.confirmed.height && claim.signingState != r.confirmed.signingState
		if isSuperseded || claim.requestTime.Before(cutoff) {
			continue
		}
		tallies[claim.signingState] = tallies[claim.signingState].addEndpoint(endpoint)
		if r.isQuorum(tallies[claim.signingState]) {
			claim.height = max(claim.height, r.confirmed.height)
			r.confirmed = claim
			return claim, true
		}
	}
	return tipClaim{}, false
}

// findHighestClaim returns the endpoint with the highest claim since cutoff, or nil, and the higher of its
// height and the verified one.
func (r *claimRegistry) findHighestClaim(cutoff time.Time) (height uint64, claimant *Endpoint) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for endpoint, claim := range r.claims {
		if !claim.requestTime.Before(cutoff) && claim.height > height {
			height = claim.height
			claimant = endpoint
		}
	}
	return max(height, r.verifiedHeight), claimant
}

func (r *claimRegistry) recordVerifiedHeight(height uint64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.verifiedHeight = max(r.verifiedHeight, height)
}

func (r *claimRegistry) getVerifiedHeight() uint64 {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.verifiedHeight
}
