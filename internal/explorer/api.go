package explorer

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"strconv"
	"sync"
	"time"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/explorer/activity"
	"github.com/proofrelay/proofrelay/internal/explorer/overview"
	"github.com/proofrelay/proofrelay/internal/statusreport"
	"github.com/proofrelay/proofrelay/protocol"
)

const (
	// overviewCacheDuration makes the cost of the overview independent of the number of viewers.
	overviewCacheDuration = 500 * time.Millisecond
	latestPaymentCount    = 8
	defaultTimelineLimit  = 50
	maxTimelineLimit      = 1000
)

// api implements the JSON endpoints.
type api struct {
	sdk     *client.Client
	index   *activity.Index
	tracker *overview.Tracker

	cacheMutex     sync.Mutex
	cachedOverview []byte
	cacheExpiry    time.Time
}

type overviewResponse struct {
	overview.Report
	Latest activity.Timeline `json:"latest"`
}

type addressResponse struct {
	Address string `json:"address"`
	Ledger  string `json:"ledger"`
	// Balances is proven at BalancesHeight, unless BalancesError says why it is missing.
	Balances       []protocol.Coin `json:"balances"`
	BalancesHeight uint64          `json:"balances_height"`
	BalancesError  string          `json:"balances_error,omitempty"`
	activity.Timeline
}

func (a *api) getOverview(*http.Request) ([]byte, error) {
	a.cacheMutex.Lock()
	defer a.cacheMutex.Unlock()
	now := time.Now()
	if now.Before(a.cacheExpiry) {
		return a.cachedOverview, nil
	}
	latest, err := a.index.ListLatest(latestPaymentCount)
	if err != nil {
		return nil, err
	}
	encoded, err := json.Marshal(overviewResponse{Report: a.tracker.BuildReport(now), Latest: latest})
	if err == nil {
		a.cachedOverview, a.cacheExpiry = encoded, now.Add(overviewCacheDuration)
	}
	return encoded, err
}

func (a *api) getTransaction(request *http.Request) ([]byte, error) {
	id, err := protocol.ParseHash("id", request.PathValue("id"))
	if err != nil {
		return nil, err
	}
	status, ledger, err := a.sdk.FindStatus(request.Context(), id)
	if err != nil {
		return nil, err
	}
	return json.Marshal(statusreport.NewTransaction(ledger, status))
}

func (a *api) getAddress(request *http.Request) ([]byte, error) {
	ledgerID, address, err := protocol.ParseAnyAddress("address", request.PathValue("address"))
	if err != nil {
		return nil, err
	}
	ledger, err := a.sdk.GetLedger(ledgerID)
	if err != nil {
		return nil, err
	}
	limit, err := parseLimit(request.URL.Query().Get("limit"))
	if err != nil {
		return nil, err
	}
	response := addressResponse{Address: protocol.FormatAddress(ledgerID, address), Ledger: ledgerID}
	if response.Timeline, err = a.index.SearchAddress(ledgerID, address, limit); err != nil {
		return nil, err
	}
	balances, err := ledger.GetBalances(request.Context(), address)
	if err != nil {
		response.BalancesError = err.Error()
	}
	response.Balances, response.BalancesHeight = append([]protocol.Coin{}, balances.Coins...), balances.Height
	return json.Marshal(response)
}

func parseLimit(text string) (int, error) {
	limit, err := strconv.Atoi(cmp.Or(text, strconv.Itoa(defaultTimelineLimit)))
	if err != nil || limit < 1 || limit > maxTimelineLimit {
		return 0, protocol.Rejectf(protocol.CodeInvalidField, "limit", text, "expected 1 to %d", maxTimelineLimit)
	}
	return limit, nil
}

// jsonHandler serves a function that returns an encoded JSON document.
type jsonHandler func(request *http.Request) ([]byte, error)

func (h jsonHandler) ServeHTTP(response http.ResponseWriter, request *http.Request) {
	switch body, err := h(request); {
	case err == nil:
		writeJSON(response, http.StatusOK, body)
	case errors.Is(err, client.ErrUnavailable):
		writeError(response, http.StatusServiceUnavailable, err.Error())
	case errors.Is(err, context.DeadlineExceeded):
		writeError(response, http.StatusServiceUnavailable, "the validators did not answer within "+lookupTimeout.String())
	case protocol.GetRejectionCode(err) != "":
		writeError(response, http.StatusBadRequest, err.Error())
	default:
		writeError(response, http.StatusInternalServerError, err.Error())
	}
}

func writeError(response http.ResponseWriter, statusCode int, message string) {
	body, _ := json.Marshal(map[string]string{"error": message}) // A string always encodes.
	writeJSON(response, statusCode, body)
}

func writeJSON(response http.ResponseWriter, statusCode int, body []byte) {
	response.Header().Set("Content-Type", "application/json")
	response.WriteHeader(statusCode)
	_, _ = response.Write(body) // An error means that the client has disconnected.
}
