package faults_test

import (
	"bytes"
	"context"
	"io"
	"maps"
	"math"
	"net/http"
	"net/http/httptest"
	"slices"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/api/proofrelay/v1/proofrelayv1connect"
	"github.com/proofrelay/proofrelay/protocol"
)

// Misbehaviors of a validator's API.
const (
	droppedSubmission = "dropped_submission"
	falseNonInclusion = "false_non_inclusion"
	alteredBalance    = "altered_balance"
	falseKnown        = "false_known"
	hiddenBatches     = "hidden_batches"
)

// aliasPrefix may repeat in a URL's path, so that one validator can answer as several endpoints.
const aliasPrefix = "/alias"

func (h *byzantineHooks) WrapAPIHandler(honest http.Handler) http.Handler {
	router := http.NewServeMux()
	router.Handle("/", honest)
	router.Handle(aliasPrefix+"/", http.StripPrefix(aliasPrefix, router))
	mountHandler := func(behavior, procedure string, handler http.Handler) {
		if slices.Contains(h.behaviors, behavior) {
			router.Handle(procedure, handler)
		}
	}
	const submitProcedure = proofrelayv1connect.LedgerServiceSubmitTransactionsProcedure
	const offerProcedure = proofrelayv1connect.RelayServiceOfferRelayProcedure
	mountHandler(droppedSubmission, submitProcedure, connect.NewUnaryHandlerSimple(submitProcedure, h.dropSubmission))
	mountHandler(falseKnown, offerProcedure, connect.NewUnaryHandlerSimple(offerProcedure, h.answerKnown))
	mountHandler(falseNonInclusion, proofrelayv1connect.LedgerServiceGetTransactionProcedure, rewriteResponses(honest, h.denyInclusion))
	mountHandler(alteredBalance, proofrelayv1connect.LedgerServiceGetBalancesProcedure, rewriteResponses(honest, h.alterBalance))
	mountHandler(hiddenBatches, proofrelayv1connect.RelayServiceListOutgoingBatchesProcedure, rewriteResponses(honest, h.hideBatches))
	mountHandler(hiddenBatches, proofrelayv1connect.RelayServiceWaitForListingsProcedure, rewriteResponses(honest,
		func(_ *proofrelayv1.WaitForListingsRequest, response *proofrelayv1.WaitForListingsResponse) {
			h.hideBatches(nil, response.GetBatches())
		}))
	return router
}

// rewriteResponses applies rewrite to each successful response of honest. It supports unary Connect
// calls with the protobuf codec, which the SDK and the relayer use.
func rewriteResponses[Request, Response any](honest http.Handler, rewrite func(*Request, *Response)) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, httpRequest *http.Request) {
		var requestBody bytes.Buffer
		httpRequest.Body = io.NopCloser(io.TeeReader(httpRequest.Body, &requestBody))
		recorder := httptest.NewRecorder()
		honest.ServeHTTP(recorder, httpRequest)
		responseBody := recorder.Body.Bytes()
		request := new(Request)
		response := new(Response)
		if recorder.Code == http.StatusOK && proto.Unmarshal(requestBody.Bytes(), any(request).(proto.Message)) == nil &&
			proto.Unmarshal(responseBody, any(response).(proto.Message)) == nil {
			rewrite(request, response)
			responseBody = mustSucceed(proto.Marshal(any(response).(proto.Message)))
		}
		maps.Copy(writer.Header(), recorder.Header())
		writer.Header().Del("Content-Length")
		writer.WriteHeader(recorder.Code)
		_, _ = writer.Write(responseBody) // The caller may have canceled its request.
	})
}

func (h *byzantineHooks) dropSubmission(_ context.Context, request *proofrelayv1.SubmitTransactionsRequest) (*proofrelayv1.SubmitTransactionsResponse, error) {
	h.logger.Info(droppedSubmission)
	response := new(proofrelayv1.SubmitTransactionsResponse)
	for _, signed := range request.GetTransactions() {
		response.Results = append(response.Results, &proofrelayv1.SubmitResult{Id: protocol.SignedTransaction(signed).ID().String()})
	}
	return response, nil
}

func (h *byzantineHooks) answerKnown(_ context.Context, request *proofrelayv1.OfferRelayRequest) (*proofrelayv1.OfferRelayResponse, error) {
	// The height keeps the relayer from taking this validator for one that is behind.
	response := &proofrelayv1.OfferRelayResponse{Height: math.MaxUint32}
	for _, offer := range request.GetOffers() {
		if offer.GetKey().GetKind() == proofrelayv1.RelayKind_RELAY_KIND_RECEIVE_BATCH {
			h.logger.Info(falseKnown)
		}
		response.Answers = append(response.Answers, &proofrelayv1.OfferAnswer{Status: proofrelayv1.OfferStatus_OFFER_STATUS_KNOWN})
	}
	return response, nil
}

// denyInclusion replaces the proof of an execution with a correctly signed attestation of the opposite.
func (h *byzantineHooks) denyInclusion(request *proofrelayv1.GetTransactionRequest, response *proofrelayv1.GetTransactionResponse) {
	if response.GetBlock() == nil {
		return
	}
	h.logger.Info(falseNonInclusion)
	attestation := protocol.NonInclusion{
		NetworkID: h.identity.NetworkID, LedgerID: h.identity.LedgerID,
		TransactionID: mustSucceed(protocol.ParseHash("id", request.GetId())),
		FirstHeight:   1, LastHeight: max(response.GetLastHeight(), request.GetValidUntilHeight()),
	}
	signature := h.key.Sign(attestation.GetSignedBytes())
	response.Block = nil
	response.FirstHeight = attestation.FirstHeight
	response.LastHeight = attestation.LastHeight
	response.SearchedRanges = []*proofrelayv1.HeightRange{{FirstHeight: attestation.FirstHeight, LastHeight: attestation.LastHeight}}
	response.NonInclusion = &proofrelayv1.NonInclusion{
		PublicKey: h.key.PublicKey().String(), Signature: signature[:], ProtocolVersion: uint32(protocol.Version2),
	}
}

// alterBalance changes a listed amount, and the last amount in the proof's bucket.
func (h *byzantineHooks) alterBalance(_ *proofrelayv1.GetBalancesRequest, response *proofrelayv1.GetBalancesResponse) {
	if len(response.GetBalances()) > 0 {
		h.logger.Info(alteredBalance)
		response.Balances[0].Amount += "0"
		response.Proof[len(response.Proof)-1] ^= 2
	}
}

func (h *byzantineHooks) hideBatches(_ *proofrelayv1.ListOutgoingBatchesRequest, response *proofrelayv1.ListOutgoingBatchesResponse) {
	if len(response.GetBatches()) > 0 {
		h.logger.Info(hiddenBatches)
		response.Batches = nil
		response.Streams = nil
		response.Next = nil
	}
}
