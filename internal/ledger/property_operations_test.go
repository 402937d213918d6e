package ledger_test

import (
	"strconv"

	"github.com/proofrelay/proofrelay/internal/ledger"
	"github.com/proofrelay/proofrelay/internal/ledger/ledgertest"
	"github.com/proofrelay/proofrelay/protocol"
)

// forkedRelayerAddress marks the deliveries from the losing side of a fork.
var forkedRelayerAddress = protocol.Address{0xcc}

func (s *simulation) drawAmount(limit uint64) protocol.Amount {
	return protocol.NewAmount(1 + s.random.Uint64N(limit))
}

// drawTransaction gives a third of the payments of version 4 one of a few IDs, so that many find theirs used.
func (s *simulation) drawTransaction(host *ledgertest.Ledger) protocol.SignedTransaction {
	accountIndex := s.random.IntN(simulationAccountCount)
	operation := s.drawOperation(host)
	if host.State().Version() < protocol.Version4 || !operation.Kind().AcceptsPaymentID() || !s.drawChance(3) {
		return host.SignOperation(accountIndex, operation)
	}
	if s.drawChance(4) {
		operation = host.BuildCancel()
	}
	return host.SignPayment(accountIndex, strconv.Itoa(s.random.IntN(6)), operation)
}

func (s *simulation) drawOperation(host *ledgertest.Ledger) protocol.Operation {
	isVersion1 := host.State().Version() == protocol.Version1
	payment := protocol.Payment{
		Receiver: ledgertest.DeriveAccountKey(s.random.IntN(simulationAccountCount)).Address(),
		Denom:    drawElement(s, host.Parameters.Denoms[0].Name, drawElement(s, host.State().LedgerParameters().Denoms...).Name),
		Amount:   s.drawAmount(1000),
		Fee:      protocol.NewAmount(ledgertest.MinimumFee + s.random.Uint64N(9)),
	}
	channelID := s.drawRecent(host.State().Channels().NextChannelID() - 1)
	switch {
	case s.drawChance(10):
		return &protocol.OpenChannel{Ordered: !s.drawChance(4), Shared: true, FeeDenom: payment.Denom, Fee: payment.Fee}
	case s.drawChance(30):
		return &protocol.Send{Payment: payment}
	case host.State().Version() < protocol.LatestVersion && s.upgrades && s.drawChance(15):
		return host.BuildUpgrade()
	case s.recovers && (s.drawChance(80) || (host.State().Client().IsFrozen() && s.drawChance(3))):
		return buildRecovery(host)
	case isVersion1:
	case channelID != 0 && s.drawChance(10):
		return &protocol.CloseChannel{ChannelID: channelID, FeeDenom: payment.Denom, Fee: payment.Fee}
	case s.recovers && s.drawChance(80):
		return host.Approve(&protocol.Governance{Action: protocol.ActionFreezeClient})
	case s.governsDenoms && s.drawChance(6):
		return host.Approve(s.drawParameterChange(host, payment))
	}
	return &protocol.Transfer{
		Payment:       payment,
		ChannelID:     drawElement(s, 0, channelID, channelID),
		TimeoutHeight: host.Counterparty.Height() + drawElement(s, longTimeoutBlocks, longTimeoutBlocks, s.random.Uint64N(7)),
	}
}

func (s *simulation) drawParameterChange(host *ledgertest.Ledger, payment protocol.Payment) *protocol.Governance {
	governance := &protocol.Governance{
		Action: protocol.ActionUpdateDenom,
		Denom:  protocol.DenomParameters{Name: payment.Denom, MinimumFee: s.drawAmount(5), Paused: s.drawChance(4)},
	}
	if s.drawChance(2) {
		governance.Denom.FlowLimit = protocol.FlowLimit{WindowSeconds: 36, MaxOutflow: s.drawAmount(5000), MaxInflow: s.drawAmount(2000)}
	}
	switch s.random.IntN(6) {
	case 0:
		governance.Action = protocol.ActionListDenom
		governance.Denom.Name = "unew"
		governance.Supply = protocol.NewAmount(ledgertest.InitialBalance)
		governance.SupplyReceiver = payment.Receiver
	case 1:
		governance.Action = protocol.ActionListDenom
		governance.Denom.Name = protocol.FormatVoucherDenom(host.Counterparty.ID, "unew")
	case 2:
		governance.Action = protocol.ActionUpdateLimits
		governance.Limits.MaxTransactionsPerSecond = drawElement[uint64](s, 1, 40_000)
		governance.Limits.ChannelDepositMultiplier = 1 + s.random.Uint64N(100)
	}
	return governance
}

// forkCounterparty lets host take batches from a block that the counterparty then replaces, and freezes host's
// client. The replaced block has an expired packet on an ordered channel, so it leaves a receipt and advances the
// stream but mints nothing, and every promise must still hold. recovery_test.go has forks that do mint.
func (s *simulation) forkCounterparty(host *ledgertest.Ledger) {
	source := host.Counterparty
	if source.State().Version() == protocol.Version1 || host.State().Version() == protocol.Version1 || host.State().Client().IsFrozen() {
		return
	}
	host.CommitEmptyBlocks(1)
	source.CommitEmptyBlocks(1)
	s.checkNewBlocks()
	for isPending := true; isPending; {
		isPending = s.relayPending(host) > 0
	}

	forkHeight := source.Height()
	transfer := source.BuildTransfer(1)
	transfer.ChannelID = s.drawRecent(source.State().Channels().NextChannelID() - 1)
	transfer.TimeoutHeight = host.Height()
	for _, sent := range ledgertest.DecodeEvents[*protocol.BatchSent](s.t, source.CommitTransactions(source.SignOperation(0, transfer))) {
		message := fetchLatestRelay(host, protocol.RelayReceiveBatch, sent.Batch.BatchID).Message
		message.FeeReceiver = forkedRelayerAddress
		host.CommitProposal(host.BuildRelayBlock(host.PrepareRelay(message, sent.Packets)), ledger.ProposalOptions{})
	}
	source.Rewind(forkHeight)
	transfer.TimeoutHeight = host.Height() + longTimeoutBlocks
	source.CommitTransactions(source.SignOperation(0, transfer))
	host.CommitGovernance(protocol.Governance{Action: protocol.ActionFreezeClient})
	s.checkNewBlocks()
}
