package faults_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/audit"
	"github.com/proofrelay/proofrelay/internal/devnet"
	"github.com/proofrelay/proofrelay/protocol"
)

const (
	transferAmount = 1000
	transferFee    = devnet.DefaultMinimumFee
	deliveryShare  = transferFee / 3

	// A transfer with distantTimeout can only be credited. One with expiredTimeout can only be
	// refunded, and can be saved only while no relayer has updated the source's light client.
	distantTimeout = 1_000_000
	expiredTimeout = 1
)

// transfer pays a native denom of source to an account that receives nothing else.
type transfer struct {
	source        *client.Ledger
	receiver      protocol.Address
	denom         string
	timeoutHeight uint64
	expectsRefund bool
	signed        protocol.SignedTransaction
}

func newTransfer(source *client.Ledger, timeoutHeight uint64) *transfer {
	return &transfer{
		source: source, receiver: protocol.GeneratePrivateKey().Address(), denom: getNativeDenom(source),
		timeoutHeight: timeoutHeight, expectsRefund: timeoutHeight == expiredTimeout,
	}
}

func getNativeDenom(ledger *client.Ledger) string { return ledger.Config().Denoms[0].Name }

func (t *transfer) buildRequest() client.TransferRequest {
	return client.TransferRequest{TimeoutHeight: t.timeoutHeight, PaymentRequest: client.PaymentRequest{
		Receiver: protocol.FormatAddress(t.source.Counterparty().ID(), t.receiver),
		Denom:    t.denom,
		Amount:   protocol.NewAmount(transferAmount),
	}}
}

// submitTransfer returns once pending is saved. It waits through an outage.
func (n *testNetwork) submitTransfer(pending *transfer) (err error) {
	for pending.signed == nil {
		if pending.signed, err = pending.source.SignTransfer(n.ctx, n.sender, pending.buildRequest()); errors.Is(err, client.ErrUnavailable) {
			time.Sleep(pollInterval)
		} else if err != nil {
			return err
		}
	}
	status, err := pending.source.SubmitAndWait(n.ctx, pending.signed, client.WaitOptions{Until: client.StateSaved})
	if err == nil && status.Included.Height == 0 {
		err = fmt.Errorf("transfer %s is %s, expected saved", status.ID, status.State)
	}
	return err
}

func (n *testNetwork) saveTransfer(pending *transfer) {
	n.t.Helper()
	n.transfers = append(n.transfers, pending)
	require.NoError(n.t, n.submitTransfer(pending))
}

func (n *testNetwork) waitForState(saved *transfer, state client.State) *client.Status {
	n.t.Helper()
	status, err := saved.source.Wait(n.ctx, mustSucceed(client.NewReference(saved.signed)), client.WaitOptions{Until: state})
	require.NoError(n.t, err)
	return status
}

// saveTransfersFrom saves one transfer for each pair of a source and a timeout height.
func (n *testNetwork) saveTransfersFrom(sources []*client.Ledger, timeoutHeights ...uint64) {
	n.t.Helper()
	var group errgroup.Group
	for _, source := range sources {
		for _, timeoutHeight := range timeoutHeights {
			pending := newTransfer(source, timeoutHeight)
			n.transfers = append(n.transfers, pending)
			group.Go(func() error { return n.submitTransfer(pending) })
		}
	}
	require.NoError(n.t, group.Wait())
}

// saveTransfers is saveTransfersFrom for both ledgers.
func (n *testNetwork) saveTransfers(timeoutHeights ...uint64) {
	n.t.Helper()
	n.saveTransfersFrom([]*client.Ledger{n.Kestrel, n.Osprey}, timeoutHeights...)
}

// startLoad submits transfers in both directions until stopLoad, which returns once all are saved.
// The caller must not use n.transfers in between.
func (n *testNetwork) startLoad() (stopLoad func()) {
	const maxPendingTransfers = 32
	ctx, cancel := context.WithCancel(n.ctx)
	result := make(chan error, 1)
	go func() {
		var group errgroup.Group
		group.SetLimit(maxPendingTransfers)
		for ; ctx.Err() == nil; time.Sleep(pollInterval) {
			for _, source := range n.Client.Ledgers() {
				pending := newTransfer(source, distantTimeout)
				n.transfers = append(n.transfers, pending)
				group.Go(func() error { return n.submitTransfer(pending) })
			}
		}
		result <- group.Wait()
	}()
	return func() {
		cancel()
		require.NoError(n.t, <-result)
	}
}

