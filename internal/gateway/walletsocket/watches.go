package walletsocket

import (
	"errors"
	"maps"
	"slices"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/internal/gateway/capacity"
	"github.com/proofrelay/proofrelay/internal/gateway/service"
	"github.com/proofrelay/proofrelay/protocol"
)

// maxEvidenceBacklogBytes bounds the memory of a client that reads its evidence more slowly than it is renewed.
const maxEvidenceBacklogBytes = 1 << 20

var errWatchCanceled = errors.New("the client canceled the watch")

// watchSink implements service.Sink. A watch calls it with its own mutex held, so socket.mutex must not be held
// during a call of a watch.
type watchSink struct {
	socket    *socket
	requestID uint32
	lease     *capacity.Lease
}

func (w *watchSink) SendUpdate(update service.Update) {
	response := describeUpdate(update)
	response.HasMore = true
	w.socket.sendResponse(w.requestID, response, update.ProofParts, watchCharge{lease: w.lease})
}

func (w *watchSink) IsBacklogged() bool {
	return w.socket.outbox.countUnwrittenBytes() > maxEvidenceBacklogBytes
}

// Finish frees the request ID before the client can learn of the end.
func (w *watchSink) Finish(update service.Update, err error) {
	s := w.socket
	s.mutex.Lock()
	delete(s.watches, w.requestID)
	s.mutex.Unlock()
	lastCharge := watchCharge{lease: w.lease, isLast: true}
	switch {
	case errors.Is(err, errWatchCanceled):
		w.lease.Release()
	case err != nil:
		s.sendResponse(w.requestID, s.describeError(err), nil, lastCharge)
	default:
		s.sendResponse(w.requestID, describeUpdate(update), update.ProofParts, lastCharge)
	}
}

func describeUpdate(update service.Update) *proofrelayv1.WalletResponse {
	return &proofrelayv1.WalletResponse{Response: &proofrelayv1.WalletResponse_Update{Update: update.WatchTransactionResponse}}
}

// getWatch returns the running watch requestID, or nil.
func (s *socket) getWatch(requestID uint32) *service.Watch {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.watches[requestID]
}

func (s *socket) startWatch(requestID uint32, query *proofrelayv1.WatchTransactionRequest) error {
	if running := s.getWatch(requestID); running != nil {
		// The error is the last response with this ID, so the running watch must end too.
		running.Abort(errWatchCanceled)
		return protocol.Rejectf(protocol.CodeInvalidField, "request_id", requestID, "belongs to a running watch")
	}
	sink := &watchSink{socket: s, requestID: requestID}
	watch, err := s.Service.NewWatch(s.ctx, query, sink)
	if err != nil {
		return err
	}
	if err := s.registerWatch(watch, sink); err != nil {
		return err
	}
	watch.Start(query.GetTransaction())
	return nil
}

// registerWatch holds the mutex throughout, so that the Finish of an immediate eviction finds the watch and its lease.
func (s *socket) registerWatch(watch *service.Watch, sink *watchSink) (err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	sink.lease, err = s.Capacity.AcquireLease(s.ctx, capacity.Request{Weight: 1, IsAdmitted: len(s.watches) == 0, Evict: watch.Abort})
	if err == nil {
		s.watches[sink.requestID] = watch
	}
	return err
}

// cancelWatch reports whether the watch requestID was running.
func (s *socket) cancelWatch(requestID uint32) bool {
	watch := s.getWatch(requestID)
	if watch != nil {
		watch.Abort(errWatchCanceled)
	}
	return watch != nil
}

func (s *socket) cancelAllWatches() {
	s.mutex.Lock()
	watches := slices.Collect(maps.Values(s.watches))
	s.mutex.Unlock()
	for _, watch := range watches {
		watch.Abort(errWatchCanceled)
	}
}
