package trust

import (
	"time"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/internal/bootclock"
	"github.com/proofrelay/proofrelay/protocol"
)

const (
	// ChallengeSize is the length of the random value that a wallet adds to a submission.
	ChallengeSize = 16
	// MaxConfirmations bounds the operators to which a gateway forwards one submission, and the signatures that it
	// can make a wallet verify. With the gateway's own operator, they are a quorum of up to 11.
	MaxConfirmations = 3
	// maxSigningAge covers the interval at which a gateway renews the confirmations of its tips, and clock errors.
	maxSigningAge = 5 * time.Second

	confirmationDomain = "PRO2"
)

// Confirmation is a gateway operator's signature of a batch of submissions and of its claims about both ledgers.
//
// If the batch has a wallet's challenge, the claims were made after the wallet drew it. They then count exactly as
// answers to a request of that time, whoever relayed them. Otherwise only clocks bound their age, and no result may
// depend on them.
type Confirmation = proofrelayv1.OperatorConfirmation

// CanRelayQuorum reports whether a gateway can collect the rest of a quorum if keyCount of operatorCount have a key.
func CanRelayQuorum(operatorCount, keyCount int) bool {
	return ComputeQuorumSize(operatorCount) <= min(keyCount, MaxConfirmations+1)
}

// HashSubmission returns a leaf of a batch. It covers the ledger and all bytes of the transaction, so that a gateway
// gets no receipt for a copy that it has made invalid.
func HashSubmission(submission *proofrelayv1.ForwardedSubmission) protocol.Hash {
	leaf := protocol.AppendBytes(nil, submission.GetLedgerId())
	leaf = protocol.AppendBytes(leaf, submission.GetChallenge())
	return protocol.HashLeaf(protocol.AppendBytes(leaf, submission.GetTransaction()))
}

// ComputeChallengeBatchRoot returns the root of the batch with which operators answer the challenges under challengeRoot.
func ComputeChallengeBatchRoot(challengeRoot protocol.Hash) protocol.Hash {
	return protocol.ComputeMerkleRoot([]protocol.Hash{HashSubmission(&proofrelayv1.ForwardedSubmission{Challenge: challengeRoot[:]})})
}

// BatchIdentity is the part of a confirmation's signed bytes that its verifier supplies.
type BatchIdentity struct {
	NetworkID protocol.Hash
	// Root is the Merkle root over HashSubmission of each submission.
	Root protocol.Hash
}

func (b BatchIdentity) buildSignedBytes(confirmation *Confirmation) []byte {
	signed := append([]byte(confirmationDomain), b.NetworkID[:]...)
	signed = append(signed, b.Root[:]...)
	signed = protocol.AppendUvarint(signed, confirmation.GetTimeMs())
	signed = protocol.AppendUvarint(signed, uint64(len(confirmation.GetTips())))
	for _, tip := range confirmation.GetTips() {
		signed = protocol.AppendBytes(signed, tip.GetLedgerId())
		signed = protocol.AppendUvarint(signed, tip.GetHeight())
		signed = protocol.AppendUvarint(signed, tip.GetActivationHeight())
		signed = protocol.AppendBytes(signed, tip.GetNextValidatorsHash())
		signed = protocol.AppendBytes(signed, tip.GetParametersHash())
		signed = protocol.AppendUvarint(signed, uint64(tip.GetFeeClass()))
	}
	return signed
}

// SignConfirmation requires tips that were read after the batch arrived.
func (b BatchIdentity) SignConfirmation(key protocol.PrivateKey, tips []*proofrelayv1.LedgerTip, now time.Time) *Confirmation {
	publicKey := key.PublicKey()
	confirmation := &Confirmation{PublicKey: publicKey[:], TimeMs: uint64(now.UnixMilli()), Tips: tips}
	signature := key.Sign(b.buildSignedBytes(confirmation))
	confirmation.Signature = signature[:]
	return confirmation
}

// VerifyConfirmation returns the operator that signed confirmation for b. operatorIndexes has the pinned keys.
func (b BatchIdentity) VerifyConfirmation(
	confirmation *Confirmation, operatorIndexes map[protocol.PublicKey]int,
) (signer Party, isValid bool) {
	return b.verifyWith(protocol.PublicKey.Verify, confirmation, operatorIndexes)
}

// VerifySharedConfirmation is VerifyConfirmation for one that many wallets get, whose signature cache checks only once.
func (b BatchIdentity) VerifySharedConfirmation(
	cache *HeaderCache, confirmation *Confirmation, operatorIndexes map[protocol.PublicKey]int,
) (signer Party, isValid bool) {
	return b.verifyWith(cache.verifySignature, confirmation, operatorIndexes)
}

func (b BatchIdentity) verifyWith(
	verify func(protocol.PublicKey, []byte, protocol.Signature) bool, confirmation *Confirmation, operatorIndexes map[protocol.PublicKey]int,
) (signer Party, isValid bool) {
	if len(confirmation.GetPublicKey()) != protocol.PublicKeySize || len(confirmation.GetSignature()) != protocol.SignatureSize {
		return Party{}, false
	}
	key := protocol.PublicKey(confirmation.GetPublicKey())
	index, isPinned := operatorIndexes[key]
	isValid = isPinned && verify(key, b.buildSignedBytes(confirmation), protocol.Signature(confirmation.GetSignature()))
	return Party{IsOperator: true, Index: index}, isValid
}

// ConvertTip returns the claim of a gateway whose answer to a request at requestTime has tip, which may be nil.
func ConvertTip(tip *proofrelayv1.LedgerTip, requestTime bootclock.Time) Claim {
	claim := Claim{Height: tip.GetHeight(), RequestTime: requestTime}
	claim.ActivationHeight = tip.GetActivationHeight()
	copy(claim.ValidatorsHash[:], tip.GetNextValidatorsHash())
	return claim
}

// FindTip returns the tip of ledgerID, or nil.
func FindTip(tips []*proofrelayv1.LedgerTip, ledgerID string) *proofrelayv1.LedgerTip {
	for _, tip := range tips {
		if tip.GetLedgerId() == ledgerID {
			return tip
		}
	}
	return nil
}

// SupportsClaim reports whether confirmation is from about the wall clock time now, and names the signing state of claim
// for ledgerID at a height that is at most one block above it.
func SupportsClaim(confirmation *Confirmation, ledgerID string, claim Claim, now time.Time) bool {
	signed := ConvertTip(FindTip(confirmation.GetTips(), ledgerID), bootclock.Time{})
	return signed.SigningState == claim.SigningState && signed.Height <= claim.Height+1 &&
		now.Sub(time.UnixMilli(int64(confirmation.GetTimeMs()))).Abs() <= maxSigningAge
}
