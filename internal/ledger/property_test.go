package ledger_test

import (
	"flag"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/proofrelay/proofrelay/internal/ledger"
	"github.com/proofrelay/proofrelay/internal/ledger/ledgertest"
	"github.com/proofrelay/proofrelay/protocol"
)

const (
	simulationAccountCount = 3
	simulationBlockCount   = 50
)

// TestPromisesHoldUnderArbitraryRelaying runs transfers in both directions, on both orderings, while
// a relayer delays, drops, reorders and replays every message with a proof from any height. The
// model checks P2 to P4 after each block. An honest relayer must then finish everything (P1).
//
// The seed is fixed unless -rapid.seed is given; -rapid.checks sets the number of histories.
func TestPromisesHoldUnderArbitraryRelaying(t *testing.T) {
	if seed := flag.Lookup("rapid.seed").Value; seed.String() == "0" {
		require.NoError(t, seed.Set("1"))
	}
	rapid.Check(t, func(t *rapid.T) {
		pair := ledgertest.NewPair(t, ledgertest.Options{ValidatorCount: 1, AccountCount: simulationAccountCount})
		hosts := []*ledgertest.Ledger{pair.Kestrel, pair.Osprey}
		model := newPromiseModel(t, hosts)
		for _, host := range hosts {
			host.CommitTransactions(host.SignOperation(0, buildOpenChannel(host)))
		}
		for range simulationBlockCount {
			host := hosts[rapid.IntRange(0, 1).Draw(t, "host")]
			commitRandomBlock(t, host)
			model.checkNewBlocks()
		}
		for pair.RelayOnce() {
			model.checkNewBlocks()
		}
		model.checkFullySettled()
	})
}

func buildOpenChannel(host *ledgertest.Ledger) *protocol.OpenChannel {
	return &protocol.OpenChannel{Ordered: true, Shared: true, FeeDenom: host.Parameters.Denoms[0].Name, Fee: protocol.NewAmount(ledgertest.MinimumFee)}
}

func commitRandomBlock(t *rapid.T, host *ledgertest.Ledger) {
	candidates := &ledger.Block{Proposer: ledgertest.ProposerAddress}
	for range rapid.IntRange(0, 5).Draw(t, "relay_count") {
		if relay := drawRelay(t, host); relay != nil {
			candidates.Relays = append(candidates.Relays, relay, host.FetchHeader(relay.Message.Height))
		}
	}
	var transactions []protocol.SignedTransaction
	for range rapid.IntRange(0, 4).Draw(t, "transaction_count") {
		transactions = append(transactions, host.SignOperation(drawAccountIndex(t), drawOperation(t, host)))
	}
	if len(transactions) > 0 {
		candidates.Bundles = append(candidates.Bundles, host.BuildBundle(transactions...))
	}
	replayedBlock := host.GetBlock(drawPastHeight(t, host)).Block
	candidates.Bundles = slices.Concat(candidates.Bundles, replayedBlock.Bundles)
	candidates.Relays = slices.Concat(candidates.Relays, replayedBlock.Relays)
	host.CommitProposal(candidates, ledger.ProposalOptions{})
}

func drawAccountIndex(t *rapid.T) int {
	return rapid.IntRange(0, simulationAccountCount-1).Draw(t, "account")
}

// drawPastHeight favors recent heights, because rapid favors small numbers.
func drawPastHeight(t *rapid.T, host *ledgertest.Ledger) uint64 {
	return host.Height() - rapid.Uint64Range(0, host.Height()-1).Draw(t, "age")
}

func drawChannelID(t *rapid.T, source *ledgertest.Ledger) uint64 {
	channelCount := len(slices.Collect(source.State().Channels().Channels(0)))
	return rapid.Uint64Range(0, uint64(channelCount-1)).Draw(t, "channel_id")
}

func drawOperation(t *rapid.T, host *ledgertest.Ledger) protocol.Operation {
	if rapid.IntRange(0, 30).Draw(t, "operation") == 7 {
		return buildOpenChannel(host)
	}
	return &protocol.Transfer{
		Payment: protocol.Payment{
			Receiver: ledgertest.DeriveAccountKey(drawAccountIndex(t)).Address(),
			Denom:    rapid.SampledFrom(host.Parameters.Denoms).Draw(t, "denom").Name,
			Amount:   protocol.NewAmount(rapid.Uint64Range(1, 1000).Draw(t, "amount")),
			Fee:      protocol.NewAmount(rapid.Uint64Range(ledgertest.MinimumFee, 11).Draw(t, "fee")),
		},
		ChannelID:     drawChannelID(t, host),
		TimeoutHeight: host.Counterparty.Height() + rapid.SampledFrom([]uint64{1000, 2, 3, 1000, 5, 1, 8, 0}).Draw(t, "timeout_blocks"),
	}
}

// drawRelay returns any message that the counterparty could ever prove, or nil.
func drawRelay(t *rapid.T, host *ledgertest.Ledger) *ledger.Relay {
	kind := rapid.SampledFrom([]protocol.RelayKind{
		protocol.RelayReceiveBatch, protocol.RelayAcknowledgeBatch, protocol.RelayTimeoutBatch, protocol.RelayPruneReceipts,
	}).Draw(t, "kind")
	source := host
	if kind == protocol.RelayReceiveBatch || kind == protocol.RelayPruneReceipts {
		source = host.Counterparty
	}
	outgoing, _ := source.State().Channels().GetChannel(drawChannelID(t, source))
	lastIndex := max(outgoing.NextSequence, 1) - 1
	key := protocol.RelayKey{Kind: kind, StreamID: outgoing.ID, Index: lastIndex - rapid.Uint64Range(0, lastIndex).Draw(t, "batch_age")}

	message, body, err := host.Counterparty.GetBlock(drawPastHeight(t, host.Counterparty)).State.BuildRelayMessage(key)
	if err != nil {
		require.ErrorIs(t, err, ledger.ErrNotProvable)
		return nil
	}
	message.FeeReceiver = ledgertest.RelayerAddress
	return host.PrepareRelay(message, body)
}
