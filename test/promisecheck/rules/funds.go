package rules

import (
	"math/big"

	"github.com/proofrelay/proofrelay/test/promisecheck/record"
	"github.com/proofrelay/proofrelay/test/promisecheck/wire"
)

// token is the expected state of one denom on one ledger, after the block at height.
type token struct {
	*ledger
	denom                     string
	height                    uint64
	balances                  accountAmounts
	total, escrowed, heldFees big.Int
	// validatorFees is the sum of all validators' shares since genesis, and paidPerValidator what each has received.
	validatorFees, paidPerValidator big.Int
}

type accountAmounts map[wire.Address]*big.Int

func (a accountAmounts) getAmount(address wire.Address) *big.Int {
	if a[address] == nil {
		a[address] = new(big.Int)
	}
	return a[address]
}

// changeBalance applies what a statement must show as a row of the given kind. transactionID may be zero.
func (t *token) changeBalance(address wire.Address, amount *big.Int, kind string, transactionID wire.Hash) {
	addAmount(t.balances.getAmount(address), amount)
	if byHeight := t.changes[address]; byHeight != nil {
		byHeight[t.height] = append(byHeight[t.height], balanceChange{kind: kind, denom: t.denom, amount: amount, transactionID: transactionID})
	}
}

// importFunds releases escrow or mints vouchers. A negative amount escrows or burns.
func (t *token) importFunds(amount *big.Int) {
	if t.denom == t.NativeDenom {
		addAmount(&t.escrowed, negateAmount(amount))
	} else {
		addAmount(&t.total, amount)
	}
}

func (t *token) payHeldFunds(address wire.Address, amount *big.Int, kind string) {
	addAmount(&t.heldFees, negateAmount(amount))
	t.changeBalance(address, amount, kind, wire.Hash{})
}

func addAmount(target, amount *big.Int) { target.Add(target, amount) }

func negateAmount(amount *big.Int) *big.Int { return new(big.Int).Neg(amount) }

func sumAmounts(payment wire.Payment) *big.Int {
	return new(big.Int).Add(payment.Amount.Int(), payment.Fee.Int())
}

func isEqual(actual wire.Amount, expected *big.Int) bool { return actual.Int().Cmp(expected) == 0 }

// computeFeeShare returns the delivery share, which equals the settlement share.
func computeFeeShare(fee wire.Amount) *big.Int { return new(big.Int).Div(fee.Int(), big.NewInt(3)) }

// checkFunds recomputes each denom from genesis, and compares every summary and balance answer at its height.
func (l *ledger) checkFunds() {
	answers := map[uint64][]record.BalanceAnswer{}
	for _, answer := range l.Balances {
		answers[answer.Height] = append(answers[answer.Height], answer)
	}
	for _, statement := range l.Statements {
		l.changes[statement.Address] = map[uint64][]balanceChange{}
	}
	for denom, counterpartyDenom := range map[string]string{l.NativeDenom: l.counterparty.VoucherDenom, l.VoucherDenom: l.counterparty.NativeDenom} {
		expected := l.buildGenesisToken(denom)
		for _, block := range l.Blocks {
			expected.height = block.Height
			expected.applyTransactions(block)
			expected.applyDeliveries(block, counterpartyDenom)
			expected.applySettlements(block)
			expected.returnDeposits(block)
			expected.payValidators(block)
			supply := block.Supplies[denom]
			l.assert(SupplyMatches, isEqual(supply.Total, &expected.total) && isEqual(supply.Escrowed, &expected.escrowed) && isEqual(supply.HeldFees, &expected.heldFees),
				"%s at height %d has %+v, expected %v, %v and %v", denom, block.Height, supply, &expected.total, &expected.escrowed, &expected.heldFees)
			for _, answer := range answers[block.Height] {
				balance := expected.balances.getAmount(answer.Address)
				l.assert(BalanceMatches, isEqual(answer.Balances[denom], balance),
					"endpoint %d showed %v %s for %v at height %d, expected %v", answer.Endpoint, answer.Balances[denom], denom, answer.Address, block.Height, balance)
			}
		}
	}
}

func (l *ledger) buildGenesisToken(denom string) *token {
	genesis := &token{ledger: l, denom: denom, balances: accountAmounts{}}
	if denom == l.NativeDenom {
		for address, amount := range l.InitialBalances {
			genesis.balances[address] = amount.Int()
			addAmount(&genesis.total, amount.Int())
		}
	}
	return genesis
}

func (t *token) applyDeliveries(block *wire.Block, packetDenom string) {
	for _, delivery := range block.Deliveries {
		sent := t.counterparty.batches[delivery.BatchID]
		if sent == nil {
			continue // RelayIsProven has reported it.
		}
		for index, packet := range sent.states {
			if packet.Denom == packetDenom && delivery.Credited.HasBit(index) {
				t.importFunds(sumAmounts(packet.Payment))
				t.changeBalance(packet.Receiver, packet.Amount.Int(), rowDeposit, packet.transferID)
				t.changeBalance(delivery.FeeReceiver, packet.Fee.Int(), "delivery_fee_income", wire.Hash{})
			}
		}
	}
}

