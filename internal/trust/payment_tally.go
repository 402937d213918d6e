package trust

import (
	"slices"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/protocol"
)

// PaymentLookup is one validator's signed answer about a list of payment IDs. The signature covers which IDs are
// used, but not the heights at which they were.
type PaymentLookup = proofrelayv1.PaymentLookup

// PaymentTally counts the lookups that the members of the current validator set have signed for a list of payment
// IDs. A lookup covers a contiguous range of the list, and each member counts once per ID.
type PaymentTally struct {
	required   protocol.PaymentAttestation
	validators protocol.ValidatorSet
	totalPower uint64
	// votes has one entry per ID for each member that has signed a lookup.
	votes map[protocol.PublicKey][]paymentVote
	// usedPower and unusedPower have one entry per ID.
	usedPower, unusedPower []uint64
}

// paymentVote records which claims of one member about one ID are counted. An honest member can make both, because
// a block may use the ID between two lookups.
type paymentVote struct{ isUsed, isUnused bool }

// NewPaymentTally returns a tally of the IDs of required. A claim that an ID is unused counts only from required.Height on.
func NewPaymentTally(required protocol.PaymentAttestation, validators protocol.ValidatorSet) *PaymentTally {
	return &PaymentTally{
		required: required, validators: validators, totalPower: validators.TotalPower(), votes: make(map[protocol.PublicKey][]paymentVote),
		usedPower: make([]uint64, len(required.PaymentIDs)), unusedPower: make([]uint64, len(required.PaymentIDs)),
	}
}

// AddLookups counts one party's lookups of the IDs from firstIndex on, and returns the valid ones, at most one per member.
func (t *PaymentTally) AddLookups(firstIndex int, lookups []*PaymentLookup) (valid []*PaymentLookup) {
	var signers []protocol.PublicKey
	for _, lookup := range lookups[:min(len(lookups), protocol.MaxValidators)] {
		signer, isValid := t.verifyLookup(firstIndex, lookup)
		if !isValid || slices.Contains(signers, signer) {
			continue
		}
		signers = append(signers, signer)
		valid = append(valid, lookup)
		t.countLookup(firstIndex, signer, lookup)
	}
	return valid
}

func (t *PaymentTally) verifyLookup(firstIndex int, lookup *PaymentLookup) (signer protocol.PublicKey, isValid bool) {
	uses := lookup.GetUses()
	signer, err := protocol.ParsePublicKey("public_key", lookup.GetPublicKey())
	if err != nil || t.validators.GetPower(signer) == 0 || len(lookup.GetSignature()) != protocol.SignatureSize ||
		len(uses) == 0 || firstIndex+len(uses) > len(t.required.PaymentIDs) {
		return signer, false
	}
	attested := t.required
	attested.Height = lookup.GetHeight()
	attested.PaymentIDs = attested.PaymentIDs[firstIndex : firstIndex+len(uses)]
	attested.IsUsed = make([]bool, len(uses))
	for index, use := range uses {
		attested.IsUsed[index] = use.GetUsed()
	}
	return signer, signer.Verify(attested.GetSignedBytes(), protocol.Signature(lookup.GetSignature()))
}

func (t *PaymentTally) countLookup(firstIndex int, signer protocol.PublicKey, lookup *PaymentLookup) {
	if t.votes[signer] == nil {
		t.votes[signer] = make([]paymentVote, len(t.required.PaymentIDs))
	}
	votes, power := t.votes[signer], t.validators.GetPower(signer)
	for offset, use := range lookup.GetUses() {
		index := firstIndex + offset
		switch vote := &votes[index]; {
		case use.GetUsed() && !vote.isUsed:
			vote.isUsed = true
			t.usedPower[index] += power
		case !use.GetUsed() && !vote.isUnused && lookup.GetHeight() >= t.required.Height:
			vote.isUnused = true
			t.unusedPower[index] += power
		}
	}
}

// IsUnused reports whether an honest member must have attested that the ID at index is unused up to the required height.
func (t *PaymentTally) IsUnused(index int) bool { return 3*t.unusedPower[index] > t.totalPower }

// IsUsed reports whether an honest member must have attested that the ID at index is used.
func (t *PaymentTally) IsUsed(index int) bool { return 3*t.usedPower[index] > t.totalPower }

// IsComplete reports whether each ID satisfies IsUnused or IsUsed.
func (t *PaymentTally) IsComplete() bool {
	for index := range t.usedPower {
		if !t.IsUnused(index) && !t.IsUsed(index) {
			return false
		}
	}
	return true
}
