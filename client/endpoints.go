package client

import (
	"context"
	"net/http"

	"github.com/proofrelay/proofrelay/api/proofrelay/v1/proofrelayv1connect"
	"github.com/proofrelay/proofrelay/internal/sdk/remote"
	"github.com/proofrelay/proofrelay/lightclient"
)

// Endpoint is one ledger's API at a validator or a gateway. Its answers are not verified.
type Endpoint struct {
	// URL has no credentials. HTTPClient adds those of the network file to each request.
	URL        string
	HTTPClient *http.Client
	Service    proofrelayv1connect.LedgerServiceClient
	// BlockService differs from Service only in its response size limit, which fits any block.
	BlockService proofrelayv1connect.LedgerServiceClient

	// inner is nil unless a Ledger returned this Endpoint.
	inner *remote.Endpoint
}

// unwrap returns nil for nil.
func (e *Endpoint) unwrap() *remote.Endpoint {
	switch {
	case e == nil:
		return nil
	case e.inner == nil:
		return &remote.Endpoint{URL: e.URL, HTTPClient: e.HTTPClient}
	default:
		return e.inner
	}
}

func (e *Endpoint) String() string { return e.URL }

// IsGateway reports whether a gateway serves e.
func (e *Endpoint) IsGateway() bool { return e.unwrap().IsGateway() }

// Submit sends transactions to this endpoint alone, and returns its unconfirmed rejections: one
// entry per transaction, nil if it was accepted. It sends one request, unless a proxy refuses that size.
func (e *Endpoint) Submit(ctx context.Context, transactions [][]byte) (rejections []error, err error) {
	return e.unwrap().Submit(ctx, transactions)
}

// Endpoints returns the ledger's API at each gateway or, if the network file lists none, at each validator, in
// the order of the file.
func (l *Ledger) Endpoints() []*Endpoint {
	l.createEndpoints.Do(l.setEndpoints)
	return l.endpoints
}

// ValidatorEndpoints returns the validators of the network file, in its order. With gateways there may be none.
func (l *Ledger) ValidatorEndpoints() []*Endpoint {
	l.createEndpoints.Do(l.setEndpoints)
	return l.validatorEndpoints
}

func (l *Ledger) setEndpoints() {
	l.validatorEndpoints = wrapEndpoints(l.inner.ValidatorEndpoints())
	if l.endpoints = l.validatorEndpoints; len(l.inner.Gateways) > 0 {
		l.endpoints = wrapEndpoints(l.inner.Endpoints())
	}
}

func wrapEndpoints(endpoints []*remote.Endpoint) (wrapped []*Endpoint) {
	for _, inner := range endpoints {
		wrapped = append(wrapped, &Endpoint{
			URL: inner.URL, HTTPClient: inner.HTTPClient, Service: inner.Service, BlockService: inner.BlockService, inner: inner,
		})
	}
	return wrapped
}

// VerifyHeader decodes and verifies a header of this ledger, which the caller must not modify. If its
// validator set is not yet known, the set changes are downloaded from endpoint, which supplied the header.
func (l *Ledger) VerifyHeader(ctx context.Context, endpoint *Endpoint, encoded []byte) (*lightclient.Header, error) {
	return l.inner.VerifyHeader(ctx, endpoint.unwrap(), encoded)
}

// GetEncodedBlocks returns 1 to maxBlocks verified blocks from firstHeight on, with all their events. It asks
// preferred first, unless that is nil. Every header has verified votes, so it reads no archive. If no endpoint serves
// firstHeight, its errors are those of ReadEvents.
func (l *Ledger) GetEncodedBlocks(ctx context.Context, preferred *Endpoint, firstHeight uint64, maxBlocks int) ([]*EncodedBlock, error) {
	return l.inner.GetEncodedBlocks(ctx, preferred.unwrap(), firstHeight, maxBlocks)
}
