package simulation_test

import (
	"fmt"
	"time"
)

const (
	rowsPerAccount = 40
	// payoutsPerAccount is the number of payers that work on all rows of an account at once, each with its own store.
	payoutsPerAccount = 2
	maxRunDuration    = 30 * time.Second
)

// account is a sender of payments with IDs. Both ledgers have one with the same key and the same IDs.
type account struct {
	sourceIndex int
	rows        []row
	payouts     [payoutsPerAccount][]payoutRun
	calls       []payerCall
}

const accountName = "treasury"

// row is one payment. An edited copy has the same id and another amount.
type row struct {
	id        string
	dueOffset time.Duration
	isSend    bool
	amount    uint64
}

func (r row) editAmount() row {
	r.amount++
	return r
}

// payerProcess is what all processes that pay have in common.
type payerProcess struct {
	name        string
	startOffset time.Duration
	// killOffset is zero for a process that must finish.
	killOffset time.Duration
	// usesGateways is false for a process whose network file lists only validators.
	usesGateways bool
	// A short validity makes the process sign again, and a short timeout races with the delivery.
	validity, timeout time.Duration
}

// payoutRun is one process of package payout.
type payoutRun struct {
	payerProcess
	rows []row
	// storeIndex is 0 for a new store, and otherwise the number of the run whose store this one copies.
	storeIndex int
	// usesRounds selects RunRound instead of Pay.
	usesRounds bool
}

type callKind string

const (
	callPay     callKind = "pay"
	callSpeedUp callKind = "speed-up"
	callCancel  callKind = "cancel"
	callFind    callKind = "find"
)

// payerCall is a process that makes one call of the SDK.
type payerCall struct {
	payerProcess
	kind callKind
	row  row
}

func (p planner) drawAccount(sourceIndex int) *account {
	drawn := &account{sourceIndex: sourceIndex}
	for index := range rowsPerAccount {
		dueOffset := loadStart + (loadEnd-loadStart)*time.Duration(index)/rowsPerAccount
		added := row{id: fmt.Sprint("row-", index), dueOffset: p.drawSlotPhase(dueOffset, sourceIndex), isSend: p.IntN(3) == 0, amount: 1 + p.Uint64N(1000)}
		drawn.rows = append(drawn.rows, added)
		for range p.IntN(3) {
			delay := drawElement(p, 0, 0, p.drawDuration(0, 2*blockIntervals[sourceIndex]), p.drawDuration(0, 2*time.Minute))
			p.addCall(drawn, drawElement(p, callPay, callPay, callSpeedUp, callCancel, callFind), drawElement(p, added, added, added, added.editAmount()), delay)
		}
		// A false answer about a used ID does the most harm.
		p.addCall(drawn, drawElement(p, callFind, callFind, callFind, callPay), added.editAmount(), maxRunDuration+p.drawDuration(0, time.Minute))
	}
	for index := range drawn.payouts {
		drawn.payouts[index] = p.drawPayoutRuns(drawn, fmt.Sprintf("payer/%s/payout/%d", ledgerIDs[sourceIndex], index))
	}
	return drawn
}

func (p planner) drawPayerProcess(name string, sourceIndex int, startOffset time.Duration) payerProcess {
	return payerProcess{
		name: name, startOffset: startOffset + p.paymentDelay, usesGateways: p.IntN(3) > 0,
		validity: drawElement(p, 0, 0, 3*blockIntervals[sourceIndex]), timeout: drawElement(p, 0, 0, p.drawDuration(time.Second, blockIntervals[1])),
	}
}

// addCall adds a call that begins delay after target is due.
func (p planner) addCall(payer *account, kind callKind, target row, delay time.Duration) {
	name := fmt.Sprintf("payer/%s/%s/%d", ledgerIDs[payer.sourceIndex], kind, len(payer.calls))
	call := payerCall{p.drawPayerProcess(name, payer.sourceIndex, min(target.dueOffset+delay, loadEnd)), kind, target}
	if p.IntN(5) == 0 {
		call.killOffset = call.startOffset + p.drawDuration(0, blockIntervals[payer.sourceIndex])
	}
	payer.calls = append(payer.calls, call)
}

// drawPayoutRuns draws consecutive runs. Each works on the rows that are due, until it is killed. The last has all rows, and finishes.
func (p planner) drawPayoutRuns(payer *account, name string) (runs []payoutRun) {
	for offset := loadStart; ; {
		run := payoutRun{payerProcess: p.drawPayerProcess(fmt.Sprintf("%s/%d", name, len(runs)+1), payer.sourceIndex, offset), usesRounds: p.IntN(2) == 0}
		run.storeIndex = drawElement(p, len(runs), len(runs), 0, p.IntN(len(runs)+1))
		if offset >= loadEnd {
			run.rows = payer.rows
			run.usesGateways = run.usesGateways || p.prunesEverywhere()
			return append(runs, run)
		}
		hasEdits := p.IntN(3) == 0
		for _, due := range payer.rows {
			if hasEdits && p.IntN(8) == 0 {
				due = due.editAmount()
			}
			if due.dueOffset < offset+blockIntervals[0] {
				run.rows = append(run.rows, due)
			}
		}
		offset += drawElement(p, p.drawDuration(0, time.Second), p.drawDuration(0, maxRunDuration), maxRunDuration)
		run.killOffset = offset + p.paymentDelay
		runs = append(runs, run)
	}
}
