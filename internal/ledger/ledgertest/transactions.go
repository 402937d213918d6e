package ledgertest

import (
	"encoding/binary"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/ledger"
	"github.com/proofrelay/proofrelay/protocol"
)

var defaultReceiver = DeriveAccountKey(1).Address()

// BuildTransfer returns a transfer of the ledger's first denom to account 1, on channel 0, with the
// minimum fee and a timeout 1,000 blocks after the counterparty's latest height.
func (l *Ledger) BuildTransfer(amount uint64) *protocol.Transfer {
	return &protocol.Transfer{
		Payment: protocol.Payment{
			Receiver: defaultReceiver,
			Denom:    l.Parameters.Denoms[0].Name,
			Amount:   protocol.NewAmount(amount),
			Fee:      protocol.NewAmount(MinimumFee),
		},
		TimeoutHeight: l.Counterparty.Height() + 1000,
	}
}

// GetSigningNetworkID returns the NetworkID of a transaction for the next block, which is zero in version 1.
func (l *Ledger) GetSigningNetworkID() protocol.Hash {
	if l.State().Version() == protocol.Version1 {
		return protocol.Hash{}
	}
	return l.Parameters.NetworkID
}

// BuildTransaction returns an unsigned transaction for the next block, with a new nonce and the longest validity.
func (l *Ledger) BuildTransaction(operation protocol.Operation) *protocol.Transaction {
	transaction := &protocol.Transaction{
		NetworkID:        l.GetSigningNetworkID(),
		LedgerID:         l.ID,
		ValidUntilHeight: l.Height() + l.Parameters.MaxValidityBlocks,
		Operation:        operation,
	}
	l.nonceCount++
	binary.BigEndian.PutUint64(transaction.Nonce[:], l.nonceCount)
	return transaction
}

// SignOperation returns the transaction of BuildTransaction, signed by the account at accountIndex.
func (l *Ledger) SignOperation(accountIndex int, operation protocol.Operation) protocol.SignedTransaction {
	return l.BuildTransaction(operation).Sign(DeriveAccountKey(accountIndex))
}

// BuildBundle prepares a bundle of transactions, which must be well formed.
func (l *Ledger) BuildBundle(transactions ...protocol.SignedTransaction) *ledger.Bundle {
	l.t.Helper()
	bundle, err := l.Parameters.PrepareBundle(protocol.EncodeBundle(transactions))
	require.NoError(l.t, err)
	return bundle
}