func (n *testNetwork) requireBalance(ledger *client.Ledger, address protocol.Address, denom string, expected uint64) {
	n.t.Helper()
	balances, err := ledger.GetBalances(n.ctx, address)
	require.NoError(n.t, err)
	require.Equal(n.t, fmt.Sprint(expected), balances.GetAmount(denom).String(), "%s of %s", denom, protocol.FormatAddress(ledger.ID(), address))
}

func (n *testNetwork) getSupply(ledger *client.Ledger, denom string) protocol.DenomSupply {
	n.t.Helper()
	_, summary := n.getSummary(ledger)
	return summary.Supplies[slices.IndexFunc(summary.Supplies, func(supply protocol.DenomSupply) bool { return supply.Denom == denom })]
}

// countUnsettledPackets counts the packets of the batches in flight, at the verified tip or later.
func (n *testNetwork) countUnsettledPackets(source *client.Ledger) (packetCount uint64) {
	n.t.Helper()
	tip, _ := n.getSummary(source)
	n.waitUntil("a validator reports the tip", func() bool {
		return slices.ContainsFunc(source.Endpoints(), func(endpoint *client.Endpoint) bool {
			status, err := endpoint.Service.GetStatus(n.ctx, connect.NewRequest(new(proofrelayv1.GetStatusRequest)))
			if err != nil {
				return false
			}
			packetCount = status.Msg.GetLivePackets()
			return status.Msg.GetReady() && status.Msg.GetHeight() >= tip.Height()
		})
	})
	return packetCount
}

// requireSettlement waits until no packet is unsettled, and checks every outcome against verified
// state. It needs no history.
func (n *testNetwork) requireSettlement() {
	n.t.Helper()
	for _, source := range n.Client.Ledgers() {
		n.waitUntil(source.ID()+" has settled every packet", func() bool { return n.countUnsettledPackets(source) == 0 })
	}
	for _, source := range n.Client.Ledgers() {
		// A block is at a quorum once two more are finalized, so later reads cannot precede it.
		n.waitForBlocks(source, 2)
		for _, denom := range mustSucceed(source.GetParameters(n.ctx)).Denoms {
			if !strings.Contains(denom.Name, "/") {
				n.requireOutcomes(source, denom.Name)
			}
		}
	}
}

func (n *testNetwork) requireOutcomes(source *client.Ledger, denom string) {
	n.t.Helper()
	voucherDenom := source.Route().ConvertDenom(denom)
	var spent, escrowed uint64
	for _, saved := range n.transfers {
		switch {
		case saved.source != source || saved.denom != denom:
		case saved.expectsRefund:
			n.requireBalance(source.Counterparty(), saved.receiver, voucherDenom, 0)
			spent += transferFee - deliveryShare
		default:
			n.requireBalance(source.Counterparty(), saved.receiver, voucherDenom, transferAmount)
			spent += transferAmount + transferFee
			escrowed += transferAmount + deliveryShare
		}
	}
	n.requireBalance(source, n.sender.Address(), denom, devnet.DemoBalance-spent)
	require.Equal(n.t, protocol.NewAmount(escrowed), n.getSupply(source, denom).Escrowed)
	require.Equal(n.t, protocol.NewAmount(escrowed+n.forkedVouchers[voucherDenom]), n.getSupply(source.Counterparty(), voucherDenom).Total)
}

// requireConsistentHistory audits every block, and checks the status that the SDK reports for each transfer.
// The audit must report exactly one violation for each of expectedViolations, which are substrings.
func (n *testNetwork) requireConsistentHistory(expectedViolations ...string) {
	n.t.Helper()
	report, err := audit.Run(n.ctx, n.Client)
	require.NoError(n.t, err)
	require.Len(n.t, report.Violations, len(expectedViolations))
	for index, expected := range expectedViolations {
		require.Contains(n.t, report.Violations[index].String(), expected)
	}
	require.Equal(n.t, len(n.transfers), report.Ledgers[0].SentPackets+report.Ledgers[1].SentPackets)
	for _, saved := range n.transfers {
		expected := client.StateAcknowledged
		if saved.expectsRefund {
			expected = client.StateRefunded
		}
		reference, err := client.NewReference(saved.signed)
		require.NoError(n.t, err)
		status, err := saved.source.GetStatus(n.ctx, reference)
		require.NoError(n.t, err)
		require.Equal(n.t, expected, status.State)
	}
}
