// Package trust decides which validator set of a ledger is current, and which headers that makes trustworthy. It
// reads no network, disk or clock. The Go SDK, the gateway and a validator's sync supply it with answers.
// sdk/typescript/src/trust.ts is the same rule, and testdata/cases.json holds the cases that both must pass.
//
// Retired keys may leak, and can then sign any header, a false set change included. So a header is trusted only
// after two steps:
//
//  1. Tracker.VerifySignatures: two thirds of a set signed it, and that set follows from the pinned one. This holds
//     however many parties lie, but anyone with the keys of a retired set passes it, at any height.
//  2. Tracker.FindConfirmed: a quorum of parties names the current set, and more than a third of that set is among
//     the signers (Tracker.HasHonestSigner). Failing that, a quorum must serve the same block.
package trust

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/proofrelay/proofrelay/internal/bootclock"
	"github.com/proofrelay/proofrelay/lightclient"
	"github.com/proofrelay/proofrelay/protocol"
)

// ConfirmationLifetime is how long a claim counts. Keys must stay secret for that long after they retire. The age of
// a claim includes the time for which the host was suspended, since the ledger may change its set meanwhile.
const ConfirmationLifetime = 30 * time.Second

// SigningState is what decides which headers a ledger can produce next.
type SigningState struct {
	ValidatorsHash protocol.Hash
	// ActivationHeight is 0 while the ledger is at protocol version 1.
	ActivationHeight uint64
}

// Claim is one party's unproven report of the signing state after its latest block.
type Claim struct {
	SigningState
	Height uint64
	// RequestTime is when the party was asked. The claim is about that time or a later one.
	RequestTime bootclock.Time
}

// NewClaim returns the claim of a party whose latest header is tip.
func NewClaim(tip *lightclient.Header, requestTime bootclock.Time) Claim {
	state := SigningState{ValidatorsHash: tip.NextValidatorsHash(), ActivationHeight: tip.Trailer.ActivationHeight}
	return Claim{SigningState: state, Height: tip.Height(), RequestTime: requestTime}
}

type partyClaim struct {
	Claim
	party Party
}

// Tracker holds what is known about the validator sets of one ledger. It is safe for concurrent use.
type Tracker struct {
	roster   Roster
	identity protocol.LedgerIdentity
	// anchors begins with the pinned set, as a checkpoint at height 0.
	anchors []anchor
	// chainEnd is where the latest successful listing of changes ended, or nil.
	chainEnd atomic.Pointer[chainPosition]
	// laterSets follow from anchors by signed changes. They have no order, which one party's list of changes could
	// corrupt for the others.
	laterSets *lru.Cache[protocol.Hash, protocol.ValidatorSet]
	// changeHeights has the highest set change that each state's validators are known to have signed. The activation
	// height is in the key because a version 1 header names no network, so it must not void a later version's claim.
	changeHeights *lru.Cache[SigningState, uint64]

	mutex sync.Mutex
	// claims has one entry per party, by descending height.
	claims []partyClaim
	// confirmed is the highest claim that a quorum has made.
	confirmed      Claim
	verifiedHeight uint64
}

// NewTracker returns a tracker that knows only the set pinned, and has confirmed nothing.
func NewTracker(identity protocol.LedgerIdentity, pinned protocol.ValidatorSet, roster Roster) *Tracker {
	tracker := &Tracker{roster: roster, identity: identity}
	tracker.AddCheckpoint(Checkpoint{Validators: pinned})
	// The capacities are valid.
	tracker.laterSets, _ = lru.New[protocol.Hash, protocol.ValidatorSet](2 * MaxSetChanges)
	tracker.changeHeights, _ = lru.New[SigningState, uint64](2 * MaxSetChanges)
	return tracker
}

