package explorer

import (
	"context"
	"encoding/json"
	"errors"
	"math"
	"net/http"
	"slices"
	"time"

	"connectrpc.com/connect"

	"github.com/proofrelay/proofrelay/internal/apiserver/admission"
	"github.com/proofrelay/proofrelay/internal/eventlog"
	"github.com/proofrelay/proofrelay/internal/explorer/overview"
	"github.com/proofrelay/proofrelay/protocol"
)

// overviewCacheDuration keeps the reads of the index independent of the number of viewers.
const overviewCacheDuration = 500 * time.Millisecond

type overviewResponse struct {
	overview.Report
	Denoms   map[string][]protocol.DenomStatus `json:"denoms"`
	Warnings []warning                         `json:"warnings"`
	Latest   timeline                          `json:"latest"`
	// encoded is this document in JSON, which all viewers share.
	encoded json.RawMessage
	expiry  time.Time
}

func (e *Explorer) getOverview(request *http.Request) (_ json.RawMessage, err error) {
	e.overviewMutex.Lock()
	defer e.overviewMutex.Unlock()
	if e.cachedOverview != nil && time.Now().Before(e.cachedOverview.expiry) {
		return e.cachedOverview.encoded, nil
	}
	response := &overviewResponse{Warnings: []warning{}}
	if response.Denoms, err = e.listDenoms(request); err != nil {
		return nil, err
	}
	var validators [2]protocol.ValidatorSet
	for index, l := range e.ledgers {
		if tip := l.Follower.GetTip(); tip.Height > 0 {
			validators[index] = l.Source.GetValidators(tip.Header.Header)
			l.refreshBacklogClaim(request.Context(), tip.Height)
		}
		warnings, err := l.listWarnings()
		if err != nil {
			return nil, err
		}
		response.Warnings = append(append(response.Warnings, warnings...), l.listDenomWarnings(response.Denoms[l.ID()])...)
	}
	response.Report = overview.BuildReport([2]*overview.Tracker{e.ledgers[0].tracker, e.ledgers[1].tracker}, validators, time.Now())
	if response.Latest, err = e.listLatestPayments(); err != nil {
		return nil, err
	}
	if response.encoded, err = json.Marshal(response); err != nil {
		return nil, err
	}
	response.expiry = time.Now().Add(overviewCacheDuration)
	e.cachedOverview = response
	return response.encoded, nil
}

// errUnreachable replaces the error of an upstream query, which can name private addresses.
var errUnreachable = errors.New("this server cannot reach the ledger")

// queryUpstream calls query with a timeout, and not at all if the ledger is known to be unreachable.
func queryUpstream[T any](ctx context.Context, l *ledger, query func(context.Context) (T, error)) (answer T, err error) {
	if l.Follower.CheckCurrent() != nil {
		return answer, errUnreachable
	}
	ctx, cancel := context.WithTimeout(ctx, upstreamTimeout)
	defer cancel()
	if answer, err = query(ctx); err != nil {
		return answer, errUnreachable
	}
	return answer, nil
}

func (l *ledger) refreshBacklogClaim(ctx context.Context, tipHeight uint64) {
	if l.Index.GetLatestRange().First <= 1 {
		return
	}
	_, _ = queryUpstream(ctx, l, func(ctx context.Context) (struct{}, error) {
		status, err := l.Source.ForwardStatus(ctx, tipHeight)
		l.tracker.AddBacklogClaim(overview.BacklogClaim{
			Height:      status.GetHeight(),
			PacketCount: int(min(status.GetLivePackets(), math.MaxInt32)),
		})
		return struct{}{}, err
	})
}

// listDenoms returns each ledger's denoms, by ledger ID. Those of an unreachable ledger are the last known, and its
// tokens then have no display unit on either ledger.
func (e *Explorer) listDenoms(request *http.Request) (map[string][]protocol.DenomStatus, error) {
	denoms := make(map[string][]protocol.DenomStatus)
	for _, l := range e.ledgers {
		statuses, err := queryUpstream(request.Context(), l, l.DescribeDenoms)
		if err == nil {
			l.denoms.Store(&statuses)
		} else {
			statuses = slices.Clone(*l.denoms.Load())
			for index := range statuses {
				statuses[index].Symbol, statuses[index].Decimals = "", 0
			}
		}
		denoms[l.ID()] = statuses
	}
	for index, l := range e.ledgers {
		denoms[l.ID()] = protocol.ApplyHomeUnits(denoms[l.ID()], denoms[e.ledgers[1-index].ID()])
	}
	return denoms, request.Context().Err()
}

func serveDocument[T any](e *Explorer, buildDocument func(*http.Request) (T, error)) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		document, err := buildDocument(request)
		body, isEncoded := any(document).(json.RawMessage)
		if err == nil && !isEncoded {
			body, err = json.Marshal(document)
		}
		if err == nil {
			err = admission.ReserveResponseBytes(request.Context(), int64(len(body)))
		}
		admission.EndRead(request.Context())
		writer.Header().Set("Content-Type", "application/json")
		if err != nil {
			statusCode, message := e.describeError(request, err)
			writer.WriteHeader(statusCode)
			body, _ = json.Marshal(map[string]string{"error": message}) // A string always encodes.
		}
		_, _ = writer.Write(body) // It fails only if the client has gone.
	})
}

func (e *Explorer) describeError(request *http.Request, err error) (statusCode int, message string) {
	switch {
	case protocol.GetRejectionCode(err) != "":
		return http.StatusBadRequest, err.Error()
	case errors.Is(err, eventlog.ErrPruned):
		return http.StatusGone, err.Error()
	case connect.CodeOf(err) == connect.CodeResourceExhausted || errors.Is(err, context.DeadlineExceeded) || request.Context().Err() != nil:
		return http.StatusTooManyRequests, "this server is overloaded"
	default:
		e.logger.Error("explorer request failed", "pattern", request.Pattern, "error", err.Error())
		return http.StatusInternalServerError, "this server cannot read its index"
	}
}
