package protocol

import (
	"slices"
)

// Limits of a validator set.
const (
	MaxValidators  = 100
	MaxVotingPower = 1 << 40
)

// Validator is one member of a ledger's validator set. Its share of fees is paid to the address of
// its public key.
type Validator struct {
	PublicKey PublicKey `json:"public_key" toml:"public_key"`
	Power     uint64    `json:"power"      toml:"power"`
}

// ValidatorSet is a list of validators. A valid one is sorted by public key.
type ValidatorSet []Validator

// NewValidatorSet returns a sorted copy of validators, or the reason that they are not a valid set.
func NewValidatorSet(validators []Validator) (ValidatorSet, error) {
	return NewValidatorSetAt(LatestVersion, validators)
}

// NewValidatorSetAt is NewValidatorSet for a set that entered the system at version.
func NewValidatorSetAt(version Version, validators []Validator) (ValidatorSet, error) {
	set := ValidatorSet(slices.SortedFunc(slices.Values(validators), compareValidators))
	if err := set.Validate(); err != nil {
		return set, err
	}
	return set, set.ValidateKeys(version)
}

func compareValidators(left, right Validator) int {
	return comparePublicKeys(left.PublicKey, right.PublicKey)
}

// Validate checks the size, the powers, and that the keys are sorted and distinct.
func (s ValidatorSet) Validate() error {
	if len(s) == 0 || len(s) > MaxValidators {
		return Rejectf(CodeInvalidField, "validators", len(s), "expected 1 to %d validators", MaxValidators)
	}
	for index, validator := range s {
		if validator.Power == 0 || validator.Power > MaxVotingPower {
			return Rejectf(CodeInvalidField, "power", validator.Power, "expected 1 to %d", uint64(MaxVotingPower))
		}
		if validator.PublicKey == (PublicKey{}) {
			return Rejectf(CodeInvalidField, "public_key", validator.PublicKey, "is missing or zero")
		}
		if index > 0 && compareValidators(s[index-1], validator) >= 0 {
			return Rejectf(CodeInvalidField, "public_key", validator.PublicKey, "is repeated or not in ascending order")
		}
	}
	return nil
}

// ValidateKeys checks each member's key by the rules of version. It costs a point decompression per key, so it is
// for a set that enters the system and not for one in a header.
func (s ValidatorSet) ValidateKeys(version Version) error {
	for _, validator := range s {
		if err := validator.PublicKey.validateAt(version); err != nil {
			return err
		}
	}
	return nil
}

// GetPower returns the voting power of publicKey, or 0 if it is not a member.
func (s ValidatorSet) GetPower(publicKey PublicKey) uint64 {
	for _, validator := range s {
		if validator.PublicKey == publicKey {
			return validator.Power
		}
	}
	return 0
}

// TotalPower returns the sum of all voting power.
func (s ValidatorSet) TotalPower() (total uint64) {
	for _, validator := range s {
		total += validator.Power
	}
	return total
}

// ExceedsTwoThirds reports whether power is a quorum of s.
func (s ValidatorSet) ExceedsTwoThirds(power uint64) bool { return 3*power > 2*s.TotalPower() }

// ExceedsOneThird reports whether power must include an honest member of s.
func (s ValidatorSet) ExceedsOneThird(power uint64) bool { return 3*power > s.TotalPower() }

// AppendValidatorSet appends the member count, then each key and power. set may be empty.
func AppendValidatorSet(buffer []byte, set ValidatorSet) []byte {
	buffer = AppendUvarint(buffer, uint64(len(set)))
	for _, validator := range set {
		buffer = AppendUvarint(append(buffer, validator.PublicKey[:]...), validator.Power)
	}
	return buffer
}

// ReadValidatorSet reads a set that is either empty, returned as nil, or valid.
func (r *Reader) ReadValidatorSet(field string) ValidatorSet {
	var set ValidatorSet
	for range r.ReadListCount(field, MaxValidators, PublicKeySize) {
		set = append(set, Validator{PublicKey: r.ReadPublicKey(field), Power: r.ReadUvarint(field)})
	}
	if len(set) > 0 {
		if err := set.Validate(); err != nil {
			r.Failf(field, "%v", err)
		}
	}
	return set
}
