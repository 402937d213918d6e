package rest

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"

	"connectrpc.com/connect"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/internal/apiserver/admission"
	"github.com/proofrelay/proofrelay/internal/apiserver/caller"
	"github.com/proofrelay/proofrelay/internal/gateway/mirror"
	"github.com/proofrelay/proofrelay/internal/gateway/service"
	"github.com/proofrelay/proofrelay/internal/sdk/txstatus"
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
	if result.Rejection != nil && !decoded.PaymentID.IsZero() {
		return a.describeRejectedPayment(request.Context(), ledger, &decoded, result)
	}
	mayHaveExecuted := false
	switch protocol.GetRejectionCode(result.Rejection) {
	case protocol.CodeExpired, protocol.CodeWrongSequence, protocol.CodeObsoleteVersion:
		if mayHaveExecuted, err = ledger.MayHaveExecuted(request.Context(), result.ID, &decoded); err != nil {
			return nil, err
		}
	default:
		mayHaveExecuted = result.Rejection == nil &&
			(ledger.HasTransaction(result.ID) || ledger.DetectUnindexedExecution(request.Context(), body.Transaction))
	}
	if mayHaveExecuted {
		return a.describeExecuted(request.Context(), ledger, result.ID)
	}
	return &transactionBody{ID: result.ID, LedgerID: ledger.ID(), State: "pending", PaymentID: decoded.PaymentID}, result.Rejection
}

// describeExecuted returns the state of a transaction that may be executed. That is `undetermined` if the index lacks its block,
// or blocks that may have changed a saved transfer, because an error status would pass for a rejection.
func (a *API) describeExecuted(ctx context.Context, ledger *mirror.Ledger, id protocol.Hash) (*transactionBody, error) {
	update, _, err := a.Service.FindTransaction(ctx, &proofrelayv1.GetTransferProofRequest{Id: id.String(), LedgerId: ledger.ID()})
	if update.Transaction == nil {
		return &transactionBody{ID: id, LedgerID: ledger.ID(), State: "undetermined"}, err
	}
	isUndetermined := err != nil && update.GetState() == proofrelayv1.TransactionState_TRANSACTION_STATE_SAVED
	body, err := describeUpdate(id, update)
	if err == nil && isUndetermined {
		body.State = "undetermined"
	}
	return body, err
}

func (a *API) getTransaction(request *http.Request) (*transactionBody, error) {
	query, err := a.readTransactionQuery(request, newQueryReader(request))
	if err != nil {
		return nil, err
	}
	update, coverage, err := a.Service.FindTransaction(request.Context(), query.buildRequest())
	if mayHaveLost(update) {
		if found, err := a.findWinner(request.Context(), query.ledger, query.reference.ID, query.transaction); err != nil {
			return nil, err
		} else if found != nil {
			return found.body, nil
		}
	}
	if err != nil {
		return nil, err
	}
	body, err := query.describeAnswer(update)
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

// streamTransaction sends a `state` event for each state and a `heartbeat` event in between. A failure is a `failure`
// event, since browsers reserve the name `error`. Only an invalid request gets an error status, after which an
// EventSource never reconnects.
func (a *API) streamTransaction(writer http.ResponseWriter, request *http.Request) {
	events := &eventWriter{writer: writer}
	err := a.sendEvents(events, request)
	if err == nil {
		return
	}
	if body, status := a.describeError(request, err); status == http.StatusBadRequest && !events.hasStarted {
		writeJSON(writer, status, body)
	} else {
		_ = events.writeEvent("failure", body)
	}
}

var (
	// errQueryChanged restarts a watch: with the shorter window of a transaction whose sequence is used, or for the
	// transaction that used its payment ID.
	errQueryChanged = errors.New("the watch needs another query")
	// errStreamComplete ends a watch after the stream's last state.
	errStreamComplete = errors.New("the stream is complete")
)

func (a *API) sendEvents(events *eventWriter, request *http.Request) error {
	parameters := newQueryReader(request)
	// "final" names no state, which selects the default.
	untilName := stateNamePrefix + strings.ToUpper(parameters.readChoice("until", "final", "saved", "credited"))
	until := proofrelayv1.TransactionState(proofrelayv1.TransactionState_value[untilName])
	query, err := a.readTransactionQuery(request, parameters)
	if err != nil {
		return err
	}
	for err = errQueryChanged; errors.Is(err, errQueryChanged); {
		err = a.watchTransaction(request.Context(), events, &query, until)
	}
	if errors.Is(err, errStreamComplete) {
		return nil
	}
	return err
}

// followWinner makes the stream continue with the transaction that used the payment ID of query, if there is one.
func (a *API) followWinner(ctx context.Context, events *eventWriter, query *transactionQuery) error {
	found, err := a.findWinner(ctx, query.ledger, query.reference.ID, query.transaction)
	switch {
	case found == nil || found.use.Record.TransactionID == query.reference.ID:
		return err
	case found.body.Winner != nil:
		return cmp.Or(events.writeEvent("state", found.body), errStreamComplete)
	default:
		*query = transactionQuery{reference: txstatus.Reference{ID: found.body.ID}, ledgerID: query.ledgerID, winningUse: found.use}
		return errQueryChanged
	}
}

func (a *API) watchTransaction(
	ctx context.Context, events *eventWriter, query *transactionQuery, until proofrelayv1.TransactionState,
) error {
	message := &proofrelayv1.WatchTransactionRequest{
		Id:               query.reference.ID.String(),
		LedgerId:         query.ledgerID,
		FirstValidHeight: query.firstValidHeight,
		ValidUntilHeight: query.validUntilHeight,
		Until:            until,
	}
	needsLookup := true
	return a.Service.StreamUpdates(ctx, message, func(update service.Update) error {
		if update.Transaction != nil {
			query.sequenced = nil
		}
		isHeartbeat := update.GetState() == proofrelayv1.TransactionState_TRANSACTION_STATE_UNSPECIFIED
		if !isHeartbeat {
			needsLookup = mayHaveLost(update)
		}
		if needsLookup {
			err := a.followWinner(ctx, events, query)
			if err != nil && (!isHeartbeat || errors.Is(err, errQueryChanged) || errors.Is(err, errStreamComplete)) {
				return err
			}
		}
		if isHeartbeat {
			// After a failure, the next heartbeat checks again.
			if hasEndedWindow, _ := query.checkSequence(ctx); hasEndedWindow {
				return errQueryChanged
			}
			heights := map[string]uint64{
				"source_height":      update.GetSourceHeight(),
				"destination_height": update.GetDestinationHeight(),
			}
			return events.writeEvent("heartbeat", heights)
		}
		body, err := query.describeAnswer(update)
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
