package faults_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/devnet"
	"github.com/proofrelay/proofrelay/protocol"
)

// declinedTimeoutBlocks leaves time to deliver a packet, and to remove the reason for which it was declined.
const declinedTimeoutBlocks = 60

func TestDeclinedPacketsAreRefundedAlthoughGovernanceChangesAgain(t *testing.T) {
	const (
		newDenom         = "ueur"
		pausedDenom      = "uusd"
		orderedChannelID = 1
	)
	n := createNetwork(t, useSingleValidators)
	n.startValidators()
	getVoucher := n.Kestrel.Route().ConvertDenom
	limitedDenom := getNativeDenom(n.Kestrel)
	n.runCommand(0, "channel", "open", "--ledger", n.Kestrel.ID(), "--ordered", "--shared", "--key", n.GetAccountKeyPath("bob"))
	n.executeGovernance(n.Kestrel, "list-denom", "--denom", newDenom, "--supply", fmt.Sprint(devnet.DemoBalance),
		"--receiver", protocol.FormatAddress(n.Kestrel.ID(), n.sender.Address()), "--minimum-fee", fmt.Sprint(transferFee))
	n.executeGovernance(n.Osprey, "pause", "--denom", getVoucher(pausedDenom))
	n.executeGovernance(n.Osprey, "flow-limit", "--denom", getVoucher(limitedDenom), "--max-inflow", fmt.Sprint(transferAmount+deliveryShare))

	savePayment := func(denom string, channelID, timeoutHeight uint64, expected client.State) *transfer {
		pending := newTransfer(n.Kestrel, timeoutHeight)
		pending.denom = denom
		pending.expectsRefund = expected == client.StateRefunded
		// SignTransfer refuses a denom that the destination would decline.
		pending.signed = mustSucceed(n.Kestrel.SignOperation(n.ctx, n.sender, &protocol.Transfer{
			ChannelID: channelID, TimeoutHeight: timeoutHeight, Payment: protocol.Payment{
				Receiver: pending.receiver, Denom: denom, Amount: protocol.NewAmount(transferAmount), Fee: protocol.NewAmount(transferFee),
			},
		}, 0))
		n.saveTransfer(pending)
		return pending
	}
	withinLimit := savePayment(limitedDenom, orderedChannelID, distantTimeout, client.StateAcknowledged)
	tip, _ := n.getSummary(n.Osprey)
	timeoutHeight := tip.Height() + declinedTimeoutBlocks
	declined := []*transfer{
		savePayment(limitedDenom, orderedChannelID, timeoutHeight, client.StateRefunded),
		savePayment(pausedDenom, 0, timeoutHeight, client.StateRefunded),
		savePayment(newDenom, 0, timeoutHeight, client.StateRefunded),
	}
	require.NoError(t, n.relayer.Start())
	n.waitForState(withinLimit, client.StateCredited)
	for _, saved := range declined {
		n.waitUntil("the packet of "+saved.denom+" is declined", func() bool {
			status := mustSucceed(n.Kestrel.GetStatus(n.ctx, mustSucceed(client.NewReference(saved.signed))))
			require.Equal(t, client.StateSaved, status.State)
			return status.Declined
		})
	}

	n.executeGovernance(n.Osprey, "flow-limit", "--denom", getVoucher(limitedDenom), "--max-inflow", "0")
	// This packet is within the limit and never expires, but it follows a gap in its channel.
	savePayment(limitedDenom, orderedChannelID, distantTimeout, client.StateRefunded)
	n.executeGovernance(n.Osprey, "resume", "--denom", getVoucher(pausedDenom))
	n.executeGovernance(n.Osprey, "list-denom", "--denom", getVoucher(newDenom))
	for _, denom := range []string{limitedDenom, pausedDenom, newDenom} {
		savePayment(denom, 0, distantTimeout, client.StateAcknowledged)
	}
	// Neither change may stop a refund or alter its amount.
	n.executeGovernance(n.Kestrel, "pause", "--denom", pausedDenom)
	n.executeGovernance(n.Kestrel, "fee", "--denom", limitedDenom, "--minimum-fee", "300")
	n.requireSettlement()
	n.requireConsistentHistory()
}

func TestTransfersInFlightSurviveAFreezeOfBothClients(t *testing.T) {
	n := createNetwork(t, useSingleValidators)
	n.startValidators()
	n.saveTransfers(distantTimeout, expiredTimeout)
	for _, ledger := range n.Client.Ledgers() {
		n.executeGovernance(ledger, "freeze")
	}
	require.NoError(t, n.relayer.Start())
	for _, ledger := range n.Client.Ledgers() {
		n.waitForBlocks(ledger, 5)
		require.Equal(t, protocol.CodeClientFrozen, protocol.GetRejectionCode(n.submitTransfer(newTransfer(ledger, distantTimeout))))
		require.EqualValues(t, 2, n.countUnsettledPackets(ledger))
		n.recoverClient(ledger)
		// Each recovery starts an epoch, so batches of three epochs are in flight.
		n.saveTransfer(newTransfer(ledger, distantTimeout))
	}
	n.requireSettlement()
	n.requireConsistentHistory()
}

// executeGovernance proposes, approves and submits an operation, and returns once it is in effect.
func (n *testNetwork) executeGovernance(ledger *client.Ledger, proposeArguments ...string) {
	n.t.Helper()
	paths := n.writeApprovedProposal(n.ListValidators(ledger.ID()), proposeArguments...)
	n.runCommand(0, append([]string{"governance", "submit"}, paths...)...)
}
