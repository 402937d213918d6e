package ledger

import (
	"errors"
	"fmt"
	"iter"

	"github.com/proofrelay/proofrelay/internal/ledger/bank"
	"github.com/proofrelay/proofrelay/internal/ledger/channel"
	"github.com/proofrelay/proofrelay/internal/ledger/counterparty"
	"github.com/proofrelay/proofrelay/protocol"
)

// ErrNotProvable means that a state lacks the entry, or the absence, that a relay message proves.
var ErrNotProvable = errors.New("state does not prove the relay key")

// Parameters returns the ledger's constants.
func (s *State) Parameters() *Parameters { return s.parameters }

// LedgerParameters returns the denoms and limits of the next block. The caller must not modify them.
func (s *State) LedgerParameters() *protocol.LedgerParameters { return &s.table.LedgerParameters }

// Height returns the height of the block that produced s, or 0 for the genesis state.
func (s *State) Height() uint64 { return s.height }

// Validators returns the set that approves governance operations. The caller must not modify it.
func (s *State) Validators() protocol.ValidatorSet { return s.validators }

// GovernanceSequence returns the sequence that the next governance operation needs.
func (s *State) GovernanceSequence() uint64 { return s.governanceSequence }

// Client returns the light client of the counterparty.
func (s *State) Client() *counterparty.Client { return s.client }

// Channels returns the channels, batches and receipts, and the proofs of the protocol tree.
func (s *State) Channels() *channel.State { return s.channels }

// AccountCount returns the number of accounts with a nonzero balance.
func (s *State) AccountCount() int { return s.balances.AccountCount() }

// ReplayIDCount returns the number of executed transactions that have not yet expired.
func (s *State) ReplayIDCount() int { return s.replayIDs.Len() }

// HasExecuted reports whether a block executed the transaction. It is false from the transaction's
// valid_until_height on, when its ID is forgotten, and for a transaction with an account sequence.
func (s *State) HasExecuted(id protocol.Hash, validUntilHeight uint64) bool {
	return s.replayIDs.Contains(id, validUntilHeight)
}

// GetBalance returns an account's balance of the denom with the given index in LedgerParameters.
func (s *State) GetBalance(address protocol.Address, denom bank.DenomIndex) protocol.Amount {
	return s.balances.GetBalance(bank.Key{Address: address, Denom: denom})
}

// GetBalances returns an account's nonzero balances.
func (s *State) GetBalances(address protocol.Address) []protocol.Coin {
	return s.convertBalances(s.balances.GetBalances(address))
}

// Accounts iterates over the nonzero balances of every account, in order of address.
func (s *State) Accounts() iter.Seq2[protocol.Address, []protocol.Coin] {
	return func(yield func(protocol.Address, []protocol.Coin) bool) {
		for address, balances := range s.balances.Accounts() {
			if !yield(address, s.convertBalances(balances)) {
				return
			}
		}
	}
}

// IndexedAccounts is Accounts with denom indexes. The slice of balances is valid only until the next iteration.
func (s *State) IndexedAccounts() iter.Seq2[protocol.Address, []bank.Balance] {
	return s.balances.Accounts()
}

func (s *State) convertBalances(balances []bank.Balance) (coins []protocol.Coin) {
	for _, balance := range balances {
		coins = append(coins, protocol.Coin{Denom: s.table.Denoms[balance.DenomIndex].Name, Amount: balance.Amount})
	}
	return coins
}

// ProveBalances returns the proof of an account's balances, or of their absence, under BalancesRoot.
func (s *State) ProveBalances(address protocol.Address) []byte {
	return s.balances.ProveBalances(address)
}

// ListSupplies returns the supply of every denom, by denom index.
func (s *State) ListSupplies() []protocol.DenomSupply {
	supplies := make([]protocol.DenomSupply, len(s.table.Denoms))
	for index, denom := range s.table.Denoms {
		totals := s.balances.GetTotals(bank.DenomIndex(index))
		supplies[index] = protocol.DenomSupply{Denom: denom.Name, Total: totals.VoucherSupply, Escrowed: totals.Escrow, HeldFees: totals.HeldFees}
		if s.table.isNative(bank.DenomIndex(index)) {
			supplies[index].Total = s.denomStates[index].nativeSupply
		}
	}
	return supplies
}

// BuildRelayMessage returns the message for key that the counterparty executes, proven at the height
// of s and with a zero FeeReceiver. body is the packets of a RelayReceiveBatch. A key that s does not
// prove, such as a header's, fails with ErrNotProvable.
func (s *State) BuildRelayMessage(key protocol.RelayKey) (message protocol.RelayMessage, body []byte, err error) {
	id := getBatchID(key)
	message = protocol.RelayMessage{Kind: key.Kind, Height: s.height, Batch: protocol.BatchHeader{BatchID: id}}
	isProvable := false
	switch key.Kind {
	case protocol.RelayReceiveBatch:
		if batch, found := s.channels.GetStoredBatch(id); found && !batch.IsCompacted() {
			message.Batch = batch.BatchHeader
			body = batch.Body
			isProvable = true
		}
	case protocol.RelayAcknowledgeBatch:
		var receipt protocol.Receipt
		receipt, isProvable = s.channels.GetReceipt(id)
		message.Receipt = receipt.Credited
		message.ReceiptCommitment = receipt.Commitment
	case protocol.RelayTimeoutBatch:
		_, found := s.channels.GetReceipt(id)
		isProvable = !found
	case protocol.RelayPruneReceipts:
		message.SendState, isProvable = s.channels.GetSendState(key.StreamID)
	}
	if !isProvable {
		return protocol.RelayMessage{}, nil, describeRelayError(key, ErrNotProvable)
	}
	stateKey, _ := message.GetProvenEntry(s.parameters.Outbound())
	if _, message.Proof, err = s.channels.ProveKey(stateKey); err != nil {
		return protocol.RelayMessage{}, nil, fmt.Errorf("prove key %x: %w", stateKey, err)
	}
	return message, body, nil
}

func getBatchID(key protocol.RelayKey) protocol.BatchID {
	return protocol.BatchID{StreamID: key.StreamID, BatchIndex: key.Index}
}
