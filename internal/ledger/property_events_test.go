package ledger_test

import (
	"slices"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/ledger/ledgertest"
	"github.com/proofrelay/proofrelay/protocol"
)

// blockChecker applies the events of one block to a promiseModel. Balances follow from the events alone in version
// 2; the signed transactions only cross-check them. From version 4 they follow from the block's own events.
type blockChecker struct {
	*promiseModel
	host   *ledgertest.Ledger
	height uint64

	transactions map[protocol.Hash]protocol.Transaction
	isFreezeDue  bool
	isVersion4   bool
	// expectedPayments are those of the signed transactions that the block executed.
	expectedPayments []protocol.RecordedPayment
	// expectedRefunds are those of the packets that the model knows.
	expectedRefunds []protocol.SettlementPayment
	expectedShares  map[balanceKey]int64
}

func (c *blockChecker) checkBlock() {
	block := c.host.GetBlock(c.height)
	c.transactions = map[protocol.Hash]protocol.Transaction{}
	for _, bundle := range block.Block.Bundles {
		for _, transaction := range bundle.Transactions {
			decoded, err := protocol.DecodeTransaction(transaction.Encoded)
			require.NoError(c.t, err)
			c.transactions[transaction.ID] = decoded
		}
	}
	c.isVersion4 = c.host.GetBlock(c.height-1).State.Version() >= protocol.Version4
	c.expectedShares = map[balanceKey]int64{}
	events := ledgertest.DecodeEvents[protocol.Event](c.t, block)
	for _, event := range events {
		c.applyEvent(event)
	}
	if block.Trailer.Version() != protocol.Version1 {
		require.Equal(c.t, protocol.ComputeEntriesRoot(events), block.Trailer.EntriesRoot)
	}
	wasFrozen := c.host.GetBlock(c.height - 1).State.Client().IsFrozen()
	require.True(c.t, !block.State.Client().IsFrozen() || wasFrozen || c.isFreezeDue || c.allowsFreezing,
		"P3 is broken: a proven packet exceeded the escrow")
	c.checkVersion4(block, events)
	c.checkBalances(c.host, block)
}

func (c *blockChecker) credit(address protocol.Address, denom string, amounts ...protocol.Amount) {
	for _, amount := range amounts {
		c.balances[c.host.ID][balanceKey{address, denom}] += convertAmount(amount)
	}
}

func (c *blockChecker) debit(address protocol.Address, denom string, amounts ...protocol.Amount) {
	for _, amount := range amounts {
		c.balances[c.host.ID][balanceKey{address, denom}] -= convertAmount(amount)
	}
}

func (c *blockChecker) applyEvent(event protocol.Event) {
	switch event := event.(type) {
	case *protocol.TransactionsIncluded:
		for _, included := range event.Transactions {
			c.recordTransaction(included, event.Detailed)
		}
	case *protocol.SendsExecuted:
		for _, send := range event.Sends {
			c.debit(send.Sender, send.Denom, send.Amount, send.Fee)
			c.credit(send.Receiver, send.Denom, send.Amount)
		}
	case *protocol.BatchSent:
		c.checkPackets(event)
	case *protocol.BatchReceived:
		c.recordDelivery(event)
	case *protocol.BatchSettled:
		c.recordSettlement(event)
	case *protocol.ChannelsChanged:
		for _, change := range event.Changes {
			c.recordChannelChange(change)
		}
	case *protocol.ValidatorFeesPaid:
		for _, payment := range event.Payments {
			c.credit(payment.Receiver, payment.Denom, payment.Amount)
		}
	case *protocol.DenomListed:
		c.credit(event.Receiver, event.Denom, event.Supply)
	}
}

// recordTransaction takes each packet from the signed transaction, not from the source's batch.
func (c *blockChecker) recordTransaction(included protocol.IncludedTransaction, isVersion2 bool) {
	require.False(c.t, c.executedIDs[included.ID], "transaction %s is executed twice", included.ID)
	c.executedIDs[included.ID] = true
	transaction := c.transactions[included.ID]
	c.recordPaymentID(included.ID, &transaction)
	var proposerFee protocol.Coin
	switch operation := transaction.Operation.(type) {
	case *protocol.Governance:
		c.isFreezeDue = c.isFreezeDue || operation.Action == protocol.ActionFreezeClient
	case *protocol.Send:
		proposerFee = protocol.Coin{Denom: operation.Denom, Amount: operation.Fee}
	case *protocol.OpenChannel:
		key := channelKey{c.host.ID, included.ChannelID}
		require.Nil(c.t, c.channels[key], "channel ID %d is reused", included.ChannelID)
		c.channels[key] = &channelRecord{ordered: operation.Ordered}
		proposerFee = protocol.Coin{Denom: operation.FeeDenom, Amount: operation.Fee}
		if !isVersion2 {
			c.debit(transaction.Sender(), operation.FeeDenom, operation.Fee)
		}
	case *protocol.Transfer:
		require.True(c.t, !isVersion2 || included.Fee == operation.Fee)
		fee := convertAmount(operation.Fee)
		proposerFee = protocol.Coin{Denom: operation.Denom, Amount: protocol.NewAmount(uint64(fee - 2*(fee/3)))}
		c.debit(transaction.Sender(), operation.Denom, operation.Amount, operation.Fee)
		outgoing := c.channels[channelKey{c.host.ID, operation.ChannelID}]
		require.False(c.t, outgoing.closed, "channel %d sends after its close", operation.ChannelID)
		packet := &packetRecord{Packet: operation.BuildPacket(transaction.Sender()), channel: outgoing}
		packet.batchKey = packetKey{c.host.ID, included.BatchID, 0}
		packet.InSharedStream = isVersion2
		packet.ChannelID = operation.ChannelID
		packet.Sequence = uint64(len(outgoing.packets))
		outgoing.packets = append(outgoing.packets, packet)
		c.packets[packetKey{c.host.ID, included.BatchID, included.PacketIndex}] = packet
	}
	if !isVersion2 {
		c.credit(ledgertest.ProposerAddress, proposerFee.Denom, proposerFee.Amount)
	}
}

