package ledger_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/ledger"
	"github.com/proofrelay/proofrelay/internal/ledger/ledgertest"
	"github.com/proofrelay/proofrelay/protocol"
)

func TestOnlyTransactionsThatCouldNotHaveFailedCountAsOmitted(t *testing.T) {
	limits := protocol.LedgerLimits{MaxTransactionsPerSecond: 5, ChannelDepositMultiplier: 1}
	host := ledgertest.NewPair(t, ledgertest.Options{Limits: &limits}).Kestrel
	type transactions = []protocol.SignedTransaction
	signTransfers := func(count int, amount uint64) (signed transactions) {
		for range count {
			signed = append(signed, host.SignOperation(0, host.BuildTransfer(amount)))
		}
		return signed
	}
	refill := &protocol.Send{Payment: host.BuildTransfer(1).Payment}
	refill.Receiver = ledgertest.DeriveAccountKey(0).Address()
	overHalf := host.GetBalance(refill.Receiver, refill.Denom) / 3 * 2
	refill.Amount = protocol.NewAmount(overHalf)
	small := signTransfers(3, 1)
	rivals := transactions{host.SignPayment(0, "17", host.BuildPayment(1)), host.SignPayment(0, "17", host.BuildPayment(1))}
	for name, testCase := range map[string]struct {
		included, candidates transactions
		expectedCount        int
	}{
		"included":            {small, small, 0},
		"included in part":    {small[:1], small, 2},
		"omitted":             {signTransfers(5, 1), small, 3},
		"pooled twice":        {small[:1], transactions{small[1], small[1]}, 1},
		"lost its payment ID": {rivals[:1], rivals[1:], 0},
		"one payment ID":      {small[:1], rivals, 1},
		"over half full":      {signTransfers(6, 1), small, 0},
		"funds for one":       {small, signTransfers(3, overHalf), 1},
		"spent and refilled": {
			append(signTransfers(1, overHalf), host.SignOperation(1, refill)), signTransfers(1, overHalf), 0,
		},
	} {
		block := &ledger.Block{Bundles: []*ledger.Bundle{host.BuildBundle(testCase.included...)}}
		result, err := host.State().Execute(block)
		require.NoError(t, err, name)
		candidates := []*ledger.Bundle{host.BuildBundle(testCase.candidates...)}
		require.Equal(t, testCase.expectedCount, host.State().CountOmittedTransactions(block, result.State, candidates), name)
	}
}

func TestTransferOverTheOutflowLimitDoesNotCountAsOmitted(t *testing.T) {
	host := newFixture(t).Kestrel
	setFlowLimit(host, nativeDenom, transferFlow, 0)
	// The child starts a new window, so each transfer alone is valid in both states.
	host.CommitEmptyBlocks(kestrelWindowBlocks - 1)
	candidates := []*ledger.Bundle{host.BuildBundle(signTransfer(host, 0)), host.BuildBundle(signTransfer(host, 0))}
	parent := host.State()
	honest := parent.Propose(&ledger.Block{Bundles: candidates}, ledger.ProposalOptions{})
	require.Equal(t, candidates[:1], honest.Block.Bundles)
	require.Zero(t, parent.CountOmittedTransactions(honest.Block, honest.Result.State, candidates))
	empty := parent.Propose(new(ledger.Block), ledger.ProposalOptions{})
	require.Equal(t, 1, parent.CountOmittedTransactions(empty.Block, empty.Result.State, candidates[:1]))
}

func TestLaneFullOfSmallBatchesOmitsNoPacket(t *testing.T) {
	const batchCount = 16
	f := newFixture(t)
	for range batchCount {
		f.sendBatch(0, distantTimeout)
	}
	candidates := f.Osprey.BuildRelayBlock(f.Osprey.ListPendingRelays()...)
	for _, delivery := range candidates.Relays[1:] {
		delivery.Envelope = append(delivery.Envelope, make([]byte, paddedEnvelopeSize)...)
	}
	parent := f.Osprey.State()
	options := ledger.ProposalOptions{MaxBytes: batchCount * paddedEnvelopeSize}
	honest := parent.Propose(candidates, options)
	require.Less(t, honest.Result.Counts.CreditedPackets, batchCount*10/16)
	require.Zero(t, parent.CountOmittedPackets(honest.Block, honest.Result.State, candidates.Relays, options))
	empty := parent.Propose(new(ledger.Block), options)
	require.Equal(t, batchCount, parent.CountOmittedPackets(empty.Block, empty.Result.State, candidates.Relays, options))
}
