package relaypool

import (
	"errors"

	"github.com/proofrelay/proofrelay/internal/ledger"
)

// Reasons, besides those of ledger.GetRelayReason, why the pool does not admit a message.
var (
	ErrDuplicate      = errors.New("the relay pool already holds at least this progress")
	ErrUnneededHeader = errors.New("the header is not the newest, changes no validator set and proves no missing message")
	ErrPoolFull       = errors.New("the relay pool is full")
	ErrNotVerified    = errors.New("not verified, because the request was canceled or carries invalid data")
)

// ErrNotReady means that the validator has not published a state yet.
var ErrNotReady = errors.New("the relay pool has no finalized state yet")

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

var reasonStatuses = map[string]Status{
	"":                 StatusAccepted,
	"duplicate":        StatusKnown,
	"unneeded_header":  StatusKnown,
	"already_received": StatusKnown,
	"pruned":           StatusKnown,
	"not_in_flight":    StatusKnown,
	"known_height":     StatusKnown,
	"pool_full":        StatusRetry,
	"not_verified":     StatusRetry,
	"malformed":        StatusInvalid,
	"invalid_header":   StatusInvalid,
	"invalid_evidence": StatusInvalid,
	"invalid_proof":    StatusInvalid,
	"body_mismatch":    StatusInvalid,
}

// GetReason returns the stable code of an outcome in Results. It is empty for nil.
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

// GetStatus classifies an outcome in Results.
func GetStatus(outcome error) Status {
	if status, found := reasonStatuses[GetReason(outcome)]; found {
		return status
	}
	return StatusInapplicable
}
