package ledger_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/ledger"
	"github.com/proofrelay/proofrelay/internal/ledger/ledgertest"
	"github.com/proofrelay/proofrelay/protocol"
)

// The accounts of ledgertest.Ledger.BuildTransfer when account 0 signs it.
var (
	senderAddress   = ledgertest.DeriveAccountKey(0).Address()
	receiverAddress = ledgertest.DeriveAccountKey(1).Address()
)

const (
	nativeDenom    = "ukes"
	voucherDenom   = "kestrel/ukes"
	transferAmount = 100
)

// fixture is a ledger pair whose methods send from Kestrel to Osprey.
type fixture struct {
	*ledgertest.Pair
	t testing.TB
}

func newFixture(t testing.TB) fixture {
	return fixture{Pair: ledgertest.NewPair(t, ledgertest.Options{}), t: t}
}

// sendBatch commits one transfer of transferAmount for each of timeoutHeights.
func (f fixture) sendBatch(channelID uint64, timeoutHeights ...uint64) protocol.BatchID {
	f.t.Helper()
	var transactions []protocol.SignedTransaction
	for _, timeoutHeight := range timeoutHeights {
		transfer := f.Kestrel.BuildTransfer(transferAmount)
		transfer.ChannelID, transfer.TimeoutHeight = channelID, timeoutHeight
		transactions = append(transactions, f.Kestrel.SignOperation(0, transfer))
	}
	block := f.Kestrel.CommitTransactions(transactions...)
	require.Empty(f.t, block.Skipped)
	return ledgertest.DecodeEvents[*protocol.BatchSent](f.t, block)[0].Batch.BatchID
}

func (f fixture) openOrderedChannel(shared bool) (channelID uint64) {
	f.t.Helper()
	open := &protocol.OpenChannel{Ordered: true, Shared: shared, FeeDenom: nativeDenom, Fee: protocol.NewAmount(ledgertest.MinimumFee)}
	block := f.Kestrel.CommitTransactions(f.Kestrel.SignOperation(0, open))
	return ledgertest.DecodeEvents[*protocol.TransactionsIncluded](f.t, block)[0].Transactions[0].ChannelID
}

// fetchLatestRelay returns a message for host, proven at the counterparty's latest height.
func fetchLatestRelay(host *ledgertest.Ledger, kind protocol.RelayKind, id protocol.BatchID) *ledger.Relay {
	return host.FetchRelay(protocol.RelayKey{Kind: kind, StreamID: id.StreamID, Index: id.BatchIndex}, host.Counterparty.Height())
}

func (f fixture) fetchDelivery(id protocol.BatchID) *ledger.Relay {
	return fetchLatestRelay(f.Osprey, protocol.RelayReceiveBatch, id)
}

func (f fixture) fetchAcknowledgement(id protocol.BatchID) *ledger.Relay {
	return fetchLatestRelay(f.Kestrel, protocol.RelayAcknowledgeBatch, id)
}

func (f fixture) fetchTimeout(id protocol.BatchID) *ledger.Relay {
	return fetchLatestRelay(f.Kestrel, protocol.RelayTimeoutBatch, id)
}

func (f fixture) fetchPruning() *ledger.Relay {
	return fetchLatestRelay(f.Osprey, protocol.RelayPruneReceipts, protocol.BatchID{})
}

func (f fixture) getSendState(streamID uint64) protocol.SendState {
	state, found := f.Kestrel.State().Channels().GetSendState(streamID)
	require.True(f.t, found)
	return state
}

// requireInvalidBlock requires that a block with relays and their headers is invalid.
func requireInvalidBlock(t testing.TB, host *ledgertest.Ledger, expected error, relays ...*ledger.Relay) {
	t.Helper()
	_, err := host.State().Execute(host.BuildRelayBlock(relays...))
	require.ErrorIs(t, err, expected)
}

// requireNoEffect requires that both the dry run and execution refuse relay.
func requireNoEffect(t testing.TB, host *ledgertest.Ledger, expected error, relay *ledger.Relay) {
	t.Helper()
	_, err := host.State().CheckRelay(relay)
	require.ErrorIs(t, err, expected)
	requireInvalidBlock(t, host, expected, relay)
}

// requireSkipped commits transaction, and requires that admission and execution refuse it alike and
// that the result equals that of an empty block.
func requireSkipped(t testing.TB, host *ledgertest.Ledger, expectedCode protocol.Code, transaction protocol.SignedTransaction) error {
	t.Helper()
	admissionErr := host.State().CheckTransaction(&host.BuildBundle(transaction).Transactions[0])
	require.Equal(t, expectedCode, protocol.GetRejectionCode(admissionErr), "error: %v", admissionErr)
	emptyResult, err := host.State().Execute(&ledger.Block{Proposer: ledgertest.ProposerAddress})
	require.NoError(t, err)

	block := host.CommitTransactions(transaction)
	require.Equal(t, []ledger.SkippedTransaction{{ID: transaction.ID(), Reason: admissionErr}}, block.Skipped)
	require.Equal(t, emptyResult.Trailer, block.Trailer, "a skipped transaction changed the state or emitted an event")
	return admissionErr
}

func buildSupply(denom string, total, escrowed, heldFees uint64) protocol.DenomSupply {
	return protocol.DenomSupply{
		Denom: denom, Total: protocol.NewAmount(total), Escrowed: protocol.NewAmount(escrowed), HeldFees: protocol.NewAmount(heldFees),
	}
}
