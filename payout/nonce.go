package payout

import (
	"bytes"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/protocol"
)

// deriveNonces returns the nonces that a payment of one of entries may have, and the entry of each.
func (p *Payer) deriveNonces(entries []*Entry) (nonces []protocol.Nonce, nonceOwners []*Entry) {
	for _, entry := range entries {
		for _, paymentID := range p.options.ListPaymentIDs(entry.ID) {
			nonces = append(nonces, client.DerivePaymentNonce(paymentID))
			nonceOwners = append(nonceOwners, entry)
		}
	}
	return nonces, nonceOwners
}

// findNonce returns the index of the one of nonces that payment was signed with, or -1. It begins at startIndex.
//
// No event shows a nonce, but the transaction ID covers it, so rebuilding the transaction with one is an exact test.
func (p *Payer) findNonce(payment *Payment, nonces []protocol.Nonce, startIndex int) int {
	transaction := p.rebuildTransaction(payment)
	transaction.Nonce = nonces[0]
	signedBytes := transaction.AppendSignedBytes(nil)
	nonceOffset := bytes.Index(signedBytes, nonces[0][:])
	for step := range nonces {
		index := (startIndex + step) % len(nonces)
		copy(signedBytes[nonceOffset:], nonces[index][:])
		if protocol.HashBytes(signedBytes) == payment.TransactionID {
			return index
		}
	}
	return -1
}

// findExpiryHeight returns the ValidUntilHeight of payment if it was signed with one of nonces, and otherwise 0. Unlike
// findNonce, it also recognizes a payment that was signed with another Options.Window.
func (p *Payer) findExpiryHeight(payment *Payment, nonces []protocol.Nonce) uint64 {
	lastHeight := payment.Height + protocol.GetMaxValidityBlocks(p.options.Ledger.Schedule().BlockInterval)
	for _, nonce := range nonces {
		transaction := p.rebuildTransaction(payment)
		transaction.Nonce = nonce
		for height := payment.Height; height <= lastHeight+1; height++ {
			if protocol.HashBytes(transaction.AppendSignedBytes(nil)) == payment.TransactionID {
				return transaction.ValidUntilHeight
			}
			transaction.ValidUntilHeight = height
		}
	}
	return 0
}

// rebuildTransaction returns the transaction that a client.SigningWindow builds for executed, without its nonce.
func (p *Payer) rebuildTransaction(executed *Payment) *protocol.Transaction {
	ledger := p.options.Ledger
	// An invalid receiver gives another transaction ID, which leaves the payment unattributed.
	_, receiver, _ := protocol.ParseAnyAddress("receiver", executed.Receiver)
	payment := protocol.Payment{
		Receiver: receiver, Denom: executed.Denom, Amount: executed.Amount, Fee: executed.Fee, Memo: executed.Memo,
	}
	transaction := &protocol.Transaction{
		NetworkID:        ledger.Identity().NetworkID,
		LedgerID:         ledger.ID(),
		Signer:           p.options.Key.PublicKey(),
		ValidUntilHeight: ledger.ComputeWindowEnd(executed.Height, p.options.Window),
		Operation:        &protocol.Send{Payment: payment},
	}
	if executed.TimeoutHeight != 0 {
		transaction.Operation = &protocol.Transfer{Payment: payment, TimeoutHeight: executed.TimeoutHeight}
	}
	return transaction
}
