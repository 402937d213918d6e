package trust

import (
	"sync"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/proofrelay/proofrelay/lightclient"
	"github.com/proofrelay/proofrelay/protocol"
)

// headerCacheCapacity covers several minutes of blocks, each with a different commit at each of several gateways.
const headerCacheCapacity = 1024

// HeaderCache remembers whether an encoded header has valid signatures of the set that it names. That depends
// on no client's network file or endpoints: each client still decides by itself whether it trusts that set.
type HeaderCache struct {
	entries *lru.Cache[headerCacheKey, *signedHeader]
	// signatures has the valid ones of gateway operators.
	signatures *lru.Cache[signatureKey, struct{}]
}

type signatureKey struct {
	signer    protocol.PublicKey
	digest    protocol.Hash
	signature protocol.Signature
}

type headerCacheKey struct {
	identity protocol.LedgerIdentity
	digest   protocol.Hash
}

// NewHeaderCache returns an empty cache of bounded size.
func NewHeaderCache() *HeaderCache {
	entries, _ := lru.New[headerCacheKey, *signedHeader](headerCacheCapacity) // The capacity is valid.
	signatures, _ := lru.New[signatureKey, struct{}](headerCacheCapacity)
	return &HeaderCache{entries: entries, signatures: signatures}
}

func (c *HeaderCache) verifySignature(signer protocol.PublicKey, message []byte, signature protocol.Signature) bool {
	key := signatureKey{signer: signer, digest: protocol.HashBytes(message), signature: signature}
	if c.signatures.Contains(key) {
		return true
	}
	isValid := signer.Verify(message, signature)
	if isValid {
		c.signatures.Add(key, struct{}{})
	}
	return isValid
}

// signedHeader is a decoded header whose signatures are checked at most once.
type signedHeader struct {
	header *lightclient.Header

	mutex sync.Mutex
	// signers is the set that header names. It is nil until err holds the result of the check.
	signers protocol.ValidatorSet
	err     error
}

// decodeHeader stores nothing if c is nil.
func (c *HeaderCache) decodeHeader(identity protocol.LedgerIdentity, encoded []byte) (*signedHeader, error) {
	if c == nil {
		header, err := lightclient.DecodeHeader(encoded)
		return &signedHeader{header: header}, err
	}
	key := headerCacheKey{identity: identity, digest: protocol.HashBytes(encoded)}
	if entry, found := c.entries.Get(key); found {
		return entry, nil
	}
	header, err := lightclient.DecodeHeader(encoded)
	if err != nil {
		return nil, err
	}
	entry := &signedHeader{header: header}
	if previous, found, _ := c.entries.PeekOrAdd(key, entry); found {
		return previous, nil
	}
	return entry, nil
}

func (h *signedHeader) getSigners() protocol.ValidatorSet {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.signers
}

// verifyOnce requires that signers has the header's ValidatorsHash.
func (h *signedHeader) verifyOnce(identity protocol.LedgerIdentity, signers protocol.ValidatorSet) error {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.signers == nil {
		h.signers = signers
		h.err = h.header.Verify(identity, signers)
	}
	return h.err
}
