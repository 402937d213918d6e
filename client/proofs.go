package client

import (
	"context"

	"github.com/proofrelay/proofrelay/internal/sdk/prooffile"
	"github.com/proofrelay/proofrelay/protocol"
)

// MaxProofFileSize bounds an encoded Proof. Without set changes, one has less than 10 kB with 21 validators.
// Its value is 128 << 20.
const MaxProofFileSize = prooffile.MaxProofFileSize

// Proof shows, to anyone with the network file and without a connection, that a transaction reached a state.
//
//	type Proof struct {
//		// LedgerID is the ledger that executed the transaction.
//		LedgerID string
//		Transfer *lightclient.TransferProof
//		// Record, if not nil, shows under Transfer.Header which payment ID the transaction used.
//		Record *protocol.EntryProof
//		// SourceChanges and DestinationChanges are the encoded headers of all validator set changes of each ledger,
//		// up to its last signed header.
//		SourceChanges      [][]byte
//		DestinationChanges [][]byte
//		// SourceAnchor and DestinationAnchor are nil unless Transfer has a header of that ledger without votes.
//		SourceAnchor, DestinationAnchor *ProofAnchor
//	}
//
//	// Encode returns the contents of a proof file.
//	func (p *Proof) Encode() []byte
//
//	// Verify checks p against network, whose validators or checkpoint must be the sets that signed it or earlier ones. It opens
//	// no connection.
//	func (p *Proof) Verify(network *Network) (*VerifiedProof, error)
type Proof = prooffile.Proof

// DecodeProof parses the encoding of Proof.Encode, which the result aliases. It verifies nothing.
func DecodeProof(encoded []byte) (*Proof, error) {
	return prooffile.DecodeProof(encoded)
}

// VerifiedProof is the content of a Proof.
//
//	type VerifiedProof struct {
//		LedgerID string
//		// Status is a state that the transaction has reached. Unless it is final, a later one may have followed.
//		Status *Status
//		// Signers has the set that signed each header of the proof, or its anchor. The network file does not show that
//		// any of them has retired, but it cannot know of later changes.
//		Signers []SigningSet
//	}
type VerifiedProof = prooffile.VerifiedProof

// SigningSet is the validator set that signed one block.
//
//	type SigningSet struct {
//		LedgerID   string
//		Height     uint64
//		Hash       protocol.Hash
//		Validators protocol.ValidatorSet
//	}
type SigningSet = prooffile.SigningSet

// ProofAnchor verifies the headers without votes that a Proof has of one ledger.
//
//	type ProofAnchor struct {
//		Accumulator StateProof
//		// Seal is set if a link leads to a block before the accumulator.
//		Seal  *StateProof
//		Links []AnchorLink
//	}
type ProofAnchor = prooffile.ProofAnchor

// AnchorLink shows that the parent of the encoded header Successor is finalized.
//
//	type AnchorLink struct {
//		Successor []byte
//		// Path is the encoded path of Successor. It is empty if that is the header of the accumulator.
//		Path []byte
//	}
type AnchorLink = prooffile.AnchorLink

// GetProof returns a proof of the state that GetStatus gives. It fails with ErrNoProof if no block of protocol
// version 2 is known to have executed the transaction.
// If another transaction has used the payment ID of reference, the proof is of that one. Blocks that the current validator
// sets did not sign are anchored at a recent header.
func (l *Ledger) GetProof(ctx context.Context, reference Reference) (*Proof, error) {
	return prooffile.GetProof(ctx, l.inner, reference)
}

// GetPaymentProof is GetProof for the transaction that used the payment id of sender. The proof also shows that use.
func (l *Ledger) GetPaymentProof(ctx context.Context, sender protocol.Address, id protocol.PaymentID) (*Proof, error) {
	return prooffile.GetPaymentProof(ctx, l.inner, sender, id)
}

// IsBalanceProof tells a file of GetBalanceProof from an encoded Proof.
func IsBalanceProof(encoded []byte) bool {
	return prooffile.IsBalanceProof(encoded)
}

// GetBalanceProof is GetManyBalances, and also returns the contents of a file for VerifyBalanceProof.
func (l *Ledger) GetBalanceProof(ctx context.Context, addresses []protocol.Address) ([]Balances, []byte, error) {
	return prooffile.GetBalanceProof(ctx, l.inner, addresses)
}

// VerifiedBalances is the content of a balance proof file. It does not show who controls the addresses.
//
//	type VerifiedBalances struct {
//		LedgerID string
//		Height   uint64
//		// Time is when the validators voted for the block.
//		Time time.Time
//		// Addresses is strictly ascending, so no account counts twice in a total. Balances has one entry for each.
//		Addresses []protocol.Address
//		Balances  []Balances
//		Denoms    []protocol.DenomParameters
//		// Signers is as in VerifiedProof.
//		Signers []SigningSet
//	}
type VerifiedBalances = prooffile.VerifiedBalances

// VerifyBalanceProof checks a file of GetBalanceProof as Proof.Verify does. It opens no connection.
func VerifyBalanceProof(network *Network, encoded []byte) (*VerifiedBalances, error) {
	return prooffile.VerifyBalanceProof(network, encoded)
}

// VerifyBalanceProof checks a file of GetBalanceProof against the running ledger, so it accepts a genuine one of any age. The
// result has no Signers.
func (l *Ledger) VerifyBalanceProof(ctx context.Context, encoded []byte) (*VerifiedBalances, error) {
	return prooffile.VerifyBalanceProofOnline(ctx, l.inner, encoded)
}
