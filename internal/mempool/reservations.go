package mempool

import (
	"github.com/proofrelay/proofrelay/internal/bank"
	"github.com/proofrelay/proofrelay/internal/ledger"
	"github.com/proofrelay/proofrelay/internal/parallel"
	"github.com/proofrelay/proofrelay/protocol"
)

// maxGovernanceTransactions bounds the only kind that costs nothing: anyone can copy approvals into
// any number of transactions, of which one executes.
const maxGovernanceTransactions = 16

var errAlreadyPooled = &protocol.Rejection{Code: protocol.CodeDuplicate, Field: "id", Reason: "is already pooled"}

// isDuplicate reports whether err says that the transaction is already pooled or executed.
func isDuplicate(err error) bool { return protocol.GetRejectionCode(err) == protocol.CodeDuplicate }

// reservations records the pooled transactions that are expected to execute after state. For each
// balance, the sum of their costs is at most its amount in state.
type reservations struct {
	state           *ledger.State
	holders         map[protocol.Hash]*entry
	debits          map[bank.Key]protocol.Amount
	governanceCount int
}

// stateCheck is what one state says about one transaction. Reading it is the expensive part of a
// reservation, and needs no lock.
type stateCheck struct {
	height    uint64
	rejection error
	balance   protocol.Amount
}

func checkState(state *ledger.State, transaction *ledger.Transaction) stateCheck {
	return stateCheck{
		height:    state.Height(),
		rejection: state.CheckTransactionRules(transaction),
		balance:   state.GetBalance(transaction.Sender, transaction.Denom),
	}
}

func checkAll(state *ledger.State, transactions []ledger.Transaction) []stateCheck {
	checks := make([]stateCheck, len(transactions))
	for index := range transactions {
		checks[index] = checkState(state, &transactions[index])
	}
	return checks
}

// reserveTransaction records that holder contains transaction, or returns the *protocol.Rejection
// for which it would fail after the transactions reserved so far.
func (r *reservations) reserveTransaction(holder *entry, transaction *ledger.Transaction, check stateCheck) error {
	if r.holders[transaction.ID] != nil {
		return errAlreadyPooled
	}
	if check.height != r.state.Height() {
		check = checkState(r.state, transaction)
	}
	if check.rejection != nil {
		return check.rejection
	}
	debit := r.debits[transaction.DebitKey()]
	available, _ := check.balance.Sub(debit)
	if err := r.state.Parameters().CheckFunds(transaction, available); err != nil {
		return err
	}
	if transaction.Kind == protocol.OperationGovernance {
		if r.governanceCount == maxGovernanceTransactions {
			return protocol.Rejectf(protocol.CodeInvalidField, "sequence", r.state.GovernanceSequence(),
				"%d transactions with this governance sequence are already pooled", maxGovernanceTransactions)
		}
		r.governanceCount++
	}
	r.debits[transaction.DebitKey()], _ = debit.Add(transaction.Cost)
	r.holders[transaction.ID] = holder
	return nil
}

// lockAtTip locks p.mutex and brings the reservations up to the tip. A client that has seen a height
// is therefore never answered from an older one.
func (p *Pool) lockAtTip() {
	p.mutex.Lock()
	if latest := p.options.Tip.Latest(); latest != nil && (p.reservations == nil || p.reservations.state != latest.State) {
		p.rebuildReservations(latest.State)
	}
}

// rebuildReservations checks every pooled transaction against state, and evicts the bundles in
// which none can execute or which exceed their sender's quota of failures.
func (p *Pool) rebuildReservations(state *ledger.State) {
	var holderCount, debitCount int
	if p.reservations != nil {
		holderCount, debitCount = len(p.reservations.holders), len(p.reservations.debits)
	}
	p.reservations = &reservations{
		state:   state,
		holders: make(map[protocol.Hash]*entry, holderCount),
		debits:  make(map[bank.Key]protocol.Amount, debitCount),
	}
	var remaining []*entry
	for _, source := range p.origins {
		source.failedWeight = 0
		remaining = append(remaining, source.entries...)
	}
	remaining = append(remaining, p.open)
	checks := make([][]stateCheck, len(remaining))
	parallel.ForEach(len(remaining), func(index int) { checks[index] = checkAll(state, remaining[index].transactions) })

	evicted := make(map[*entry]bool)
	for index, pooled := range remaining {
		reservedWeight := p.reserveEntry(pooled, checks[index])
		if reservedWeight == 0 || pooled.sender != nil && !pooled.sender.chargeFailures(pooled, reservedWeight) {
			p.reservations.releaseEntry(pooled)
			evicted[pooled] = true
		}
	}
	p.removeEntries(evicted)
}

// reserveEntry reserves the transactions of holder that can execute, and returns their weight. It
// requires p.mutex.
func (p *Pool) reserveEntry(holder *entry, checks []stateCheck) (reservedWeight int) {
	var transactionCount, byteCount int
	for index := range holder.transactions {
		transaction := &holder.transactions[index]
		if err := p.reservations.reserveTransaction(holder, transaction, checks[index]); err != nil {
			p.recordFailure(transaction.ID, err)
			continue
		}
		transactionCount++
		byteCount += getBundledSize(transaction.Encoded)
	}
	return computeWeight(transactionCount, byteCount)
}

// releaseEntry undoes the reservations of holder.
func (r *reservations) releaseEntry(holder *entry) {
	for index := range holder.transactions {
		transaction := &holder.transactions[index]
		if r.holders[transaction.ID] != holder {
			continue
		}
		delete(r.holders, transaction.ID)
		r.debits[transaction.DebitKey()], _ = r.debits[transaction.DebitKey()].Sub(transaction.Cost)
		if transaction.Kind == protocol.OperationGovernance {
			r.governanceCount--
		}
	}
}
