package rules

import (
	"math/big"

	"github.com/proofrelay/proofrelay/test/promisecheck/record"
	"github.com/proofrelay/proofrelay/test/promisecheck/wire"
)

// token is the expected state of one denom on one ledger.
type token struct {
	isNative                  bool
	balances                  map[wire.Address]*big.Int
	total, escrowed, heldFees big.Int
}

func (t *token) getBalance(address wire.Address) *big.Int {
	if t.balances[address] == nil {
		t.balances[address] = new(big.Int)
	}
	return t.balances[address]
}

// importFunds pays address by releasing escrow or by minting vouchers. A negative amount escrows or burns.
func (t *token) importFunds(address wire.Address, amount *big.Int) {
	addAmount(t.getBalance(address), amount)
	if t.isNative {
		t.escrowed.Sub(&t.escrowed, amount)
	} else {
		addAmount(&t.total, amount)
	}
}

func addAmount(target, amount *big.Int) { target.Add(target, amount) }

func moveAmount(source, target, amount *big.Int) {
	source.Sub(source, amount)
	addAmount(target, amount)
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
	for denom, counterpartyDenom := range map[string]string{l.NativeDenom: l.counterparty.VoucherDenom, l.VoucherDenom: l.counterparty.NativeDenom} {
		expected := l.buildGenesisToken(denom)
		for _, block := range l.Blocks {
			applyDeliveries(expected, counterpartyDenom, block)
			l.applySettlements(expected, denom, block)
			l.applyTransactions(expected, denom, block)
			supply := block.Supplies[denom]
			l.assert(SupplyMatches, isEqual(supply.Total, &expected.total) && isEqual(supply.Escrowed, &expected.escrowed) && isEqual(supply.HeldFees, &expected.heldFees),
				"%s at height %d has %+v, expected %v, %v and %v", denom, block.Height, supply, &expected.total, &expected.escrowed, &expected.heldFees)
			for _, answer := range answers[block.Height] {
				balance := expected.getBalance(answer.Address)
				l.assert(BalanceMatches, isEqual(answer.Balances[denom], balance),
					"validator %d showed %v %s for %v at height %d, expected %v", answer.Validator, answer.Balances[denom], denom, answer.Address, block.Height, balance)
			}
		}
	}
}

func (l *ledger) buildGenesisToken(denom string) *token {
	genesis := &token{isNative: denom == l.NativeDenom, balances: map[wire.Address]*big.Int{}}
	if genesis.isNative {
		for address, amount := range l.InitialBalances {
			genesis.balances[address] = amount.Int()
			addAmount(&genesis.total, amount.Int())
		}
	}
	return genesis
}

func applyDeliveries(expected *token, packetDenom string, block *wire.Block) {
	for _, delivery := range block.Deliveries {
		for index, packet := range delivery.Packets {
			if packet.Denom == packetDenom && delivery.Credited.HasBit(index) {
				expected.importFunds(packet.Receiver, packet.Amount.Int())
				expected.importFunds(delivery.FeeReceiver, packet.Fee.Int())
			}
		}
	}
}

func (l *ledger) applySettlements(expected *token, denom string, block *wire.Block) {
	for _, settlement := range block.Settlements {
		sent := l.batches[settlement.BatchID]
		if sent == nil {
			continue // RelayIsProven has reported it.
		}
		for index, packet := range sent.Packets {
			isRefunded := settlement.Refunded.HasBit(index)
			if packet.Denom != denom || !isRefunded && !settlement.Acknowledged.HasBit(index) {
				continue
			}
			moveAmount(&expected.heldFees, expected.getBalance(settlement.FeeReceiver), packet.Fee.Int())
			if isRefunded {
				expected.importFunds(packet.Sender, new(big.Int).Add(packet.Amount.Int(), packet.Fee.Int()))
			}
		}
	}
}

// applyTransactions checks all costs before it applies any, because a block's credits are spendable only in the next.
func (l *ledger) applyTransactions(expected *token, denom string, block *wire.Block) {
	var transactions []*record.Transaction
	costs := token{balances: map[wire.Address]*big.Int{}}
	for _, inclusion := range block.Inclusions {
		if transaction := l.Transactions[inclusion.ID]; transaction != nil && transaction.Denom == denom {
			transactions = append(transactions, transaction)
			addAmount(costs.getBalance(transaction.Sender), new(big.Int).Add(transaction.Amount.Int(), transaction.Fee.Int()))
		}
	}
	for sender, cost := range costs.balances {
		balance := expected.getBalance(sender)
		l.assert(NoOverdraft, cost.Cmp(balance) <= 0, "%v spent %v %s at height %d with a balance of %v", sender, cost, denom, block.Height, balance)
	}
	for _, transaction := range transactions {
		sender, proposer := expected.getBalance(transaction.Sender), expected.getBalance(block.Proposer)
		moveAmount(sender, proposer, transaction.Fee.Int())
		switch transaction.Kind {
		case wire.KindSend:
			moveAmount(sender, expected.getBalance(transaction.Receiver), transaction.Amount.Int())
		case wire.KindTransfer:
			share := computeFeeShare(transaction.Fee)
			moveAmount(proposer, &expected.heldFees, share)
			expected.importFunds(block.Proposer, new(big.Int).Neg(share))
			expected.importFunds(transaction.Sender, new(big.Int).Neg(transaction.Amount.Int()))
		}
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