func (c *blockChecker) checkPackets(event *protocol.BatchSent) {
	require.NoError(c.t, event.Batch.ScanPackets(event.Packets, func(index int, packet protocol.Packet, _ []byte) {
		if record := c.packets[packetKey{c.host.ID, event.Batch.BatchID, index}]; record != nil {
			require.Equal(c.t, record.Packet, packet)
		} else {
			require.True(c.t, packet.IsCloseMarker())
		}
	}))
}

func (c *blockChecker) recordDelivery(event *protocol.BatchReceived) {
	if event.FeeReceiver == forkedRelayerAddress {
		require.Zero(c.t, event.Credited.Count())
		c.forkedBatches[packetKey{c.host.Counterparty.ID, event.Batch.BatchID, 0}] = true
		return
	}
	for index := range event.Batch.PacketCount {
		key := packetKey{c.host.Counterparty.ID, event.Batch.BatchID, index}
		packet := c.packets[key]
		if packet == nil {
			require.False(c.t, event.Credited.IsSet(index), "a marker is credited")
			continue
		}
		packet.delivered = true
		denom := c.host.Parameters.Inbound().ConvertDenom(packet.Denom)
		var predecessor *packetRecord
		if packet.channel.ordered && packet.Sequence > 0 {
			predecessor = packet.channel.packets[packet.Sequence-1]
		}
		if !event.Credited.IsSet(index) {
			require.True(c.t, c.height >= packet.TimeoutHeight || c.mayDecline(denom) || c.followsGap(packet),
				"P1 is broken: packet %v is declined for no reason", key)
			continue
		}
		require.False(c.t, packet.credited, "P2 is broken: packet %v is credited twice", key)
		require.False(c.t, packet.refunded, "P2 is broken: packet %v is refunded and credited", key)
		require.True(c.t, predecessor == nil || predecessor.credited, "P4 is broken: packet %v is out of order", key)
		require.False(c.t, c.findDenom(denom).Paused, "a paused denom is credited")
		packet.credited = true
		c.credit(packet.Receiver, denom, packet.Amount)
		c.credit(event.FeeReceiver, denom, packet.Fee)
	}
}

// followsGap reports whether an earlier packet of the same ordered channel can never be credited.
func (c *blockChecker) followsGap(packet *packetRecord) bool {
	return packet.channel.ordered && slices.ContainsFunc(packet.channel.packets[:packet.Sequence], func(earlier *packetRecord) bool {
		return earlier.refunded || c.forkedBatches[earlier.batchKey] || (earlier.delivered && !earlier.credited)
	})
}

func (c *blockChecker) findDenom(name string) *protocol.DenomParameters {
	return c.host.GetBlock(c.height - 1).State.LedgerParameters().FindDenom(name)
}

func (c *blockChecker) mayDecline(name string) bool {
	denom := c.findDenom(name)
	return denom == nil || denom.Paused || !denom.FlowLimit.MaxInflow.IsZero()
}

func (c *blockChecker) recordSettlement(event *protocol.BatchSettled) {
	for index := range event.Batch.PacketCount {
		acknowledged := event.Acknowledged.IsSet(index)
		refunded := event.Refunded.IsSet(index)
		if !acknowledged && !refunded {
			continue
		}
		key := packetKey{c.host.ID, event.Batch.BatchID, index}
		packet := c.packets[key]
		require.False(c.t, packet == nil || packet.isSettled(), "P2 is broken: packet %v is a marker or is settled twice", key)
		require.True(c.t, acknowledged == packet.credited && refunded != packet.credited,
			"P2 is broken: packet %v has credited=%t, acknowledged=%t, refunded=%t", key, packet.credited, acknowledged, refunded)
		packet.acknowledged = acknowledged
		packet.refunded = refunded
		require.True(c.t, !refunded || event.ProofHeight >= packet.TimeoutHeight || c.followsGap(packet),
			"P2 is broken: packet %v is refunded without a proven timeout", key)
		if c.isVersion4 {
			c.expectCredits(event, index, &packet.Packet)
			continue
		}
		c.credit(event.FeeReceiver, packet.Denom, packet.Fee)
		if refunded {
			c.credit(packet.Sender, packet.Denom, packet.Amount, packet.Fee)
		}
	}
}

func (c *blockChecker) recordChannelChange(change protocol.ChannelChange) {
	record := c.channels[channelKey{c.host.ID, change.ChannelID}]
	switch change.Kind {
	case protocol.ChannelOpened:
		record.deposit = convertAmount(change.Deposit)
		c.debit(change.Opener, change.Denom, change.Fee, change.Deposit)
	case protocol.ChannelClosed:
		require.False(c.t, record.closed || change.ChannelID == 0)
		record.closed = true
		c.debit(change.Opener, change.Denom, change.Fee)
	case protocol.ChannelDeleted:
		isUnsettled := func(packet *packetRecord) bool { return !packet.isSettled() }
		require.False(c.t, record.deleted || slices.ContainsFunc(record.packets, isUnsettled))
		require.Equal(c.t, record.deposit, convertAmount(change.Deposit))
		record.deleted = true
		c.credit(change.Opener, change.Denom, change.Deposit)
	}
}
