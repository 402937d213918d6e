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
	ledgerID string
	// verified means that the set that ValidatorsHash names signed the header.
	verified atomic.Bool
}

// DecodeHeader parses a header that must come from the ledger ledgerID. It verifies nothing.
func DecodeHeader(ledgerID string, encoded []byte) (*Header, error) {
	header, err := lightclient.DecodeHeader(encoded)
	if err != nil {
		return nil, err
	}
	return &Header{Header: header, ledgerID: ledgerID}, nil
}

// VerifySignatures checks that trusted, whose hash is trustedHash, finalized the header.
func (h *Header) VerifySignatures(trusted protocol.ValidatorSet, trustedHash protocol.Hash) error {
	if h.verified.Load() && h.ValidatorsHash() == trustedHash {
		return nil
	}
	if err := h.Verify(h.ledgerID, trusted); err != nil {
		return err
	}
	h.verified.Store(true)
	return nil
}
