package peersync

import (
	"cmp"
	"context"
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
	// paymentTurn is the time after which an attempt ends at the next chunk.
	paymentTurn = 2 * time.Second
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
	source := Source{Mesh: d.mesh, Peer: id, FailureCount: usage.failureCount}
	buildRequest := func(index uint64) chunkRequest { return chunkRequest{ranges[index].First, ranges[index].Count} }
	var failure error
	for chunk, err := range source.prefetchChunks(ctx, peer.TypePaymentChunk, uint64(len(ranges)), buildRequest) {
		if failure = err; failure == nil {
			failure = accept(chunk)
		}
		if failure != nil || time.Since(startedAt) > paymentTurn {
			break
		}
	}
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
