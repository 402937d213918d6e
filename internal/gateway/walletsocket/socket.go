package walletsocket

import (
	"bytes"
	"context"
	"errors"
	"net/url"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"connectrpc.com/connect"
	"github.com/gobwas/ws"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/internal/apiserver/wsclose"
	"github.com/proofrelay/proofrelay/internal/gateway/service"
	"github.com/proofrelay/proofrelay/internal/sdk/remote"
	"github.com/proofrelay/proofrelay/lightclient"
	"github.com/proofrelay/proofrelay/protocol"
)

// socket is one wallet's connection.
type socket struct {
	*Handler
	ctx      context.Context
	usesJSON bool
	outbox   *outbox
	// runningCount is the share of backgroundRequests. Only the reader increases it.
	runningCount atomic.Int32

	mutex   sync.Mutex
	watches map[uint32]*service.Watch

	// sendMutex keeps the responses in the order in which they use slots, which is nil without headers=slots.
	sendMutex sync.Mutex
	slots     *headerSlots
}

func newSocket(ctx context.Context, handler *Handler, output *outbox, query url.Values) *socket {
	s := &socket{Handler: handler, ctx: ctx, usesJSON: query.Get("encoding") == "json", outbox: output, watches: map[uint32]*service.Watch{}}
	if query.Get("headers") == "slots" {
		s.slots = new(headerSlots)
	}
	return s
}

func checkQuery(query url.Values) error {
	if tips := query.Get("tips"); !slices.Contains([]string{"", "proofs", "claims", "confirmed"}, tips) {
		return protocol.Rejectf(protocol.CodeInvalidField, "tips", tips, "expected proofs, claims or confirmed")
	}
	if headers := query.Get("headers"); headers != "" && headers != "slots" {
		return protocol.Rejectf(protocol.CodeInvalidField, "headers", headers, "expected slots, or no value for whole headers")
	}
	if encoding := query.Get("encoding"); encoding != "" && encoding != "json" {
		return protocol.Rejectf(protocol.CodeInvalidField, "encoding", encoding, "expected json, or no value for protobuf")
	}
	return nil
}

// answerQuery sends the messages that the query string asks for. They share one write with the response to the upgrade.
func (s *socket) answerQuery(query url.Values) {
	if request := ParseTipsQuery(query); request != nil {
		response, err := s.getTips(request)
		s.sendResult(0, response, err)
	}
}

// ParseTipsQuery returns the request that the query parameters of a socket's URL stand for, or nil.
func ParseTipsQuery(query url.Values) *proofrelayv1.GetTipsRequest {
	tips := query.Get("tips")
	if tips == "" {
		return nil
	}
	return &proofrelayv1.GetTipsRequest{
		OmitProofs: tips == "claims", AcceptConfirmations: tips == "confirmed",
		UpgradeLedgerId: query.Get("upgrade"), ProofLedgerId: query.Get("ledger"),
	}
}

// handleMessage starts the request in encoded, which it must not retain. An error ends the socket. Calls for one socket
// never overlap, and each may block that socket's later requests.
func (s *socket) handleMessage(encoded []byte) error {
	request, err := s.decodeRequest(encoded)
	if err != nil {
		return &wsclose.Failure{
			Status: ws.StatusInvalidFramePayloadData, Reason: "the message is not a WalletRequest in the socket's encoding",
		}
	}
	if err := s.startRequest(request); err != nil {
		s.sendResult(request.GetRequestId(), nil, err)
	}
	return nil
}

// recoverPanic limits the effect of a request's panic to its own connection, as net/http does.
func (s *socket) recoverPanic() {
	if value := recover(); value != nil {
		s.Server.LogPanic(Pattern, value)
		s.outbox.closeConnection()
	}
}

// decodeRequest needs no bound besides maxMessageBytes, because a WalletRequest has no list.
func (s *socket) decodeRequest(encoded []byte) (*proofrelayv1.WalletRequest, error) {
	request := new(proofrelayv1.WalletRequest)
	if s.usesJSON {
		return request, protojson.Unmarshal(encoded, request)
	}
	return request, proto.UnmarshalOptions{DiscardUnknown: true}.Unmarshal(encoded, request)
}

// sendResult sends response, or err if that is set.
func (s *socket) sendResult(requestID uint32, response *proofrelayv1.WalletResponse, err error) {
	if err != nil {
		response = s.describeError(err)
	}
	s.sendResponse(requestID, response, nil, watchCharge{})
}

// sendResponse encodes proof into the update of response, unless proof is nil.
func (s *socket) sendResponse(requestID uint32, response *proofrelayv1.WalletResponse, proof *lightclient.TransferProof, charge watchCharge) {
	response.RequestId = requestID
	if s.slots != nil {
		s.sendMutex.Lock()
		defer s.sendMutex.Unlock()
		s.slots.compactResponse(response, proof)
	}
	if proof != nil {
		response.GetUpdate().Proof = proof.Encode()
	}
	// Marshaling fails only for invalid UTF-8, which describeError and apiserver.ConvertRejection replace.
	if s.usesJSON {
		encoded, _ := protojson.Marshal(response)
		s.outbox.sendChargedFrame(ws.OpText, charge, encoded)
		return
	}
	scratch := bufferPool.Get().(*bytes.Buffer)
	defer recycleBuffer(scratch)
	scratch.Grow(proto.Size(response))
	encoded, _ := proto.MarshalOptions{UseCachedSize: true}.MarshalAppend(scratch.AvailableBuffer(), response)
	s.outbox.sendChargedFrame(ws.OpBinary, charge, encoded)
}

func (s *socket) describeError(err error) *proofrelayv1.WalletResponse {
	converted, _ := errors.AsType[*connect.Error](s.Server.ConvertError(Pattern, err))
	retryDelay, _ := remote.GetRetryDelay(converted)
	return &proofrelayv1.WalletResponse{Response: &proofrelayv1.WalletResponse_Error{Error: &proofrelayv1.WalletError{
		Code:         converted.Code().String(),
		Message:      strings.ToValidUTF8(converted.Message(), "\uFFFD"),
		RetryDelayMs: uint32(retryDelay.Milliseconds()),
	}}}
}
