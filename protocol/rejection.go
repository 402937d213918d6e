package protocol

import (
	"errors"
	"fmt"
)

// Code classifies a Rejection. The values are stable and appear in the API.
type Code string

// Codes of rejected transactions.
const (
	CodeMalformed         Code = "malformed"
	CodeInvalidField      Code = "invalid_field"
	CodeInvalidSignature  Code = "invalid_signature"
	CodeWrongLedger       Code = "wrong_ledger"
	CodeUnknownDenom      Code = "unknown_denom"
	CodeFeeTooLow         Code = "fee_too_low"
	CodeInsufficientFunds Code = "insufficient_funds"
	CodeExpired           Code = "expired"
	CodeValidityTooLong   Code = "validity_too_long"
	CodeTimeoutPassed     Code = "timeout_passed"
	CodeUnknownChannel    Code = "unknown_channel"
	CodeChannelClosed     Code = "channel_closed"
	CodeUnauthorized      Code = "unauthorized"
	CodeClientFrozen      Code = "client_frozen"
	CodeDuplicate         Code = "duplicate"
	// CodeWrongNetwork means that the transaction was signed for another network.
	CodeWrongNetwork Code = "wrong_network"
	// CodeObsoleteVersion means that the transaction was signed for a version that the ledger no longer accepts.
	CodeObsoleteVersion Code = "obsolete_version"
	// CodeUpgradePending means that the transaction needs a version that a ledger has not yet activated.
	CodeUpgradePending Code = "upgrade_pending"
	// CodeTimeoutTooFar means that timeout_height is more than MaxTimeout ahead.
	CodeTimeoutTooFar Code = "timeout_too_far"
	// CodeWrongSequence means that AccountSequence.Number is not the account's next.
	CodeWrongSequence Code = "wrong_sequence"
	// CodeDenomPaused means that governance has paused the denom.
	CodeDenomPaused Code = "denom_paused"
	// CodeFlowLimitExceeded means that the transfer would exceed the denom's FlowLimit.MaxOutflow.
	CodeFlowLimitExceeded Code = "flow_limit_exceeded"
	// CodePaymentIDUsed means that a transaction of the sender, possibly this one, has used the payment ID. It is a hint without proof.
	CodePaymentIDUsed Code = "payment_id_used"
	// CodePaymentIDPending means that another transaction of the sender with the payment ID is pooled. It is not final.
	CodePaymentIDPending Code = "payment_id_pending"
	// CodeOverloaded means that a server had no capacity for the transaction. The same bytes may be
	// submitted again.
	CodeOverloaded Code = "overloaded"
)

// Rejection is the error for invalid input. It names the field and, where there is one, its value.
type Rejection struct {
	Code   Code
	Field  string
	Value  string
	Reason string
}

// Rejectf returns a *Rejection of the given field and value.
func Rejectf(code Code, field string, value any, format string, arguments ...any) error {
	return &Rejection{Code: code, Field: field, Value: fmt.Sprint(value), Reason: fmt.Sprintf(format, arguments...)}
}

// Error quotes and truncates the value, so the text is safe to print in a terminal or a log.
func (r *Rejection) Error() string {
	switch {
	case r.Field == "":
		return r.Reason
	case r.Value == "":
		return r.Field + ": " + r.Reason
	case r.Field == "memo":
		return fmt.Sprintf("memo %s: %s", QuoteText(fmt.Sprintf("%.160s", r.Value)), r.Reason)
	default:
		// In any other field an invisible character may be the cause, so %q shows it.
		return fmt.Sprintf("%s %.160q: %s", r.Field, r.Value, r.Reason)
	}
}

// GetRejectionCode returns the code of the Rejection that err wraps, or "" if there is none.
func GetRejectionCode(err error) Code {
	if rejection, ok := errors.AsType[*Rejection](err); ok {
		return rejection.Code
	}
	return ""
}
