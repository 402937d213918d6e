package payloop

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/sdk/sdkerr"
	"github.com/proofrelay/proofrelay/internal/sdk/txstatus"
	"github.com/proofrelay/proofrelay/protocol"
)

func TestDecideStep(t *testing.T) {
	const tipHeight = 10
	reject := func(code protocol.Code) func(*paymentProgress) {
		return func(p *paymentProgress) {
			p.rejection, p.rejectionHeight = sdkerr.MarkRetryable(&protocol.Rejection{Code: code}), p.submitHeight+1
		}
	}
	attestUnused := func(p *paymentProgress) { p.status.UnusedHeight = tipHeight }
	useID := func(state txstatus.State, kind protocol.OperationKind) func(*paymentProgress) {
		return func(p *paymentProgress) {
			p.status = &txstatus.Status{State: state, Kind: kind, Included: txstatus.Milestone{Height: 3}}
		}
	}
	type edits = []func(*paymentProgress)
	// Each case edits a transfer that was accepted one block ago.
	for name, c := range map[string]struct {
		edits    edits
		expected paymentStep
		fails    bool
	}{
		"accepted":                 {nil, stepFind, false},
		"unsigned":                 {edits{func(p *paymentProgress) { p.validUntilHeight = 0 }}, stepSign, false},
		"expired":                  {edits{func(p *paymentProgress) { p.validUntilHeight = tipHeight }}, stepSign, false},
		"submission unanswered":    {edits{func(p *paymentProgress) { p.submitHeight = 0 }}, stepSubmit, false},
		"absent from two blocks":   {edits{func(p *paymentProgress) { p.submitHeight-- }}, stepSubmit, false},
		"overloaded":               {edits{reject(protocol.CodeOverloaded), attestUnused}, stepSubmit, false},
		"claimed to be used":       {edits{reject(protocol.CodePaymentIDUsed), attestUnused}, stepFind, false},
		"claimed to be pending":    {edits{reject(protocol.CodePaymentIDPending), attestUnused}, stepFind, false},
		"default fee too low":      {edits{reject(protocol.CodeFeeTooLow), attestUnused}, stepSign, false},
		"chosen fee too low":       {edits{reject(protocol.CodeFeeTooLow), attestUnused, func(p *paymentProgress) { p.hasFixedFee = true }}, stepFinish, true},
		"unfunded before a lookup": {edits{reject(protocol.CodeInsufficientFunds)}, stepFind, false},
		"unfunded and unused":      {edits{reject(protocol.CodeInsufficientFunds), attestUnused}, stepFinish, true},
		"unfunded because paid":    {edits{reject(protocol.CodeInsufficientFunds), useID(txstatus.StateCredited, protocol.OperationTransfer)}, stepFinish, false},
		"saved":                    {edits{useID(txstatus.StateSaved, protocol.OperationTransfer)}, stepRefresh, false},
		"refunded":                 {edits{useID(txstatus.StateRefunded, protocol.OperationTransfer)}, stepFinish, false},
		"cancelled":                {edits{useID(txstatus.StateCancelled, protocol.OperationCancelPayment)}, stepFinish, false},
		"used by a send":           {edits{useID(txstatus.StateExecuted, protocol.OperationSend)}, stepFinish, true},
	} {
		t.Run(name, func(t *testing.T) {
			progress := &paymentProgress{
				content: protocol.PaymentContent{Kind: protocol.OperationTransfer}, status: &txstatus.Status{State: txstatus.StatePending},
				validUntilHeight: tipHeight + 1, submitHeight: tipHeight - 1,
			}
			for _, edit := range c.edits {
				edit(progress)
			}
			step, err := progress.decideStep(tipHeight, txstatus.StateCredited)
			require.Equal(t, c.expected, step)
			require.Equal(t, c.fails, err != nil, err)
		})
	}
}
