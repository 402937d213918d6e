package counterparty

import (
	"sync/atomic"

	"github.com/proofrelay/proofrelay/lightclient"
	"github.com/proofrelay/proofrelay/protocol"
)

// Header is a counterparty header that remembers a successful verification, so that its signatures
// are checked once, on arrival. It is safe for concurrent use and must not be modified.
type Header struct {
	*lightclient.Header
	// Identity is the ledger that the header must come from.
	Identity protocol.LedgerIdentity
	// verified means that the set that ValidatorsHash names signed the header.
	verified atomic.Bool
}

// DecodeHeader parses a header that must come from the ledger identity. It verifies nothing.
func DecodeHeader(identity protocol.LedgerIdentity, encoded []byte) (*Header, error) {
	header, err := lightclient.DecodeHeader(encoded)
	if err != nil {
		return nil, err
	}
	return &Header{Header: header, Identity: identity}, nil
}

// VerifySignatures checks that trusted, whose hash is trustedHash, finalized the header.
func (h *Header) VerifySignatures(trusted protocol.ValidatorSet, trustedHash protocol.Hash) error {
	if h.verified.Load() && h.ValidatorsHash() == trustedHash {
		return nil
	}
	if err := h.Verify(h.Identity, trusted); err != nil {
		return err
	}
	h.verified.Store(true)
	return nil
}
