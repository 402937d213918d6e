package statusreport

import (
	"fmt"

	"github.com/proofrelay/proofrelay/internal/sdk/chain"
	"github.com/proofrelay/proofrelay/internal/sdk/paytext"
	"github.com/proofrelay/proofrelay/internal/sdk/txstatus"
	"github.com/proofrelay/proofrelay/protocol"
)

// DescribeStatus says where a transaction is and what it waits for. ledger may be nil in
// client.StateUnknown.
func DescribeStatus(ledger *chain.Ledger, status *txstatus.Status, conditions Conditions) string {
	switch status.State {
	case txstatus.StatePending:
		return fmt.Sprintf("in a validator's pool, waiting for a block of %s", ledger.ID()) + describeCaveats(status)
	case txstatus.StateCancelled:
		return fmt.Sprintf("a cancel used the payment ID at %s height %d, so no payment with that ID was or will be made",
			ledger.ID(), status.Included.Height)
	case txstatus.StateConflict:
		return fmt.Sprintf("never executed, because %s %s used its payment ID at %s height %d",
			status.Winner.Kind, status.Winner.ID, ledger.ID(), status.Winner.Included.Height)
	case txstatus.StateNotIncluded:
		if !status.PaymentID.IsZero() {
			return "never executed, and expired or its sequence is used; sign a replacement with the same payment ID, or cancel that ID"
		}
		return "never executed, and expired or its sequence is used; signing a replacement is safe"
	case txstatus.StateExecuted:
		if claim := paytext.NewUse(paytext.Slot{}, status, nil); claim.Kind == paytext.UseClaim {
			return fmt.Sprintf("finalized at %s height %d; it pays nobody, and only reserves its ID for payment ID %s of %s",
				ledger.ID(), status.Included.Height, claim.Target.PaymentID, claim.Target.LedgerID)
		}
		return fmt.Sprintf("finalized at %s height %d", ledger.ID(), status.Included.Height)
	case txstatus.StateSaved:
		waiting := waitingTransfer{Conditions: conditions, destination: ledger.Counterparty(), status: status}
		return fmt.Sprintf("finalized at %s height %d; %s", ledger.ID(), status.Included.Height, waiting.describeWait())
	case txstatus.StateUndetermined:
		if status.Decline != nil {
			return fmt.Sprintf("finalized at %s height %d; %s; whether it is refunded cannot be determined: %v",
				ledger.ID(), status.Included.Height, describeDecline(ledger.Counterparty(), status.Decline), status.Cause)
		}
		return fmt.Sprintf("finalized at %s height %d; its outcome cannot be determined, and it may have been credited: %v",
			ledger.ID(), status.Included.Height, status.Cause)
	case txstatus.StateCredited:
		if fault := conditions.Source.describeFault(); fault != "" {
			return "the receiver has the funds; no acknowledgement is known, because " + fault
		}
		return fmt.Sprintf("the receiver has %s %s on %s; waiting for a relayer to acknowledge it",
			status.Packet.Amount, ledger.Route().ConvertDenom(status.Packet.Denom), ledger.Counterparty().ID())
	case txstatus.StateAcknowledged:
		return fmt.Sprintf("the credit was proven to %s at %s", ledger.ID(), describeHeight(status.Settled))
	case txstatus.StateRefunded:
		text := fmt.Sprintf("the funds returned to the sender at %s %s", ledger.ID(), describeHeight(status.Settled))
		if status.Decline != nil {
			text += "; " + describeDecline(ledger.Counterparty(), status.Decline)
		}
		return text
	default:
		if status.Cause != nil && !status.HistoryIncomplete {
			return fmt.Sprint("whether it was executed cannot be determined: ", status.Cause)
		}
		if status.ID.IsZero() && status.UnusedHeight != 0 {
			return fmt.Sprintf("the payment ID is unused up to %s height %d; a transaction that is already signed can still use it",
				ledger.ID(), status.UnusedHeight)
		}
		return "no validator showed it, but it can be executed until it expires" + describeCaveats(status)
	}
}

var declineReasons = map[protocol.DeclineCause]string{
	protocol.DeclineUnlisted:   ", because its denom was not listed there",
	protocol.DeclinePaused:     ", because its denom was paused there",
	protocol.DeclineOverLimit:  ", because it exceeded the denom's inflow limit",
	protocol.DeclineOutOfOrder: ", because an earlier transfer of its ordered channel was not credited",
}

func describeDecline(destination *chain.Ledger, decline *protocol.Decline) string {
	return fmt.Sprintf("%s declined it at height %d%s", destination.ID(), decline.Height, declineReasons[decline.Cause])
}

func describeHeight(milestone txstatus.Milestone) string {
	if milestone.Height == 0 {
		return "height unknown (the block is pruned)"
	}
	return fmt.Sprint("height ", milestone.Height)
}

func describeCaveats(status *txstatus.Status) (caveats string) {
	if status.LastFailure != nil {
		caveats += fmt.Sprintf("; a validator reports that a block skipped it: %v", status.LastFailure)
	}
	if status.HistoryIncomplete {
		caveats += "; it may be in a block that the validators have pruned"
	}
	return caveats
}
