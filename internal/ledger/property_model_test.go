package ledger_test

import (
	"maps"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/ledger"
	"github.com/proofrelay/proofrelay/internal/ledger/ledgertest"
	"github.com/proofrelay/proofrelay/protocol"
)

type channelKey struct {
	sourceID  string
	channelID uint64
}

type channelRecord struct {
	ordered bool
	deposit int64
	packets []*packetRecord // by sequence
	closed  bool
	deleted bool
}

// packetKey is a packet's position in its stream.
type packetKey struct {
	sourceID string
	protocol.BatchID
	index int
}

type packetRecord struct {
	protocol.Packet
	channel  *channelRecord
	batchKey packetKey
	// delivered means that the packet's batch has had a receipt.
	delivered, credited, acknowledged, refunded bool
}

func (p *packetRecord) isSettled() bool { return p.acknowledged || p.refunded }

type paymentKey struct {
	ledgerID string
	sender   protocol.Address
	id       protocol.PaymentID
}

type balanceKey struct {
	address protocol.Address
	denom   string
}

// promiseModel checks the promises from the blocks' events, and computes from those events the
// balances that each state must have.
type promiseModel struct {
	t     ledgertest.T
	hosts []*ledgertest.Ledger
	// allowsFreezing is for a history with evidence. Otherwise only governance may freeze a client.
	allowsFreezing bool

	checkedHeights map[string]uint64               // by ledger ID
	balances       map[string]map[balanceKey]int64 // by ledger ID
	executedIDs    map[protocol.Hash]bool
	paymentHeights map[paymentKey]uint64
	channels       map[channelKey]*channelRecord
	packets        map[packetKey]*packetRecord
	// forkedBatches have a receipt from the losing side of a fork. The key has index 0.
	forkedBatches map[packetKey]bool
}

func newPromiseModel(t ledgertest.T, pair *ledgertest.Pair) *promiseModel {
	model := &promiseModel{
		t:              t,
		hosts:          []*ledgertest.Ledger{pair.Kestrel, pair.Osprey},
		checkedHeights: map[string]uint64{},
		balances:       map[string]map[balanceKey]int64{},
		executedIDs:    map[protocol.Hash]bool{},
		paymentHeights: map[paymentKey]uint64{},
		channels:       map[channelKey]*channelRecord{},
		packets:        map[packetKey]*packetRecord{},
		forkedBatches:  map[packetKey]bool{},
	}
	for _, host := range model.hosts {
		model.balances[host.ID] = collectBalances(host.GetBlock(0))
		model.channels[channelKey{host.ID, 0}] = new(channelRecord)
	}
	return model
}

func convertAmount(amount protocol.Amount) int64 {
	value, _ := amount.Uint64()
	return int64(value)
}

func collectBalances(block *ledgertest.FinalizedBlock) map[balanceKey]int64 {
	balances := map[balanceKey]int64{}
	for address, coins := range block.State.Accounts() {
		for _, coin := range coins {
			balances[balanceKey{address, coin.Denom}] = convertAmount(coin.Amount)
		}
	}
	return balances
}

func (m *promiseModel) checkNewBlocks() {
	for _, host := range m.hosts {
		for m.checkedHeights[host.ID] < host.Height() {
			m.checkedHeights[host.ID]++
			checker := blockChecker{promiseModel: m, host: host, height: m.checkedHeights[host.ID]}
			checker.checkBlock()
		}
		m.checkVouchersAreBacked(host)
	}
}

func (m *promiseModel) checkBalances(host *ledgertest.Ledger, block *ledgertest.FinalizedBlock) {
	expected := m.balances[host.ID]
	maps.DeleteFunc(expected, func(_ balanceKey, balance int64) bool { return balance == 0 })
	require.Equal(m.t, expected, collectBalances(block))
	requireSupplyInvariant(m.t, block.State)
}

// getEscrow returns what backs host's voucher at a height of the counterparty.
func getEscrow(host *ledgertest.Ledger, voucher string, height uint64) protocol.Amount {
	block := host.Counterparty.GetBlock(height)
	denom := host.Parameters.Outbound().ConvertDenom(voucher)
	if block.State.LedgerParameters().FindDenom(denom) == nil {
		return protocol.Amount{}
	}
	return block.GetSupply(denom).Escrowed
}

// checkVouchersAreBacked compares host's latest voucher supply with the escrow at every counterparty
// height that could be concurrent with it.
func (m *promiseModel) checkVouchersAreBacked(host *ledgertest.Ledger) {
	for _, supply := range host.State().ListSupplies() {
		if !protocol.IsVoucherDenom(supply.Denom) {
			continue
		}
		for height := host.State().Client().LatestHeight(); height <= host.Counterparty.Height(); height++ {
			require.LessOrEqual(m.t, convertAmount(supply.Total), convertAmount(getEscrow(host, supply.Denom, height)),
				"P3 is broken for %s at counterparty height %d", supply.Denom, height)
		}
	}
}

// relayPending proposes a block of the messages that an honest relayer would send to host, and counts them.
func (m *promiseModel) relayPending(host *ledgertest.Ledger) int {
	relays := host.ListPendingRelays()
	if len(relays) > 0 {
		host.CommitProposal(host.BuildRelayBlock(relays...), ledger.ProposalOptions{})
		m.checkNewBlocks()
	}
	return len(relays)
}

// finishTransfers requires that one honest relayer settles every packet, once the declined ones have expired, and
// that nothing is left behind.
func (m *promiseModel) finishTransfers() {
	const maxRoundCount = 200
	for _, idleBlockCount := range []int{1, longTimeoutBlocks} {
		for _, host := range m.hosts {
			host.CommitEmptyBlocks(idleBlockCount)
		}
		m.checkNewBlocks()
		for roundCount := 0; m.relayPending(m.hosts[0])+m.relayPending(m.hosts[1]) > 0; roundCount++ {
			require.Less(m.t, roundCount, maxRoundCount, "P1 is broken: relaying does not terminate")
		}
	}
	for key, packet := range m.packets {
		require.True(m.t, packet.isSettled(), "P1 is broken: packet %v is not settled", key)
	}
	for _, host := range m.hosts {
		m.checkNothingIsLeft(host)
	}
}

func (m *promiseModel) checkNothingIsLeft(host *ledgertest.Ledger) {
	channels := host.State().Channels()
	require.Zero(m.t, channels.LiveCounts(), "state is left behind")
	deposits := map[string]int64{}
	for channelID := range channels.NextChannelID() {
		record := m.channels[channelKey{host.ID, channelID}]
		outgoing, exists := channels.GetChannel(channelID)
		_, hasEnd := host.Counterparty.State().Channels().GetChannelEnd(channelID)
		require.Equal(m.t, record.deleted, !exists)
		require.False(m.t, record.closed && (exists || hasEnd), "state is left behind by closed channel %d", channelID)
		deposits[outgoing.Deposit.Denom] += convertAmount(outgoing.Deposit.Amount)
	}
	for _, supply := range host.State().ListSupplies() {
		remainder := convertAmount(supply.HeldFees) - deposits[supply.Denom]
		require.True(m.t, remainder >= 0 && remainder < int64(len(host.State().Validators())),
			"%d held %s are neither deposits nor fractions", remainder, supply.Denom)
		if protocol.IsVoucherDenom(supply.Denom) {
			require.Equal(m.t, supply.Total, getEscrow(host, supply.Denom, host.Counterparty.Height()))
		}
	}
}