func (t *token) applySettlements(block *wire.Block) {
	for _, settlement := range block.Settlements {
		sent := t.batches[settlement.BatchID]
		if sent == nil {
			continue // RelayIsProven has reported it.
		}
		for index, packet := range sent.states {
			isRefunded := settlement.Refunded.HasBit(index)
			if packet.Denom != t.denom || !isRefunded && !settlement.Acknowledged.HasBit(index) {
				continue
			}
			t.payHeldFunds(settlement.FeeReceiver, packet.Fee.Int(), "settlement_fee_income")
			if isRefunded {
				t.importFunds(sumAmounts(packet.Payment))
				t.changeBalance(packet.Sender, sumAmounts(packet.Payment), "refund", packet.transferID)
			}
		}
	}
}

// applyTransactions checks all costs before it applies any, because a block's credits are spendable only in the next.
func (t *token) applyTransactions(block *wire.Block) {
	var ids []wire.Hash
	costs := accountAmounts{}
	for _, inclusion := range block.Inclusions {
		if transaction := t.Transactions[inclusion.ID]; transaction != nil && transaction.Denom == t.denom {
			ids = append(ids, inclusion.ID)
			addAmount(costs.getAmount(transaction.Sender), sumAmounts(transaction.Payment))
			if transaction.Kind == wire.KindOpenChannel {
				addAmount(costs.getAmount(transaction.Sender), t.ChannelDeposit.Int())
			}
		}
	}
	for sender, cost := range costs {
		balance := t.balances.getAmount(sender)
		t.assert(NoOverdraft, cost.Cmp(balance) <= 0, "%v spent %v %s at height %d with a balance of %v", sender, cost, t.denom, block.Height, balance)
	}
	for _, id := range ids {
		t.applyTransaction(id, t.Transactions[id])
	}
}

func (t *token) applyTransaction(id wire.Hash, transaction *record.Transaction) {
	amount := transaction.Amount.Int()
	fee := transaction.Fee.Int()
	t.changeBalance(transaction.Sender, negateAmount(fee), "fee", id)
	addAmount(&t.heldFees, fee)
	addAmount(&t.validatorFees, fee)
	switch transaction.Kind {
	case wire.KindSend:
		t.changeBalance(transaction.Sender, negateAmount(amount), rowWithdrawal, id)
		t.changeBalance(transaction.Receiver, amount, rowDeposit, id)
	case wire.KindTransfer:
		t.changeBalance(transaction.Sender, negateAmount(amount), rowWithdrawal, id)
		// The delivery share leaves with the amount, and the settlement share stays held for a relayer.
		share := computeFeeShare(transaction.Fee)
		t.importFunds(negateAmount(new(big.Int).Add(amount, share)))
		addAmount(&t.heldFees, negateAmount(share))
		addAmount(&t.validatorFees, negateAmount(new(big.Int).Add(share, share)))
	case wire.KindOpenChannel:
		t.changeBalance(transaction.Sender, negateAmount(t.ChannelDeposit.Int()), "channel_deposit", id)
		addAmount(&t.heldFees, t.ChannelDeposit.Int())
	}
}

func (t *token) returnDeposits(block *wire.Block) {
	for _, change := range block.ChannelChanges {
		if deleted := t.channels[change.ChannelID]; change.Kind == wire.ChannelDeleted && deleted != nil && deleted.opening.Denom == t.denom {
			t.payHeldFunds(deleted.opening.Sender, t.ChannelDeposit.Int(), "channel_deposit_return")
		}
	}
}

// payValidators rounds down the sum since genesis, which equals carrying each block's fraction forward.
func (t *token) payValidators(block *wire.Block) {
	due := new(big.Int).Div(&t.validatorFees, big.NewInt(int64(len(t.Validators))))
	due.Sub(due, &t.paidPerValidator)
	addAmount(&t.paidPerValidator, due)
	paid := accountAmounts{}
	for _, fee := range block.ValidatorFees {
		if fee.Denom == t.denom {
			addAmount(paid.getAmount(fee.Receiver), fee.Amount.Int())
		}
	}
	for index, key := range t.Validators {
		address := wire.DeriveAddress(key)
		t.assert(FeesAreSplit, paid.getAmount(address).Cmp(due) == 0,
			"height %d paid validator %d %v %s, expected %v", block.Height, index, paid[address], t.denom, due)
		t.payHeldFunds(address, due, "validator_fee_income")
	}
}

// checkBacking compares the voucher supply at each height with the escrow at every concurrent height of the
// other ledger. Two heights are concurrent unless one's light client has passed the other.
func (l *ledger) checkBacking() {
	for _, block := range l.Blocks {
		vouchers := block.Supplies[l.VoucherDenom].Total.Int()
		for _, other := range l.counterparty.Blocks {
			if other.Height >= block.ClientHeight && other.ClientHeight <= block.Height {
				escrowed := other.Supplies[l.counterparty.NativeDenom].Escrowed.Int()
				l.assert(VouchersAreBacked, vouchers.Cmp(escrowed) <= 0,
					"%v %s at height %d exceed the escrow of %v at height %d", vouchers, l.VoucherDenom, block.Height, escrowed, other.Height)
			}
		}
	}
}
