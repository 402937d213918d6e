package customer

import (
	"bytes"
	"context"
	"io"
	"math/rand/v2"
	"net/http"
	"strings"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/api/proofrelay/v1/proofrelayv1connect"
	"github.com/proofrelay/proofrelay/internal/poll"
	"github.com/proofrelay/proofrelay/protocol"
)

const (
	readsPerEndpoint = 1000
	// minReadPeriod separates two requests of one reader, so a refusing endpoint gets 4,000 requests a second.
	minReadPeriod      = 250 * time.Millisecond
	slowBytesPerSecond = 1024
	// slowReceiveWindow makes the server, not this process, hold the unread part of a response.
	slowReceiveWindow = 16 << 10
	// One request in tipProbePeriod asks for the latest block, to find out whether it is the largest.
	tipProbePeriod = 16
)

// largestBlock is the height with the largest response so far.
type largestBlock struct {
	mutex  sync.Mutex
	height uint64
	size   int64
}

func (l *largestBlock) getHeight() uint64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.height
}

func (l *largestBlock) recordResponse(height uint64, size int64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if size > l.size {
		l.height = height
		l.size = size
	}
}

// reader repeats one kind of request to one endpoint.
type reader struct {
	*actor
	connections *http.Transport
	url         string
	isSlow      bool
	readsEvents bool
	largest     *largestBlock
}

// holdLargeReads keeps readsPerEndpoint requests open on each endpoint, for blocks and for event pages.
func (a *actor) holdLargeReads(ctx context.Context) {
	var readers sync.WaitGroup
	var largest [2]largestBlock
	for _, endpoint := range a.ledger.Endpoints() {
		slowTransport := a.transport.Clone()
		slowTransport.HTTP2.MaxReceiveBufferPerStream = slowReceiveWindow
		defer slowTransport.CloseIdleConnections()
		transports := [2]*http.Transport{a.transport, slowTransport}
		for index := range readsPerEndpoint {
			current := &reader{
				actor: a, connections: transports[index%2], url: endpoint.URL,
				isSlow: index%2 == 1, readsEvents: index/2%2 == 1, largest: &largest[index/2%2],
			}
			readers.Go(func() {
				for delay := rand.N(minReadPeriod); poll.Sleep(ctx, delay) == nil; {
					start := time.Now()
					current.readOnce(ctx)
					delay = minReadPeriod - time.Since(start)
				}
			})
		}
	}
	readers.Wait()
}

func (r *reader) buildRequest(ctx context.Context, height uint64) (*http.Request, error) {
	procedure := proofrelayv1connect.LedgerServiceGetBlockProcedure
	var message proto.Message = &proofrelayv1.GetBlockRequest{Height: height}
	if r.readsEvents {
		query := &proofrelayv1.GetBlockEventsRequest{FirstHeight: height}
		for _, kind := range protocol.ListEventKinds() {
			query.Kinds = append(query.Kinds, uint32(kind))
		}
		procedure = proofrelayv1connect.LedgerServiceGetBlockEventsProcedure
		message = query
	}
	body, err := proto.Marshal(message)
	if err != nil {
		return nil, err
	}
	return http.NewRequestWithContext(ctx, http.MethodPost, strings.TrimSuffix(r.url, "/")+procedure, bytes.NewReader(body))
}

// readOnce ignores every error: the next request follows in any case.
func (r *reader) readOnce(ctx context.Context) {
	height := r.largest.getHeight()
	if height == 0 || rand.IntN(tipProbePeriod) == 0 {
		height = r.view.tip.Load().Height()
	}
	request, err := r.buildRequest(ctx, height)
	if err != nil {
		return
	}
	request.Header.Set("Content-Type", "application/proto")
	response, err := r.connections.RoundTrip(request)
	if err != nil {
		return
	}
	defer response.Body.Close()
	r.totals.attempts.Add(1)
	if response.StatusCode != http.StatusOK {
		return
	}
	r.totals.accepted.Add(1)
	for r.isSlow && err == nil && poll.Sleep(ctx, time.Second) == nil {
		_, err = io.CopyN(io.Discard, response.Body, slowBytesPerSecond)
	}
	size, _ := io.Copy(io.Discard, response.Body)
	r.largest.recordResponse(height, size)
}
