package client

import (
	"cmp"
	"context"
	"time"

	"connectrpc.com/connect"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
)

const (
	// streamEndTimeout bounds the wait for the end of a stream after its last state.
	streamEndTimeout = 100 * time.Millisecond
	// standbyDuration is how long a stream is still read after it has missed a deadline.
	standbyDuration = 3 * time.Second
)

// gatewayStream is one WatchTransaction call.
type gatewayStream struct {
	gateway *Endpoint
	cancel  context.CancelFunc
	// updates is closed once err is set and the connection is released.
	updates chan *proofrelayv1.WatchTransactionResponse
	err     error
	// messageCount counts the updates that the waiter has received.
	messageCount int
	// standbyTimer cancels a standby stream.
	standbyTimer *time.Timer
}

func openStream(ctx context.Context, gateway *Endpoint, request *proofrelayv1.WatchTransactionRequest) *gatewayStream {
	s := &gatewayStream{gateway: gateway, updates: make(chan *proofrelayv1.WatchTransactionResponse)}
	ctx, s.cancel = context.WithCancel(ctx)
	go func() {
		defer close(s.updates)
		s.err = s.receiveUpdates(ctx, request)
	}()
	return s
}

func (s *gatewayStream) receiveUpdates(ctx context.Context, request *proofrelayv1.WatchTransactionRequest) error {
	stream, err := watchMethod.newClient(s.gateway).CallServerStream(ctx, connect.NewRequest(request))
	if err != nil {
		return err
	}
	defer func() {
		s.cancel() // Close would otherwise read until the gateway ends the stream.
		_ = stream.Close()
	}()
	for stream.Receive() {
		select {
		case s.updates <- stream.Msg():
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return cmp.Or(stream.Err(), errStreamEnded)
}

// waitForEnd lets HTTP/1.1 reuse the connection, which it does only if the response is read to its end.
func (s *gatewayStream) waitForEnd() {
	select {
	case <-s.updates:
	case <-time.After(streamEndTimeout):
	}
}

// keepAsStandby keeps reading stream beside the next one. A gateway that misses a deadline is usually about to
// deliver, whereas the next one may be paused or withhold the state. Of two such streams the older is kept,
// unless only the newer has answered.
func (w *waiter) keepAsStandby(stream *gatewayStream) {
	if w.standby != nil && (w.standby.messageCount > 0 || stream.messageCount == 0) {
		stream.cancel()
		return
	}
	w.closeStandby()
	stream.standbyTimer = time.AfterFunc(standbyDuration, stream.cancel)
	w.standby = stream
}

func (w *waiter) closeStandby() {
	if w.standby != nil {
		w.standby.standbyTimer.Stop()
		w.standby.cancel()
		w.standby = nil
		w.idleCheckCount = idleChecksPerStream
	}
}
