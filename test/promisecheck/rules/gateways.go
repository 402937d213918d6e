package rules

import (
	"cmp"
	"encoding/hex"
	"math/big"

	"github.com/proofrelay/proofrelay/test/promisecheck/record"
	"github.com/proofrelay/proofrelay/test/promisecheck/wire"
)

const maxProofBytes = 10_000

// The kinds of statement rows that have a memo.
const (
	rowDeposit    = "deposit"
	rowWithdrawal = "withdrawal"
)

// balanceChange is an expected row of a statement.
type balanceChange struct {
	kind, denom   string
	amount        *big.Int
	transactionID wire.Hash
}

// checkProofs compares what entries_root proves with the history, which was verified under events_root.
func (l *ledger) checkProofs() {
	for _, proof := range l.Proofs {
		l.assertIf(l.coversProof(proof.TransferProof), ProofMatches, l.isInHistory(proof.TransferProof) && proof.ByteCount <= maxProofBytes,
			"proof %+v is too large or contradicts the history", proof)
		l.countCase(casePushedCredit, proof.IsPushed && proof.State == wire.StateCredited)
		l.countCase(caseRefundProof, proof.State == wire.StateRefunded)
	}
}

func (l *ledger) coversProof(proof wire.TransferProof) bool {
	outcomeLedger := l
	if proof.State == wire.StateCredited {
		outcomeLedger = l.counterparty
	}
	return l.coversHeight(proof.Height) && outcomeLedger.coversHeight(proof.OutcomeHeight)
}

func (l *ledger) isInHistory(proof wire.TransferProof) bool {
	executed := l.executions[proof.ID]
	state := executed.packet
	switch {
	case executed.height != proof.Height:
		return false
	case proof.Kind == wire.KindSend:
		return proof.Packet.Payment == l.Transactions[proof.ID].Payment && proof.Packet.Sender == l.Transactions[proof.ID].Sender
	case state == nil:
		return proof.State == wire.StateExecuted
	case proof.Packet != *state.Packet:
		return false
	case proof.State == wire.StateSaved:
		return true
	case proof.State == wire.StateCredited:
		return proof.OutcomeHeight == state.creditHeight
	default:
		return proof.OutcomeHeight == state.settlementHeight && state.refunded == (proof.State == wire.StateRefunded)
	}
}

// rowGroup selects the rows of a statement that are summed. An empty transactionID selects those of any transaction.
type rowGroup struct {
	height                     uint64
	kind, denom, transactionID string
}

type rowSums map[rowGroup]*big.Int

func (s rowSums) addRow(group rowGroup, amount *big.Int) {
	s[group] = new(big.Int).Add(s.getSum(group), amount)
	if group.transactionID != "" {
		group.transactionID = ""
		s.addRow(group, amount)
	}
}

func (s rowSums) getSum(group rowGroup) *big.Int { return cmp.Or(s[group], new(big.Int)) }

func (l *ledger) checkStatements() {
	for _, statement := range l.Statements {
		isCovered := l.coversHeight(statement.LastHeight)
		expected := l.sumExpectedRows(statement)
		actual := l.sumActualRows(statement)
		for group, sum := range actual {
			l.assertIf(isCovered, StatementMatches, sum.Cmp(expected.getSum(group)) == 0,
				"the statement of %v has %v for %+v, expected %v", statement.Address, sum, group, expected.getSum(group))
		}
		for group, sum := range expected {
			// A gateway that has not indexed a deposit's source block cannot name its transaction.
			mayBeAbsent := sum.Sign() == 0 || group.kind == rowDeposit && group.transactionID != ""
			l.assert(StatementMatches, mayBeAbsent || actual[group] != nil, "the statement of %v omits %v for %+v", statement.Address, sum, group)
		}
	}
}

func (l *ledger) sumExpectedRows(statement record.Statement) rowSums {
	sums := rowSums{}
	for height := statement.FirstHeight; height <= statement.LastHeight; height++ {
		for _, change := range l.changes[statement.Address][height] {
			group := rowGroup{height: height, kind: change.kind, denom: change.denom}
			if change.transactionID != (wire.Hash{}) {
				group.transactionID = change.transactionID.String()
			}
			sums.addRow(group, change.amount)
		}
	}
	return sums
}

func (l *ledger) sumActualRows(statement record.Statement) rowSums {
	sums := rowSums{}
	for _, row := range statement.Rows {
		l.countCase(caseStatementRow, true)
		amount, isNumber := new(big.Int).SetString(row.Change, 10)
		if l.assert(StatementMatches, isNumber && l.hasSignedMemo(row), "the statement of %v has the row %+v", statement.Address, row) {
			sums.addRow(rowGroup{height: row.Height, kind: row.Kind, denom: row.Denom, transactionID: row.TransactionID}, amount)
		}
	}
	return sums
}

func (l *ledger) hasSignedMemo(row record.StatementRow) bool {
	if row.TransactionID == "" || row.Kind != rowDeposit && row.Kind != rowWithdrawal {
		return true
	}
	var id wire.Hash
	decoded, err := hex.DecodeString(row.TransactionID)
	copy(id[:], decoded)
	transaction := cmp.Or(l.Transactions[id], l.counterparty.Transactions[id])
	return err == nil && transaction != nil && transaction.Memo == row.Memo
}
