package accounting

import (
	"context"
	"iter"
	"slices"

	"github.com/proofrelay/proofrelay/internal/sdk/chain"
	"github.com/proofrelay/proofrelay/internal/statement"
	"github.com/proofrelay/proofrelay/protocol"
)

// CreditPage holds everything that one block credits to an account which has signed no transfer and opened no channel.
type CreditPage struct {
	DepositPage
	// Income has one entry per receiver and denom.
	Income []Income
}

// Income is a sum of relayers' and validators' fees, and of the supply of a new denom.
type Income struct {
	Receiver protocol.Address
	protocol.Coin
}

// ReadAllCredits is ReadAllDeposits with the income of each block. cursor must be at the start of a block.
func ReadAllCredits(ctx context.Context, l *chain.Ledger, cursor Cursor, lastHeight uint64) iter.Seq2[CreditPage, error] {
	return func(yield func(CreditPage, error) bool) {
		var income []Income
		filter := depositFilter{
			isReceiver: func(protocol.Address) bool { return true }, countsAllDeposits: true,
			otherKinds: []protocol.EventKind{protocol.EventSettlementsPaid, protocol.EventValidatorFeesPaid, protocol.EventDenomListed},
			visitBlock: func(block *chain.Block) (err error) {
				income, err = sumIncome(block.Events, l.Counterparty().Route())
				return err
			},
		}
		for page, err := range followDeposits(ctx, l, cursor, chain.StreamEnd{LastHeight: lastHeight, EndsOnOutage: true}, filter) {
			if !yield(CreditPage{page, income}, err) {
				return
			}
		}
	}
}

// sumIncome takes the events of one block, whose transfers have arrived over the route inbound.
func sumIncome(events []protocol.Event, inbound protocol.Route) (sums []Income, _ error) {
	addIncome := func(change *statement.Change) {
		if change.IsPayment() {
			return
		}
		index := slices.IndexFunc(sums, func(sum Income) bool { return sum.Receiver == change.Address && sum.Denom == change.Denom })
		if index < 0 {
			index, sums = len(sums), append(sums, Income{change.Address, protocol.Coin{Denom: change.Denom}})
		}
		sums[index].Amount, _ = sums[index].Amount.Add(change.Amount) // The ledger credited this sum to one balance.
	}
	for _, event := range events {
		var err error
		switch event := event.(type) {
		case *protocol.BatchReceived:
			err = statement.VisitReceived(event, inbound, addIncome)
		case *protocol.SettlementsPaid:
			for _, payment := range event.Payments {
				if amount, _ := payment.Amount.Add(payment.Fee); !payment.IsRefund {
					addIncome(&statement.Change{Address: payment.Account, Kind: statement.KindSettlementFeeIncome, Denom: payment.Denom, Amount: amount})
				}
			}
		case *protocol.ValidatorFeesPaid, *protocol.DenomListed:
			statement.VisitLocal(event, addIncome)
		}
		if err != nil {
			return nil, err
		}
	}
	return sums, nil
}
