package service

import (
	"context"
	"errors"
	"net/http"
	"time"

	"connectrpc.com/connect"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/internal/gateway/capacity"
)

const (
	heartbeatInterval = time.Second
	// streamWeight charges a watch with an HTTP response of its own for its heartbeats, goroutine and buffers.
	streamWeight = 3
	// maxQueuedUpdates is over twice the number of states that a transaction can pass.
	maxQueuedUpdates = 16
)

var errSlowReader = errors.New("the client does not read its updates")

// streamSink hands updates to the goroutine of an HTTP request.
type streamSink struct {
	// updates is closed after the last one. A failure cancels the stream instead.
	updates chan Update
	cancel  context.CancelCauseFunc
}

func (s *streamSink) SendUpdate(update Update) {
	select {
	case s.updates <- update:
	default:
		s.cancel(connect.NewError(connect.CodeUnavailable, errSlowReader))
	}
}

func (s *streamSink) IsBacklogged() bool { return len(s.updates) >= maxQueuedUpdates/2 }

func (s *streamSink) Finish(update Update, err error) {
	if err != nil {
		s.cancel(err)
		return
	}
	s.SendUpdate(update)
	close(s.updates)
}

// WatchTransaction implements GatewayService.
func (g *Gateway) WatchTransaction(
	ctx context.Context,
	request *connect.Request[proofrelayv1.WatchTransactionRequest],
	stream *connect.ServerStream[proofrelayv1.WatchTransactionResponse],
) error {
	DisableProxyBuffering(stream.ResponseHeader())
	err := g.StreamUpdates(ctx, request.Msg, func(update Update) error { return stream.Send(update.WatchTransactionResponse) })
	return g.server.ConvertError(request.Spec().Procedure, err)
}

// DisableProxyBuffering makes nginx forward each message of a stream at once.
func DisableProxyBuffering(header http.Header) { header.Set("X-Accel-Buffering", "no") }

// StreamUpdates runs one watch for an HTTP response, and sends heartbeats between its states.
func (g *Gateway) StreamUpdates(ctx context.Context, query *proofrelayv1.WatchTransactionRequest, send func(Update) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	sink := &streamSink{updates: make(chan Update, maxQueuedUpdates), cancel: cancel}
	w, err := g.NewWatch(ctx, query, sink)
	if err != nil {
		return err
	}
	lease, err := g.capacity.AcquireLease(ctx, capacity.Request{Weight: streamWeight, Evict: cancel})
	if err != nil {
		return err
	}
	defer lease.Release()
	heights := tracker{ledger: w.ledger}
	w.Start(query.GetTransaction())
	defer w.Abort(context.Canceled)

	heartbeat := time.NewTimer(heartbeatInterval)
	defer heartbeat.Stop()
	// The result of a submission follows within moments, and so replaces the first heartbeat.
	if len(query.GetTransaction()) == 0 && len(sink.updates) == 0 && ctx.Err() == nil {
		heartbeat.Reset(0)
	}
	for err == nil {
		select {
		case <-ctx.Done():
			err = context.Cause(ctx)
		case <-heartbeat.C:
			err = send(heights.describeHeartbeat())
		case update, isOpen := <-sink.updates:
			if !isOpen {
				return context.Cause(ctx)
			}
			err = send(update.EncodeProof())
		}
		heartbeat.Reset(heartbeatInterval)
	}
	return err
}