// RecordClaim replaces the claim of party, unless that was requested later.
func (t *Tracker) RecordClaim(party Party, claim Claim) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if claim.RequestTime.Before(t.getClaim(party).RequestTime) {
		return
	}
	t.claims = slices.DeleteFunc(t.claims, func(earlier partyClaim) bool { return earlier.party == party })
	index, _ := slices.BinarySearchFunc(t.claims, claim.Height, func(other partyClaim, height uint64) int { return cmp.Compare(height, other.Height) })
	t.claims = slices.Insert(t.claims, index, partyClaim{Claim: claim, party: party})
}

// getClaim returns the zero Claim if party has made none.
func (t *Tracker) getClaim(party Party) Claim {
	for index := range t.claims {
		if t.claims[index].party == party {
			return t.claims[index].Claim
		}
	}
	return Claim{}
}

// FindClaim returns the claim of party, and whether it counts toward a confirmation since cutoff.
func (t *Tracker) FindClaim(party Party, cutoff bootclock.Time) (claim Claim, isCounted bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	claim = t.getClaim(party)
	return claim, t.isCounted(claim, cutoff)
}

func (t *Tracker) isCounted(claim Claim, cutoff bootclock.Time) bool {
	// An honest party that lags must not help a dishonest one to bring a retired set back.
	isSuperseded := claim.Height < t.confirmed.Height && claim.SigningState != t.confirmed.SigningState
	// A set that signed a later change has retired, even if that change is forged: only retired keys leak.
	changeHeight, _ := t.changeHeights.Get(claim.SigningState)
	// A party without a block knows only the genesis.
	return claim.Height > 0 && claim.Height >= changeHeight && !isSuperseded && !claim.RequestTime.Before(cutoff)
}

func (t *Tracker) recordChangeHeight(signers SigningState, height uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	known, _ := t.changeHeights.Get(signers)
	t.changeHeights.Add(signers, max(known, height))
}

// FindConfirmed returns the newest signing state that a quorum has claimed since cutoff, with a height that an
// honest party has reached.
func (t *Tracker) FindConfirmed(cutoff bootclock.Time) (confirmed Claim, found bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	// A wallet calls this a dozen times per transfer, so it allocates nothing.
	for index, candidate := range t.claims {
		if !t.isCounted(candidate.Claim, cutoff) {
			continue
		}
		var supporters Tally
		supporters.countParty(candidate.party)
		for _, higher := range t.claims[:index] {
			if higher.SigningState == candidate.SigningState && t.isCounted(higher.Claim, cutoff) {
				supporters.countParty(higher.party)
			}
		}
		if t.roster.IsQuorum(supporters) {
			candidate.Height = max(candidate.Height, t.confirmed.Height)
			t.confirmed = candidate.Claim
			return candidate.Claim, true
		}
	}
	return Claim{}, false
}

// RecordVerifiedHeight notes that a header at height has passed both steps.
func (t *Tracker) RecordVerifiedHeight(height uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.verifiedHeight = max(t.verifiedHeight, height)
}

// GetVerifiedHeight returns the highest argument of RecordVerifiedHeight.
func (t *Tracker) GetVerifiedHeight() uint64 {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.verifiedHeight
}

// HasHonestSigner reports whether more than a third of the set of confirmed signed header, which has passed step 1.
// That keeps old blocks verifiable from a single archive after a change that replaced only some validators.
func (t *Tracker) HasHonestSigner(header *lightclient.Header, confirmed Claim, changes SetChanges) bool {
	if header.ValidatorsHash() == confirmed.ValidatorsHash {
		return true
	}
	signers := t.FindSet(header.ValidatorsHash())
	current, err := t.ResolveSet(confirmed.ValidatorsHash, changes)
	return err == nil && IncludesHonestSigner(current, header.ListVoters(signers))
}

// IncludesHonestSigner reports whether the distinct keys signers hold more than a third of the power of current.
func IncludesHonestSigner(current protocol.ValidatorSet, signers []protocol.PublicKey) bool {
	var power uint64
	for _, signer := range signers {
		power += current.GetPower(signer)
	}
	return power > 0 && current.ExceedsOneThird(power)
}
