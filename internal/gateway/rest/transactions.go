package rest

import (
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strings"

	"connectrpc.com/connect"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/internal/apiserver/admission"
	"github.com/proofrelay/proofrelay/internal/apiserver/caller"
	"github.com/proofrelay/proofrelay/internal/gateway/service"
	"github.com/proofrelay/proofrelay/protocol"
)

func (a *API) submitTransaction(request *http.Request) (*transactionBody, error) {
	encodedBody, err := io.ReadAll(request.Body) // Package admission limits its size.
	if err != nil {
		return nil, err
	}
	var body struct {
		Transaction []byte `json:"transaction"`
	}
	if err := json.Unmarshal(encodedBody, &body); err != nil || len(body.Transaction) == 0 {
		return nil, protocol.Rejectf(
			protocol.CodeMalformed,
			"transaction",
			"",
			`expected a body of the form {"transaction": "BASE64"}`,
		)
	}
	decoded, err := protocol.DecodeTransaction(body.Transaction)
	if err != nil {
		return nil, err
	}
	ledger, err := a.Ledgers.GetLedger(decoded.LedgerID)
	if err != nil {
		return nil, err
	}
	if err := ledger.Follower.CheckCurrent(); err != nil {
		return nil, connect.NewError(connect.CodeUnavailable, err)
	}
	submission := ledger.Submitter.Submit(caller.FromContext(request.Context()).Address, [][]byte{body.Transaction})
	if err := submission.Wait(request.Context()); err != nil {
		return nil, err
	}
	result := submission.Results[0]
	if result.RetryDelay > 0 {
		return nil, admission.NewRetryError(result.Rejection, result.RetryDelay)
	}
	return &transactionBody{ID: result.ID, LedgerID: ledger.ID(), State: "pending"}, result.Rejection
}

func (a *API) getTransaction(request *http.Request) (*transactionBody, error) {
	id, err := protocol.ParseHash("id", request.PathValue("id"))
	query := newQueryReader(request)
	message := &proofrelayv1.GetTransferProofRequest{
		Id:               id.String(),
		LedgerId:         query.readText("ledger_id"),
		FirstValidHeight: query.readNumber("first_valid_height"),
		ValidUntilHeight: query.readNumber("valid_until_height"),
	}
	if err := cmp.Or(err, query.finishReading()); err != nil {
		return nil, err
	}
	update, coverage, err := a.Service.FindTransaction(request.Context(), message)
	if err != nil {
		return nil, err
	}
	body, err := describeUpdate(id, update)
	if err != nil {
		return nil, err
	}
	body.SearchedRanges = make(map[string][]heightRange)
	for _, ledger := range coverage {
		ranges := []heightRange{}
		for _, heights := range ledger.GetRanges() {
			ranges = append(ranges, heightRange{FirstHeight: heights.GetFirstHeight(), LastHeight: heights.GetLastHeight()})
		}
		body.SearchedRanges[ledger.GetLedgerId()] = ranges
	}
	return body, nil
}

// streamTransaction sends a `state` event for each state and a `heartbeat` event in between. A failure after
// the first event is a `failure` event, since browsers reserve the name `error`.
func (a *API) streamTransaction(writer http.ResponseWriter, request *http.Request) {
	events := &eventWriter{writer: writer}
	err := a.sendEvents(events, request)
	switch {
	case err == nil:
	case events.hasStarted:
		body, _ := a.describeError(request, err)
		_ = events.writeEvent("failure", body)
	default:
		a.writeError(writer, request, err)
	}
}

func (a *API) sendEvents(events *eventWriter, request *http.Request) error {
	id, err := protocol.ParseHash("id", request.PathValue("id"))
	query := newQueryReader(request)
	// "final" names no state, which selects the default.
	untilName := stateNamePrefix + strings.ToUpper(query.readChoice("until", "final", "saved", "credited"))
	message := &proofrelayv1.WatchTransactionRequest{
		Id:               id.String(),
		LedgerId:         query.readText("ledger_id"),
		FirstValidHeight: query.readNumber("first_valid_height"),
		ValidUntilHeight: query.readNumber("valid_until_height"),
		Until:            proofrelayv1.TransactionState(proofrelayv1.TransactionState_value[untilName]),
	}
	if err := cmp.Or(err, query.finishReading()); err != nil {
		return err
	}
	return a.Service.StreamUpdates(request.Context(), message, func(update service.Update) error {
		if update.GetState() == proofrelayv1.TransactionState_TRANSACTION_STATE_UNSPECIFIED {
			heights := map[string]uint64{
				"source_height":      update.GetSourceHeight(),
				"destination_height": update.GetDestinationHeight(),
			}
			return events.writeEvent("heartbeat", heights)
		}
		body, err := describeUpdate(id, update)
		if err != nil {
			return err
		}
		return events.writeEvent("state", body)
	})
}

// eventWriter writes server-sent events.
type eventWriter struct {
	writer     http.ResponseWriter
	hasStarted bool
}

func (w *eventWriter) writeEvent(name string, body any) error {
	if !w.hasStarted {
		w.hasStarted = true
		w.writer.Header().Set("Content-Type", "text/event-stream")
		w.writer.Header().Set("Cache-Control", "no-store")
		service.DisableProxyBuffering(w.writer.Header())
	}
	// JSON escapes line breaks, so a memo cannot start another event.
	encoded, err := json.Marshal(body)
	if err != nil {
		return err
	}
	if _, err = fmt.Fprintf(w.writer, "event: %s\ndata: %s\n\n", name, encoded); err == nil {
		err = http.NewResponseController(w.writer).Flush()
	}
	if err != nil {
		return connect.NewError(connect.CodeCanceled, err)
	}
	return nil
}
