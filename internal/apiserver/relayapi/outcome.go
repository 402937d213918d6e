package relayapi

import (
	"errors"
	"strings"
	"time"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/internal/ledger"
)

// Reasons, besides those of ledger.GetRelayReason, why a server does not admit a message.
var (
	ErrDuplicate      = errors.New("the relay pool already holds at least this progress")
	ErrUnneededHeader = errors.New("the header is not the newest, changes no validator set and proves no missing message")
	ErrPoolFull       = errors.New("the relay pool is full")
	ErrNotVerified    = errors.New("not verified, because the request was canceled or carries invalid data")
)

// FullPoolRetryDelay is how long a sender should wait after an outcome of StatusRetry.
const FullPoolRetryDelay = 500 * time.Millisecond

// Status classifies the outcome of an uploaded header or message.
type Status int

// Outcomes of an upload.
const (
	// StatusAccepted means that it was verified and pooled.
	StatusAccepted Status = iota
	// StatusKnown means that the pool or the ledger has no need for it.
	StatusKnown
	// StatusRetry means that it may be accepted later.
	StatusRetry
	// StatusInapplicable means that it cannot run. An honest relayer that loses a race can cause it.
	StatusInapplicable
	// StatusInvalid means that it is malformed or forged, which an honest relayer never causes.
	StatusInvalid
)

// GetReason returns the stable code of an outcome. It is empty for nil.
func GetReason(outcome error) string {
	switch {
	case outcome == nil:
		return ""
	case errors.Is(outcome, ErrDuplicate):
		return "duplicate"
	case errors.Is(outcome, ErrUnneededHeader):
		return "unneeded_header"
	case errors.Is(outcome, ErrPoolFull):
		return "pool_full"
	case errors.Is(outcome, ErrNotVerified):
		return "not_verified"
	default:
		return string(ledger.GetRelayReason(outcome))
	}
}

// GetStatus classifies an outcome.
func GetStatus(outcome error) Status {
	switch {
	case outcome == nil:
		return StatusAccepted
	case errors.Is(outcome, ErrDuplicate), errors.Is(outcome, ErrUnneededHeader):
		return StatusKnown
	case errors.Is(outcome, ErrPoolFull), errors.Is(outcome, ErrNotVerified):
		return StatusRetry
	}
	switch reason := ledger.GetRelayReason(outcome); reason {
	case ledger.ReasonAlreadyReceived, ledger.ReasonPruned, ledger.ReasonNotInFlight, ledger.ReasonKnownHeight:
		return StatusKnown
	default:
		if reason.IsInvalid() {
			return StatusInvalid
		}
		return StatusInapplicable
	}
}

// ConvertOutcome returns the API form of the outcome of an uploaded header or message.
func ConvertOutcome(outcome error) *proofrelayv1.RelayResult {
	result := &proofrelayv1.RelayResult{Reason: GetReason(outcome)}
	switch GetStatus(outcome) {
	case StatusAccepted:
		result.Status = proofrelayv1.RelayStatus_RELAY_STATUS_ACCEPTED
	case StatusKnown:
		result.Status = proofrelayv1.RelayStatus_RELAY_STATUS_KNOWN
	case StatusRetry:
		result.Status = proofrelayv1.RelayStatus_RELAY_STATUS_RETRY_AFTER
		result.RetryAfterMs = roundUpMilliseconds(FullPoolRetryDelay)
	default:
		result.Status = proofrelayv1.RelayStatus_RELAY_STATUS_REJECTED
		result.Detail = strings.ToValidUTF8(outcome.Error(), "?")
	}
	return result
}
