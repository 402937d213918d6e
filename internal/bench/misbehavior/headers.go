package misbehavior

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/internal/relayer/observer"
	"github.com/proofrelay/proofrelay/internal/relayer/transport"
	"github.com/proofrelay/proofrelay/internal/relayer/upstream"
	"github.com/proofrelay/proofrelay/lightclient"
)

// staleHeaderCount is the most headers in one upload of stale_header.
const staleHeaderCount = 16

// uploadForgedHeaders sends the counterparty's newest header short of a quorum, the same header with
// one signer repeated, and a valid header of the wrong ledger.
func (a *actor) uploadForgedHeaders(ctx context.Context, view observer.View) {
	var forged []*lightclient.Header
	if header, err := transport.DownloadHeader(ctx, view.Counterparty.Endpoint, view.Counterparty.Height); err == nil {
		forged = append(forged, removeQuorum(header), repeatSigner(header))
	}
	if header, err := transport.DownloadHeader(ctx, view.Host.Endpoint, view.Host.Height); err == nil {
		forged = append(forged, header)
	}
	for _, header := range forged {
		a.uploadRequest(ctx, a.selectValidator(), &proofrelayv1.SubmitRelayRequest{Headers: [][]byte{header.Encode()}})
	}
}

// removeQuorum keeps the signatures of at most two thirds of the validators, which in a devnet have
// equal power.
func removeQuorum(header *lightclient.Header) *lightclient.Header {
	signatures := slices.Clone(header.Commit.Votes)
	for index := 2 * len(signatures) / 3; index < len(signatures); index++ {
		signatures[index] = nil
	}
	return replaceSignatures(header, signatures)
}

// repeatSigner fills the commit with copies of one signature, at least two.
func repeatSigner(header *lightclient.Header) *lightclient.Header {
	signatures := header.Commit.Votes
	index := max(slices.IndexFunc(signatures, func(signature *lightclient.Vote) bool { return signature != nil }), 0)
	return replaceSignatures(header, slices.Repeat(signatures[index:index+1], max(len(signatures), 2)))
}

func replaceSignatures(header *lightclient.Header, signatures []*lightclient.Vote) *lightclient.Header {
	forged := *header
	forged.Commit.Votes = signatures
	return &forged
}

// newStaleHeaderStep floods every validator with valid headers of random earlier heights.
func newStaleHeaderStep(a *actor) step {
	headersByHeight := make(map[uint64][]byte)
	return func(ctx context.Context, view observer.View) {
		if view.Counterparty.Height < 2 {
			return
		}
		if height := 1 + rand.Uint64N(view.Counterparty.Height-1); headersByHeight[height] == nil {
			header, err := transport.DownloadHeader(ctx, view.Counterparty.Endpoint, height)
			if err != nil {
				return
			}
			headersByHeight[height] = header.Encode()
		}
		request := new(proofrelayv1.SubmitRelayRequest)
		heights := slices.Sorted(maps.Keys(headersByHeight))
		for _, height := range heights {
			request.Headers = append(request.Headers, headersByHeight[height])
		}
		if len(heights) == staleHeaderCount {
			delete(headersByHeight, heights[rand.IntN(len(heights))])
		}
		a.visitValidators(func(validator *upstream.Endpoint) { a.uploadRequest(ctx, validator, request) })
	}
}
