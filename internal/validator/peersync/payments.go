package peersync

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/proofrelay/proofrelay/internal/ledger/paymentlog"
	"github.com/proofrelay/proofrelay/internal/poll"
	"github.com/proofrelay/proofrelay/internal/validator/peer"
	"github.com/proofrelay/proofrelay/protocol"
)

const (
	// paymentTurn is the time after which an attempt sends no further request.
	paymentTurn = 2 * time.Second
	// maxPaymentAttemptDuration limits a peer that keeps sending bytes, and so sets the lowest usable rate of a link.
	maxPaymentAttemptDuration = requestTimeout << maxTimeoutDoublings
	// paymentRetryDelay follows a failed attempt.
	paymentRetryDelay = 200 * time.Millisecond
	// paymentFailureCost is charged to a peer for a failed attempt, besides its duration.
	paymentFailureCost = 2 * time.Second
)

// servePaymentChunk answers a chunkRequest whose fields are the first position and the number of records.
func (s *Server) servePaymentChunk(_ context.Context, _ peer.ID, payload []byte) ([]byte, error) {
	request, err := decodeChunkRequest(payload)
	if err != nil {
		return nil, err
	}
	return s.Store.GetPaymentLog().ReadChunk(paymentlog.Range{First: request.height, Count: request.index})
}

// PaymentDownloader fetches chunks of the payment log. Every peer has the same log, and each chunk verifies by itself,
// so the peers take turns. The next one is the peer that has taken the least time so far. A slow, silent or lying peer
// thus takes no more than an equal share of the time, plus one attempt. It is safe for concurrent use.
type PaymentDownloader struct {
	mesh       *peer.Mesh
	logger     *slog.Logger
	failureLog rate.Sometimes

	mutex sync.Mutex
	usage map[peer.ID]peerUsage
}

type peerUsage struct {
	// cost is the time that the peer has taken beyond that of the latest selected peer, so a new peer starts level.
	cost time.Duration
	// failureCount is the number of consecutive failed attempts.
	failureCount int
}

// NewPaymentDownloader returns a downloader that uses the connected peers of mesh.
func NewPaymentDownloader(mesh *peer.Mesh, logger *slog.Logger) *PaymentDownloader {
	return &PaymentDownloader{mesh: mesh, logger: logger, failureLog: rate.Sometimes{Interval: 5 * time.Second}, usage: make(map[peer.ID]peerUsage)}
}

// FetchChunks gives one peer a turn, and implements payments.Source. It logs that peer's failure, and returns only the
// error of ctx.
func (d *PaymentDownloader) FetchChunks(ctx context.Context, ranges []paymentlog.Range, accept func(paymentlog.Chunk) error) error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	id, isFound := d.selectPeer()
	if !isFound {
		d.failureLog.Do(func() { d.logger.Warn("payment records are missing; waiting for a peer that has them") })
		return poll.Sleep(ctx, paymentRetryDelay)
	}
	usage := d.usage[id]
	startedAt := time.Now()
	failure := Source{Mesh: d.mesh, Peer: id, FailureCount: usage.failureCount}.copyPaymentChunks(ctx, ranges, accept)
	usage.cost += time.Since(startedAt)
	if failure == nil {
		d.usage[id] = peerUsage{cost: usage.cost}
		return nil
	}
	d.usage[id] = peerUsage{cost: usage.cost + paymentFailureCost, failureCount: usage.failureCount + 1}
	d.failureLog.Do(func() {
		d.logger.Warn("fetching payment records from a peer failed", "peer", protocol.PublicKey(id), "error", failure)
	})
	return poll.Sleep(ctx, paymentRetryDelay)
}

type chunkResult struct {
	chunk []byte
	err   error
}

// copyPaymentChunks passes the chunks of a prefix of ranges to accept. A peer also sends the response to a canceled
// request, which would then compete with the next peer's. So it waits for every request that it has sent, and
// prefetches only after the first chunk has arrived within paymentTurn.
func (s Source) copyPaymentChunks(ctx context.Context, ranges []paymentlog.Range, accept func(paymentlog.Chunk) error) error {
	ctx, cancel := context.WithTimeout(ctx, maxPaymentAttemptDuration)
	defer cancel()
	var pending []chan chunkResult
	sendNextRequest := func() {
		request, result := chunkRequest{ranges[0].First, ranges[0].Count}, make(chan chunkResult, 1)
		ranges, pending = ranges[1:], append(pending, result)
		go func() {
			chunk, err := s.Mesh.Request(ctx, s.Peer, peer.TypePaymentChunk, request.encode())
			result <- chunkResult{chunk, err}
		}()
	}
	startedAt := time.Now()
	for sendNextRequest(); len(pending) > 0; {
		chunk, err := s.waitForPaymentChunk(pending[0])
		if err == nil {
			err = accept(chunk)
		}
		if err != nil {
			return err
		}
		for pending = pending[1:]; len(ranges) > 0 && len(pending) < prefetchCount && time.Since(startedAt) < paymentTurn; {
			sendNextRequest()
		}
	}
	return nil
}

// waitForPaymentChunk fails after a timeout in which no byte of any response has arrived.
func (s Source) waitForPaymentChunk(result <-chan chunkResult) ([]byte, error) {
	for {
		byteCount := s.Mesh.GetResponseByteCount(s.Peer, peer.TypePaymentChunk)
		select {
		case response := <-result:
			return response.chunk, response.err
		case <-time.After(s.getTimeout()):
			if s.Mesh.GetResponseByteCount(s.Peer, peer.TypePaymentChunk) == byteCount {
				return nil, fmt.Errorf("no response for %s: %w", s.getTimeout(), context.DeadlineExceeded)
			}
		}
	}
}

func (d *PaymentDownloader) selectPeer() (selected peer.ID, isFound bool) {
	candidates := slices.DeleteFunc(d.mesh.ConnectedPeers(), func(id peer.ID) bool { return d.mesh.GetPeerVersion(id) < protocol.Version4 })
	if len(candidates) == 0 {
		return selected, false
	}
	selected = slices.MinFunc(candidates, func(a, b peer.ID) int { return cmp.Compare(d.usage[a].cost, d.usage[b].cost) })
	baseline := d.usage[selected].cost
	for id, usage := range d.usage {
		usage.cost = max(usage.cost-baseline, 0)
		d.usage[id] = usage
	}
	return selected, true
}
