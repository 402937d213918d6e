package upstream

import (
	"context"
	"errors"
	"net/netip"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	lru "github.com/hashicorp/golang-lru/v2"
	"github.com/hashicorp/golang-lru/v2/simplelru"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/semaphore"

	"github.com/proofrelay/proofrelay/internal/endpoints"
	"github.com/proofrelay/proofrelay/internal/gateway/index"
	"github.com/proofrelay/proofrelay/internal/sdk/chain"
	"github.com/proofrelay/proofrelay/internal/sdk/remote"
	"github.com/proofrelay/proofrelay/lightclient"
	"github.com/proofrelay/proofrelay/protocol"
)

const (
	// hedgeDelay is what a paused endpoint costs the first request that meets it, beyond the usual latency.
	hedgeDelay       = 100 * time.Millisecond
	requestTimeout   = 10 * time.Second
	maxCachedHeaders = 64
)

// Source is safe for concurrent use.
type Source struct {
	*chain.Ledger
	// lifetime ends the requests that several clients share, which no single client may cancel.
	lifetime      context.Context
	pool          *endpoints.Pool[*remote.Endpoint]
	latency       endpoints.Latency
	headers       *lru.Cache[uint64, *Header]
	tip           atomic.Pointer[Header]
	shared        *sharedRequests
	balances      balanceQueue
	requestCounts *prometheus.CounterVec
	// blockSlot admits one download of a whole block at a time, since its size is known only afterwards.
	blockSlot *semaphore.Weighted
	// setChanges is the longest confirmed prefix of the ledger's set changes. setChangeSlot guards it.
	setChanges    []*Header
	setChangeSlot *semaphore.Weighted
}

// NewSource returns a Source that reads from the endpoints of ledger until lifetime ends.
func NewSource(lifetime context.Context, ledger *chain.Ledger, registerer prometheus.Registerer) *Source {
	s := &Source{
		Ledger:        ledger,
		lifetime:      lifetime,
		pool:          endpoints.NewPool(ledger.Endpoints(), endpoints.Options[*remote.Endpoint]{StableOrder: true}),
		shared:        newSharedRequests(),
		blockSlot:     semaphore.NewWeighted(1),
		setChangeSlot: semaphore.NewWeighted(1),
		requestCounts: promauto.With(registerer).NewCounterVec(prometheus.CounterOpts{
			Name: "proofrelay_gateway_upstream_queries_total",
			Help: "Queries that the gateway sent upstream for its clients, after merging.",
		}, []string{"method"}),
	}
	// Both fail only for a size that is not positive.
	s.headers, _ = lru.New[uint64, *Header](maxCachedHeaders)
	s.balances.debtEndTimes, _ = simplelru.NewLRU[netip.Addr, time.Time](maxQuotaClients, nil)
	return s
}

// Header is a verified header with only the signatures that a quorum needs.
type Header struct {
	*lightclient.Header
	Encoded []byte
	// signers is set only for the first change of DownloadSetChanges, if an endpoint has supplied its set.
	signers protocol.ValidatorSet
}

// resolveHeader returns the verified header at height. It reads encoded only if that is not yet known.
func (s *Source) resolveHeader(
	ctx context.Context,
	endpoint *remote.Endpoint,
	height uint64,
	encoded []byte,
) (*Header, error) {
	if header, isCached := s.headers.Get(height); isCached {
		return header, nil
	}
	verified, err := s.VerifyHeader(ctx, endpoint, encoded)
	if err != nil {
		return nil, err
	}
	trimmed := s.trimSignatures(verified)
	header := &Header{Header: trimmed, Encoded: trimmed.Encode()}
	s.headers.Add(header.Height(), header)
	return header, nil
}

func (s *Source) trimSignatures(verified *lightclient.Header) *lightclient.Header {
	return verified.TrimSignatures(s.GetValidators(verified))
}

// RecordTip saves the verification of a block's header for the proofs that name its height.
func (s *Source) RecordTip(block *index.VerifiedBlock) {
	tip := &Header{Header: block.Header, Encoded: block.EncodedHeader}
	s.headers.Add(block.Height(), tip)
	s.tip.Store(tip)
}

// GetTipHeader returns the header of the last RecordTip, or nil.
func (s *Source) GetTipHeader() *Header { return s.tip.Load() }

// GetTipHeight returns the height of the last RecordTip. Wallets hear of a credit before its block is fully
// indexed, so this, and not the index's height, is the least that a proof of state must have.
func (s *Source) GetTipHeight() uint64 {
	if tip := s.tip.Load(); tip != nil {
		return tip.Height()
	}
	return 0
}

// DownloadBlocks returns 1 to maxBlocks verified blocks from firstHeight on, or client.ErrHistoryPruned.
func (s *Source) DownloadBlocks(ctx context.Context, firstHeight uint64, maxBlocks int) ([]*index.VerifiedBlock, error) {
	page, err := s.GetEncodedBlocks(ctx, nil, firstHeight, maxBlocks)
	blocks := make([]*index.VerifiedBlock, len(page))
	for position := 0; position < len(page) && err == nil; position++ {
		blocks[position], err = index.NewBlock(s.trimSignatures(page[position].Header), page[position].Events)
	}
	return blocks, err
}

// callUpstream returns the first answer that send accepts. Its error has a status code for the client.
func callUpstream[T any](
	ctx context.Context,
	s *Source,
	method string,
	send endpoints.SendFunc[*remote.Endpoint, T],
) (T, error) {
	s.requestCounts.WithLabelValues(method).Inc()
	timing := endpoints.Timing{HedgeDelay: hedgeDelay, Latency: &s.latency}
	value, _, err := endpoints.Call(ctx, s.pool, endpoints.Request[*remote.Endpoint, T]{Timing: timing, Send: send})
	if err != nil {
		return value, convertFailure(err)
	}
	return value, nil
}

// convertFailure repeats a final refusal only if most endpoints gave it.
func convertFailure(err error) error {
	if exhausted, ok := errors.AsType[*endpoints.ExhaustedError](err); ok {
		counts := make(map[connect.Code]int)
		for _, failure := range exhausted.Failures {
			code := connect.CodeOf(failure)
			counts[code]++
			if (code == connect.CodeOutOfRange || code == connect.CodeInvalidArgument) && 2*counts[code] > len(exhausted.Failures) {
				refusal, _ := errors.AsType[*connect.Error](failure)
				return connect.NewError(code, errors.New(refusal.Message()))
			}
		}
	}
	// The failure names upstream addresses, which may be private.
	return connect.NewError(connect.CodeUnavailable, errors.New("no upstream endpoint of the gateway gave a valid answer"))
}
