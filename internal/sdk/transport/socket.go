package transport

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"sync"
	"time"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
)

const (
	// maxUnreadResponses exceeds the number of states that a watch can report, plus maxUnreadEvidence.
	maxUnreadResponses = 16
	// maxUnreadEvidence is the number of unread responses from which evidence is discarded. It is renewed for as long as
	// a wait lasts, and its loss costs only that wait a request.
	maxUnreadEvidence = 8
	// noSocketLifetime is how long an ErrNoSocket is remembered.
	noSocketLifetime = time.Minute
)

// Socket multiplexes requests on one WebSocket to a gateway, which it opens when needed. It is safe for
// concurrent use.
type Socket struct {
	// GatewayURL is the gateway's base URL.
	GatewayURL string
	HTTPClient *http.Client
	// OnClose, if set, is called after the end of each connection that was open, whatever its cause.
	OnClose func()

	// mutex also guards the requests of every session.
	mutex sync.Mutex
	// session is nil if no connection is open or being opened.
	session       *session
	noSocketUntil time.Time
}

// session is one connection of a Socket.
type session struct {
	// ctx ends with the session. Its cause is the error of all unfinished requests.
	ctx    context.Context
	cancel context.CancelCauseFunc
	// opened is closed once connection is set.
	opened     chan struct{}
	connection *webSocket

	nextRequestID uint32
	// requests has an entry until the last response to that request arrives or its caller leaves.
	requests map[uint32]chan *proofrelayv1.WalletResponse
}

// IsUnsupported reports whether a request has recently failed with ErrNoSocket.
func (s *Socket) IsUnsupported() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return time.Now().Before(s.noSocketUntil)
}

// IsOpen reports whether a request would need no new connection.
func (s *Socket) IsOpen() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.session != nil && s.session.connection != nil
}

// Stream passes each response to request to visit, until the last one or an error. It sets the RequestId of request.
func (s *Socket) Stream(
	ctx context.Context, request *proofrelayv1.WalletRequest, visit func(*proofrelayv1.WalletResponse) error,
) error {
	if ctx.Err() != nil {
		return ctx.Err()
	}
	responses := make(chan *proofrelayv1.WalletResponse, maxUnreadResponses)
	current := s.addRequest(request, responses)
	defer s.abandonRequest(current, request)
	opened := current.opened
	for {
		var response *proofrelayv1.WalletResponse
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-opened:
			opened = nil
			if encodeInURL(request) == "" {
				_ = current.connection.writeMessage(request) // A failure ends the session.
			}
			continue
		case <-current.ctx.Done():
			if len(responses) == 0 {
				return context.Cause(current.ctx)
			}
			response = <-responses
		case response = <-responses:
		}
		if failure := response.GetError(); failure != nil {
			return convertError(failure)
		}
		if err := visit(response); err != nil || !response.GetHasMore() {
			return err
		}
	}
}

// encodeInURL returns the query parameters with which the gateway answers request in the handshake, or "".
func encodeInURL(request *proofrelayv1.WalletRequest) string {
	switch query := request.GetGetTips(); {
	case request.GetRequestId() != 0 || query == nil || len(query.GetChallenge()) > 0 || query.GetProofLedgerId() != "":
		return ""
	case query.GetOmitProofs():
		return "&tips=claims"
	case query.GetUpgradeLedgerId() != "":
		return "&tips=proofs&upgrade=" + url.QueryEscape(query.GetUpgradeLedgerId())
	case query.GetAcceptConfirmations():
		return "&tips=confirmed"
	default:
		return "&tips=proofs"
	}
}

func (s *Socket) addRequest(request *proofrelayv1.WalletRequest, responses chan *proofrelayv1.WalletResponse) *session {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.session == nil {
		s.session = &session{opened: make(chan struct{}), requests: make(map[uint32]chan *proofrelayv1.WalletResponse)}
		s.session.ctx, s.session.cancel = context.WithCancelCause(context.Background())
		go s.openSession(s.session, s.GatewayURL+"/v1/wallet?headers=slots"+encodeInURL(request))
	}
	request.RequestId = s.session.nextRequestID
	s.session.nextRequestID++
	s.session.requests[request.RequestId] = responses
	return s.session
}

// abandonRequest does nothing if request is finished. A connection whose only request is abandoned is closed: the
// gateway is either no longer needed or unresponsive. After an abandoned query beside other requests, a ping decides.
func (s *Socket) abandonRequest(current *session, request *proofrelayv1.WalletRequest) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if current.requests[request.GetRequestId()] == nil {
		return
	}
	delete(current.requests, request.GetRequestId())
	switch {
	case len(current.requests) == 0:
		s.endSession(current, net.ErrClosed)
	case current.connection == nil:
	case request.GetWatch() != nil:
		cancellation := &proofrelayv1.WalletRequest{
			RequestId: request.GetRequestId(),
			Request:   &proofrelayv1.WalletRequest_Cancel{Cancel: new(proofrelayv1.CancelWatch)},
		}
		go func() { _ = current.connection.writeMessage(cancellation) }() // A failure ends the session.
	default:
		current.connection.sendPing()
	}
}

// endSession requires the mutex.
func (s *Socket) endSession(current *session, cause error) {
	if s.session == current {
		s.session = nil
	}
	if errors.Is(cause, ErrNoSocket) {
		s.noSocketUntil = time.Now().Add(noSocketLifetime)
	}
	current.cancel(cause)
}

func (s *Socket) openSession(current *session, url string) {
	connection, err := dialWebSocket(current.ctx, s.HTTPClient, url)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err != nil {
		s.endSession(current, err)
		return
	}
	context.AfterFunc(current.ctx, connection.close)
	current.connection = connection
	close(current.opened)
	// An idle client then does not keep the stack of its TLS handshake.
	go s.readResponses(current, connection)
}

func (s *Socket) readResponses(current *session, connection *webSocket) {
	var err error
	var slots headerSlots
	for err == nil {
		response := new(proofrelayv1.WalletResponse)
		if err = connection.readMessage(response); err == nil {
			err = slots.expandResponse(response)
		}
		if err == nil {
			err = s.deliverResponse(current, response)
		}
	}
	s.mutex.Lock()
	s.endSession(current, err)
	s.mutex.Unlock()
	if s.OnClose != nil {
		s.OnClose()
	}
}

// deliverResponse never blocks, so that one slow caller does not delay the others.
func (s *Socket) deliverResponse(current *session, response *proofrelayv1.WalletResponse) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	responses := current.requests[response.GetRequestId()]
	if responses == nil || (len(responses) >= maxUnreadEvidence && response.GetHasMore() && response.GetUpdate().GetEvidence() != nil) {
		return nil
	}
	if len(responses) == maxUnreadResponses {
		return fmt.Errorf("request %d has more than %d unread responses", response.GetRequestId(), maxUnreadResponses)
	}
	responses <- response
	if !response.GetHasMore() {
		delete(current.requests, response.GetRequestId())
	}
	return nil
}

// Close ends all requests. A later one opens a new connection.
func (s *Socket) Close() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.session != nil {
		s.endSession(s.session, net.ErrClosed)
	}
}

// CloseIfIdle closes the connection unless it has a request.
func (s *Socket) CloseIfIdle() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.session != nil && len(s.session.requests) == 0 {
		s.endSession(s.session, net.ErrClosed)
	}
}
