package trust

import (
	"slices"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/protocol"
)

// Attestation is a validator's signature that a range of blocks did not execute a transaction.
type Attestation = proofrelayv1.NonInclusionStatement

// ListAttestations returns the unverified attestation in a validator's answer, if it has one.
func ListAttestations(answer *proofrelayv1.GetTransactionResponse) []*Attestation {
	if answer.GetNonInclusion() == nil {
		return nil
	}
	return []*Attestation{{FirstHeight: answer.GetFirstHeight(), LastHeight: answer.GetLastHeight(), Signature: answer.GetNonInclusion()}}
}

// AttestationTally counts the members of Validators, the current set, that attest at least the heights of Required.
type AttestationTally struct {
	Required   protocol.NonInclusion
	Validators protocol.ValidatorSet
	// Counted has one valid attestation for each of signers.
	Counted []*Attestation
	signers []protocol.PublicKey
}

// Add counts the valid ones among one party's attestations.
func (t *AttestationTally) Add(attestations []*Attestation) {
	for _, attestation := range attestations[:min(len(attestations), protocol.MaxValidators)] {
		attested := t.Required
		attested.FirstHeight = attestation.GetFirstHeight()
		attested.LastHeight = attestation.GetLastHeight()
		coversRequired := attested.FirstHeight <= t.Required.FirstHeight && attested.LastHeight >= t.Required.LastHeight
		signer, err := protocol.ParsePublicKey("public_key", attestation.GetSignature().GetPublicKey())
		if err != nil || !coversRequired || t.Validators.GetPower(signer) == 0 || slices.Contains(t.signers, signer) {
			continue
		}
		signature := attestation.GetSignature().GetSignature()
		if len(signature) == protocol.SignatureSize && signer.Verify(attested.GetSignedBytes(), protocol.Signature(signature)) {
			t.signers = append(t.signers, signer)
			t.Counted = append(t.Counted, attestation)
		}
	}
}

// IsComplete reports whether the counted attestations must include an honest validator's.
func (t *AttestationTally) IsComplete() bool { return IncludesHonestSigner(t.Validators, t.signers) }
