package ledger_test

import (
	"maps"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/proofrelay/proofrelay/internal/ledger/ledgertest"
	"github.com/proofrelay/proofrelay/protocol"
)

type channelKey struct {
	sourceID  string
	channelID uint64
}

type packetKey struct {
	channelKey
	sequence uint64
}

type packetRecord struct {
	protocol.Packet
	credited, acknowledged, refunded bool
}

type balanceKey struct {
	address protocol.Address
	denom   string
}

// promiseModel checks the promises from the blocks' events, and computes from those events the
// balances that each state must have.
type promiseModel struct {
	t              *rapid.T
	hosts          []*ledgertest.Ledger
	checkedHeights map[string]uint64               // by ledger ID
	balances       map[string]map[balanceKey]int64 // by ledger ID
	executedIDs    map[protocol.Hash]bool
	packets        map[packetKey]*packetRecord
	nextSequences  map[channelKey]uint64 // of ordered channels
}

func newPromiseModel(t *rapid.T, hosts []*ledgertest.Ledger) *promiseModel {
	model := &promiseModel{
		t:              t,
		hosts:          hosts,
		checkedHeights: map[string]uint64{},
		balances:       map[string]map[balanceKey]int64{},
		executedIDs:    map[protocol.Hash]bool{},
		packets:        map[packetKey]*packetRecord{},
		nextSequences:  map[channelKey]uint64{},
	}
	for _, host := range hosts {
		model.balances[host.ID] = collectBalances(host.GetBlock(0))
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

func buildPacketKey(sourceID string, batch *protocol.BatchHeader, index int) packetKey {
	return packetKey{channelKey{sourceID, batch.StreamID}, batch.FirstSequence + uint64(index)}
}

func (m *promiseModel) checkNewBlocks() {
	for _, host := range m.hosts {
		for m.checkedHeights[host.ID] < host.Height() {
			m.checkedHeights[host.ID]++
			block := host.GetBlock(m.checkedHeights[host.ID])
			m.recordCredits(host, block)
			m.recordSettlements(host, block)
			m.recordTransactions(host, block)
			m.checkBalances(host, block)
		}
		m.checkVouchersAreBacked(host)
	}
}

// recordTransactions takes each packet from the signed transaction, not from the source's batch.
func (m *promiseModel) recordTransactions(host *ledgertest.Ledger, block *ledgertest.FinalizedBlock) {
	signed := map[protocol.Hash]protocol.SignedTransaction{}
	for _, bundle := range block.Block.Bundles {
		for _, transaction := range bundle.Transactions {
			signed[transaction.ID] = transaction.Encoded
		}
	}
	batches := map[protocol.BatchID]*protocol.BatchHeader{}
	for _, event := range ledgertest.DecodeEvents[*protocol.BatchSent](m.t, block) {
		batches[event.Batch.BatchID] = &event.Batch
	}
	for _, event := range ledgertest.DecodeEvents[*protocol.TransactionsIncluded](m.t, block) {
		for _, included := range event.Transactions {
			transaction, err := protocol.DecodeTransaction(signed[included.ID])
			require.NoError(m.t, err)
			require.False(m.t, m.executedIDs[included.ID], "transaction %s is executed twice", included.ID)
			m.executedIDs[included.ID] = true
			balances, sender := m.balances[host.ID], transaction.Signer.Address()
			switch operation := transaction.Operation.(type) {
			case *protocol.OpenChannel:
				balances[balanceKey{sender, operation.FeeDenom}] -= convertAmount(operation.Fee)
				balances[balanceKey{ledgertest.ProposerAddress, operation.FeeDenom}] += convertAmount(operation.Fee)
			case *protocol.Transfer:
				fee := convertAmount(operation.Fee)
				balances[balanceKey{sender, operation.Denom}] -= convertAmount(operation.Amount) + fee
				balances[balanceKey{ledgertest.ProposerAddress, operation.Denom}] += fee - 2*(fee/3)
				m.packets[buildPacketKey(host.ID, batches[included.BatchID], included.PacketIndex)] = &packetRecord{Packet: operation.BuildPacket(sender)}
			}
		}
	}
}

func (m *promiseModel) recordCredits(host *ledgertest.Ledger, block *ledgertest.FinalizedBlock) {
	for _, event := range ledgertest.DecodeEvents[*protocol.BatchReceived](m.t, block) {
		for index := range event.Batch.PacketCount {
			if !event.Credited.IsSet(index) {
				continue
			}
			key := buildPacketKey(host.Counterparty.ID, &event.Batch, index)
			packet := m.packets[key]
			require.False(m.t, packet.credited, "P2 is broken: packet %v is credited twice", key)
			require.False(m.t, packet.refunded, "P2 is broken: packet %v is refunded and credited", key)
			packet.credited = true
			if event.Batch.Ordered {
				require.Equal(m.t, m.nextSequences[key.channelKey], key.sequence, "P4 is broken: packet %v is out of order", key)
				m.nextSequences[key.channelKey]++
			}
			denom := host.Parameters.Inbound().ConvertDenom(packet.Denom)
			m.balances[host.ID][balanceKey{packet.Receiver, denom}] += convertAmount(packet.Amount)
			m.balances[host.ID][balanceKey{event.FeeReceiver, denom}] += convertAmount(packet.Fee)
		}
	}
}

func (m *promiseModel) recordSettlements(host *ledgertest.Ledger, block *ledgertest.FinalizedBlock) {
	for _, event := range ledgertest.DecodeEvents[*protocol.BatchSettled](m.t, block) {
		for index := range event.Batch.PacketCount {
			acknowledged, refunded := event.Acknowledged.IsSet(index), event.Refunded.IsSet(index)
			if !acknowledged && !refunded {
				continue
			}
			key := buildPacketKey(host.ID, &event.Batch, index)
			packet := m.packets[key]
			require.False(m.t, packet.acknowledged || packet.refunded, "P2 is broken: packet %v is settled twice", key)
			require.True(m.t, acknowledged == packet.credited && refunded != packet.credited,
				"P2 is broken: packet %v has credited=%t, acknowledged=%t, refunded=%t", key, packet.credited, acknowledged, refunded)
			packet.acknowledged, packet.refunded = acknowledged, refunded
			m.balances[host.ID][balanceKey{event.FeeReceiver, packet.Denom}] += convertAmount(packet.Fee)
			if refunded {
				m.balances[host.ID][balanceKey{packet.Sender, packet.Denom}] += convertAmount(packet.Amount) + convertAmount(packet.Fee)
			}
		}
	}
}

func (m *promiseModel) checkBalances(host *ledgertest.Ledger, block *ledgertest.FinalizedBlock) {
	expected := m.balances[host.ID]
	maps.DeleteFunc(expected, func(_ balanceKey, balance int64) bool { return balance == 0 })
	require.Equal(m.t, expected, collectBalances(block))
	requireSupplyInvariant(m.t, block.State)
	require.False(m.t, block.State.Client().IsFrozen(), "P3 is broken: a proven packet exceeded the escrow")
}

// checkVouchersAreBacked compares host's latest voucher supply with the escrow at every counterparty
// height that could be concurrent with it.
func (m *promiseModel) checkVouchersAreBacked(host *ledgertest.Ledger) {
	for _, supply := range host.State().ListSupplies() {
		if !protocol.IsVoucherDenom(supply.Denom) {
			continue
		}
		for height := host.State().Client().LatestHeight(); height <= host.Counterparty.Height(); height++ {
			escrowed := host.Counterparty.GetBlock(height).GetSupply(host.Parameters.Outbound().ConvertDenom(supply.Denom)).Escrowed
			require.LessOrEqual(m.t, convertAmount(supply.Total), convertAmount(escrowed), "P3 is broken for %s at counterparty height %d", supply.Denom, height)
		}
	}
}

func (m *promiseModel) checkFullySettled() {
	for key, packet := range m.packets {
		require.True(m.t, packet.acknowledged || packet.refunded, "P1 is broken: packet %v is not settled", key)
	}
	for _, host := range m.hosts {
		require.Zero(m.t, host.State().Channels().LiveCounts())
		counterpartyBlock := host.Counterparty.GetBlock(host.Counterparty.Height())
		for _, supply := range host.State().ListSupplies() {
			require.Zero(m.t, supply.HeldFees)
			if protocol.IsVoucherDenom(supply.Denom) {
				require.Equal(m.t, supply.Total, counterpartyBlock.GetSupply(host.Parameters.Outbound().ConvertDenom(supply.Denom)).Escrowed)
			}
		}
	}
}
