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

var minimumFee = protocol.NewAmount(ledgertest.MinimumFee)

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

func newFixtureAt(t testing.TB, version protocol.Version) fixture {
	return fixture{Pair: ledgertest.NewPair(t, ledgertest.Options{Version: version}), t: t}
}

func newVersion1Fixture(t testing.TB) fixture { return newFixtureAt(t, protocol.Version1) }

// runOnBothVersions is for the rules that the versions share.
func runOnBothVersions(t *testing.T, test func(t *testing.T, f fixture)) {
	t.Run("version1", func(t *testing.T) { test(t, newVersion1Fixture(t)) })
	t.Run("latest", func(t *testing.T) { test(t, newFixture(t)) })
}

// getFirstBatchID returns the ID of the first batch of channel 0.
func (f fixture) getFirstBatchID() protocol.BatchID {
	if f.Kestrel.State().Version() == protocol.Version1 {
		return protocol.BatchID{}
	}
	return protocol.BatchID{StreamID: unorderedStreamID}
}

var (
	unorderedStreamID = protocol.BuildStreamID(0, false)
	orderedStreamID   = protocol.BuildStreamID(0, true)
)

func buildOpenChannel(host *ledgertest.Ledger) *protocol.OpenChannel {
	return &protocol.OpenChannel{Ordered: true, Shared: true, FeeDenom: host.Parameters.Denoms[0].Name, Fee: minimumFee}
}

func buildCloseChannel(channelID uint64) *protocol.CloseChannel {
	return &protocol.CloseChannel{ChannelID: channelID, FeeDenom: nativeDenom, Fee: minimumFee}
}

// signTransfer returns a transfer of transferAmount by account 0.
func signTransfer(host *ledgertest.Ledger, channelID uint64) protocol.SignedTransaction {
	transfer := host.BuildTransfer(transferAmount)
	transfer.ChannelID = channelID
	return host.SignOperation(0, transfer)
}

// sumValidatorFees returns what the proposer and the validators have earned in nativeDenom.
func sumValidatorFees(host *ledgertest.Ledger) uint64 {
	sum := host.GetBalance(ledgertest.ProposerAddress, nativeDenom)
	for _, validator := range host.State().Validators() {
		sum += host.GetBalance(validator.PublicKey.Address(), nativeDenom)
	}
	return sum
}

// executeInSteps executes block one bundle at a time, and hashes after each.
func executeInSteps(t require.TestingT, parent *ledger.State, block *ledger.Block) *ledger.Result {
	execution := parent.StartExecution()
	for index, bundle := range block.Bundles {
		require.NoError(t, execution.AddBundles([]*ledger.Bundle{bundle}))
		execution.HashAppended()
		if index%2 == 0 {
			execution.HashChanges()
		}
	}
	result, err := execution.Finish(block.Proposer, block.Relays)
	require.NoError(t, err)
	return result
}

// sendBatch commits one transfer of transferAmount for each of timeoutHeights.
func (f fixture) sendBatch(channelID uint64, timeoutHeights ...uint64) protocol.BatchID {
	f.t.Helper()
	var transactions []protocol.SignedTransaction
	for _, timeoutHeight := range timeoutHeights {
		transfer := f.Kestrel.BuildTransfer(transferAmount)
		transfer.ChannelID = channelID
		transfer.TimeoutHeight = timeoutHeight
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
	return fetchLatestRelay(f.Osprey, protocol.RelayPruneReceipts, f.getFirstBatchID())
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
