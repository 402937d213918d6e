package payout

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/devnet"
	"github.com/proofrelay/proofrelay/protocol"
)

func TestBalanceCheckCountsSignedRowsOnce(t *testing.T) {
	network := startNetwork(t)
	p := newPayoutTest(t, network, network.Kestrel)
	p.Window.Validity = 4 * shortValidity
	p.withdrawals[0].Amount = protocol.NewAmount(600)
	signed := p.signWithoutSubmitting()
	p.withdrawals = append(p.withdrawals, p.withdrawals[0])
	p.withdrawals[1].ID = "2"
	_, err := p.payWithdrawals()
	require.Equal(t, protocol.CodeInsufficientFunds, protocol.GetRejectionCode(err))

	// The store does not know that the balance already lacks the first row.
	p.executeTransaction(signed)
	p.withdrawals[1].Amount = protocol.NewAmount(300)
	entries, err := p.payWithdrawals()
	require.NoError(t, err)
	require.Len(t, selectEntries(entries, StatePaid), 2)
}

func TestBalanceCheckCountsExpiredRows(t *testing.T) {
	network := startNetwork(t)
	p := newPayoutTest(t, network, network.Kestrel)
	p.Window.Validity = shortValidity
	p.withdrawals[0].Amount = protocol.NewAmount(600)
	p.withdrawals = append(p.withdrawals, p.withdrawals[0])
	p.withdrawals[1].ID = "2"
	p.signRound()
	p.waitForNextWindow()
	_, err := p.payWithdrawals()
	require.Equal(t, protocol.CodeInsufficientFunds, protocol.GetRejectionCode(err))
}

func TestFlowLimitCheckCountsTransfersInFlightOnce(t *testing.T) {
	network := startNetwork(t)
	executeProposal(t, network, "osprey", "flow-limit --denom kestrel/uusd --max-inflow 100")
	relayer := network.ListProcesses(devnet.RoleRelayer)[0]
	require.NoError(t, relayer.Kill())
	p := newPayoutTest(t, network, network.Osprey)
	p.withdrawals[0].Amount = protocol.NewAmount(60)
	inFlight := new(Entry)
	for inFlight.State != StateSaved {
		inFlight, _ = p.runRound()
		require.NoError(t, inFlight.Failure)
	}
	p.withdrawals = append(p.withdrawals, p.withdrawals[0])
	p.withdrawals[0].ID, p.withdrawals[0].Amount = "2", protocol.NewAmount(39)
	require.ErrorContains(t, p.runCompleteRound().Failure, "only 39 uusd of the inflow quota")
	p.requireFlowLimitRefusal()
	// Another file does not list the first row.
	other := *p
	other.withdrawals = p.withdrawals[:1]
	other.requireFlowLimitRefusal()

	// The store does not know that the quota already lacks the first row.
	require.NoError(t, relayer.Start())
	_, err := p.Ledger.Wait(p.ctx, client.Reference{ID: inFlight.TransactionID}, client.WaitOptions{})
	require.NoError(t, err)
	p.withdrawals[0].Amount = protocol.NewAmount(38)
	other.usePayer(func(payer *Payer) {
		// No endpoint knows this transfer, as after pruning.
		pruned := Entry{Withdrawal: inFlight.Withdrawal, State: StateSaved, TransactionID: protocol.Hash{1}, key: "pruned"}
		pruned.ID, pruned.Amount = pruned.key, protocol.NewAmount(20)
		require.NoError(t, payer.storeEntries([]*Entry{&pruned}))
	})
	require.NoError(t, other.checkWithdrawals())
	other.usePayer(func(payer *Payer) {
		unlisted, err := payer.scanUnlistedTransfers(other.withdrawals)
		require.NoError(t, err)
		require.Empty(t, unlisted, "a later run would query these again")
	})
	p.runToState(StatePaid)
}

// checkWithdrawals ends Pay after its checks, so a list that they accept needs no relayer.
func (p *payoutTest) checkWithdrawals() (err error) {
	ctx, cancel := context.WithCancel(p.ctx)
	defer cancel()
	p.usePayer(func(payer *Payer) {
		_, err = payer.Pay(ctx, p.withdrawals, func(entries []*Entry, _ error) {
			if entries != nil {
				cancel()
			}
		})
	})
	if errors.Is(err, context.Canceled) {
		return nil
	}
	return err
}

func (p *payoutTest) requireFlowLimitRefusal() {
	require.Equal(p.t, protocol.CodeFlowLimitExceeded, protocol.GetRejectionCode(p.checkWithdrawals()))
}

func TestFirstHeightAboveTheTipIsRefused(t *testing.T) {
	network := startNetwork(t)
	p := newPayoutTest(t, network, network.Kestrel)
	p.Window.Validity = shortValidity
	p.runToState(StatePaid)
	require.NoError(t, os.Remove(p.storePath))
	p.waitForNextWindow()
	p.FirstHeight = 1_000_000
	_, err := p.payWithdrawals()
	p.requirePaymentCount(1)
	require.ErrorContains(t, err, "may belong to another ledger")
}

func TestUnpayableBacklogDoesNotBlockOtherWithdrawals(t *testing.T) {
	network := startNetwork(t)
	for name, denom := range map[string]string{"unfunded": "ukes", "unlisted": "ueur"} {
		t.Run(name, func(t *testing.T) {
			p := newPayoutTest(t, network, network.Kestrel)
			p.usePayer(func(payer *Payer) {
				backlog := make([]Withdrawal, payer.getRoundSize()+2*maxUnfundedCount)
				for index := range backlog {
					backlog[index] = p.withdrawals[0]
					backlog[index].ID, backlog[index].Denom = fmt.Sprint("backlog ", index), denom
				}
				ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
				defer cancel()
				for isPaid := false; !isPaid; {
					entries, err := payer.RunRound(ctx, append(backlog, p.withdrawals...))
					require.NotEmpty(t, entries, err)
					require.Zero(t, len(selectEntries(entries[:len(backlog)], StateSigned)))
					isPaid = entries[len(backlog)].State == StatePaid
				}
			})
		})
	}
}

func TestAnnouncementUsesAFundedDenom(t *testing.T) {
	network := startNetwork(t)
	p := newPayoutTest(t, network, network.Kestrel)
	p.withdrawals = append(p.withdrawals, p.withdrawals[0])
	p.withdrawals[0].ID, p.withdrawals[0].Denom = "0", "ukes"
	_, pending := p.signRound()
	announced, err := protocol.DecodeTransaction(pending)
	require.NoError(t, err)
	require.Equal(t, testCoin.Denom, announced.Operation.(*protocol.Send).Denom)
}

type outageTransport struct {
	http.RoundTripper
	isRestored *atomic.Bool
}

func (o outageTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if !o.isRestored.Load() {
		return nil, errors.New("injected outage")
	}
	return o.RoundTripper.RoundTrip(request)
}

func TestCheckWaitsThroughAnOutage(t *testing.T) {
	network := startNetwork(t)
	p := newPayoutTest(t, network, network.Kestrel)
	config, err := client.LoadNetwork(network.NetworkPath())
	require.NoError(t, err)
	var isRestored atomic.Bool
	p.Ledger = openKestrel(t, config, func(honest http.RoundTripper) http.RoundTripper { return outageTransport{honest, &isRestored} })
	p.usePayer(func(payer *Payer) {
		_, err := payer.Pay(t.Context(), p.withdrawals, func([]*Entry, error) { isRestored.Store(true) })
		require.NoError(t, err)
	})
	p.requirePaymentCount(1)
}
