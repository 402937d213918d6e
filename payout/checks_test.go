package payout

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/devnet"
	"github.com/proofrelay/proofrelay/protocol"
)

// checkList ends Pay after its checks, and returns the code of their refusal.
func (p *payoutTest) checkList(payer *Payer, withdrawals ...Withdrawal) protocol.Code {
	ctx, cancel := context.WithCancel(p.ctx)
	defer cancel()
	_, err := payer.Pay(ctx, withdrawals, func(entries []*Entry, _ error) {
		if entries != nil {
			cancel()
		}
	})
	code := protocol.GetRejectionCode(err)
	if code == "" {
		require.ErrorIs(p.t, err, context.Canceled)
	}
	return code
}

func TestBalanceCheckCountsEachWithdrawalOnce(t *testing.T) {
	p := startPayoutTest(t)
	first, second := newWithdrawal("1", "kestrel", 600), newWithdrawal("2", "kestrel", initialBalance-600-2*paymentFee)
	require.Equal(t, protocol.CodeInsufficientFunds, p.checkList(p.openPayer(), first, newWithdrawal("2", "kestrel", initialBalance-600-2*paymentFee+1)))

	// Another payer pays the first withdrawal between this one's lookup and its query of the balance.
	other := p.openPayer()
	p.CheckUnpaid = func(context.Context, []*Entry) error {
		p.requireState(other, StatePaid, first)
		return nil
	}
	p.requireState(p.openPayer(), StatePaid, first, second)
	p.requireSpent(initialBalance)
}

func TestFlowLimitCheckCountsTransfersInFlightOnce(t *testing.T) {
	p := startPayoutTest(t)
	p.executeProposal("osprey", "flow-limit --denom kestrel/uusd --max-inflow 100")
	relayer := p.network.ListProcesses(devnet.RoleRelayer)[0]
	require.NoError(t, relayer.Kill())
	payer, inFlight := p.openPayer(), newWithdrawal("1", "osprey", 60)
	saved := p.runToState(payer, StateSaved, inFlight)[0]
	// Each transfer also brings a delivery share of 2.
	excessive, permitted := newWithdrawal("2", "osprey", 37), newWithdrawal("2", "osprey", 36)
	require.ErrorContains(t, p.runToState(payer, StateSaved, inFlight, excessive)[1].Failure, "only 38 uusd of the inflow quota")
	require.Equal(t, protocol.CodeFlowLimitExceeded, p.checkList(payer, inFlight, excessive))
	require.Equal(t, protocol.CodeFlowLimitExceeded, p.checkList(payer, excessive), "the store has the unlisted transfer")

	// The store does not know that the quota already lacks the first transfer.
	require.NoError(t, relayer.Start())
	_, err := p.Ledger.Wait(p.ctx, client.Reference{ID: saved.TransactionID}, client.WaitOptions{})
	require.NoError(t, err)
	p.requireState(payer, StatePaid, permitted)
	unlisted, err := payer.scanUnlistedTransfers(nil)
	require.NoError(t, err)
	require.Empty(t, unlisted, "a later run would look these up again")
}

func (p *payoutTest) executeProposal(ledgerID, arguments string) {
	proposal, approval := filepath.Join(p.t.TempDir(), "proposal.toml"), filepath.Join(p.t.TempDir(), "approval")
	keyPath := filepath.Join(p.network.Directory, ledgerID, "validator", "0", "validator.key")
	for _, command := range [][]string{
		append(strings.Fields("propose "+arguments), "--ledger", ledgerID, "--output", proposal),
		{"approve", proposal, "--key", keyPath, "--output", approval},
		{"submit", proposal, approval},
	} {
		command = append([]string{"--network", p.network.NetworkPath(), "governance"}, command...)
		output, err := exec.CommandContext(p.ctx, p.network.Executable, command...).CombinedOutput()
		require.NoError(p.t, err, "%s", output)
	}
}

type eventDenyingTransport struct{ http.RoundTripper }

func (d eventDenyingTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if !strings.HasSuffix(request.URL.Path, "/GetPaymentEvents") {
		return d.RoundTripper.RoundTrip(request)
	}
	recorder := httptest.NewRecorder()
	err := connect.NewErrorWriter().Write(recorder, request, connect.NewError(connect.CodeNotFound, errors.New("pruned")))
	return recorder.Result(), err
}

func TestUsedIDWithoutItsBlockDoesNotBlockOtherWithdrawals(t *testing.T) {
	p := startPayoutTest(t)
	unproven := newWithdrawal("1", "kestrel", 1)
	p.requireState(p.openPayer(), StatePaid, unproven)
	// The SDK keeps waiting for the events of a recent block.
	tip, err := p.Ledger.GetTip(p.ctx)
	require.NoError(t, err)
	_, err = p.Ledger.WaitForBlock(p.ctx, tip.Height()+3)
	require.NoError(t, err)
	p.wrapTransport(func(honest http.RoundTripper) http.RoundTripper { return eventDenyingTransport{honest} })
	entries, err := p.openPayer().RunRound(p.ctx, []Withdrawal{unproven, newWithdrawal("2", "kestrel", 10)})
	require.NotEmpty(t, entries, err)
	require.ErrorIs(t, entries[0].Failure, client.ErrPaymentUnproven)
	require.Equal(t, []State{StateUnsigned, StateSigned}, []State{entries[0].State, entries[1].State})

	entries, err = p.openPayer().Pay(p.ctx, []Withdrawal{unproven}, func(_ []*Entry, outage error) { require.NoError(t, outage) })
	require.NoError(t, err)
	require.ErrorIs(t, entries[0].Failure, client.ErrPaymentUnproven)
	require.Empty(t, p.checkList(p.openPayer(), unproven, newWithdrawal("3", "kestrel", 100)))
}

func TestUsedIDWithoutItsBlockOnTheOtherLedgerFailsOnlyItsWithdrawal(t *testing.T) {
	p := startPayoutTest(t)
	p.Key, p.BothLedgers = p.network.LoadAccount(t, "alice"), true
	cancel, err := p.network.Osprey.CancelPayment(p.ctx, p.Key.Signer(), client.CancelRequest{ID: "1", FeeDenom: "uosp"})
	require.NoError(t, err)
	_, err = p.network.Osprey.WaitForBlock(p.ctx, cancel.Included.Height+3)
	require.NoError(t, err)
	p.wrapTransport(func(honest http.RoundTripper) http.RoundTripper { return eventDenyingTransport{honest} })
	entries, err := p.openPayer().RunRound(p.ctx, []Withdrawal{newWithdrawal("1", "kestrel", 1), newWithdrawal("2", "kestrel", 10)})
	require.NotEmpty(t, entries, err)
	require.ErrorIs(t, entries[0].Failure, client.ErrPaymentUnproven)
	require.NoError(t, entries[1].Failure)
	require.Equal(t, []State{StateUnsigned, StateSigned}, []State{entries[0].State, entries[1].State})
}

// wrapTransport replaces the paying ledger by that of a client whose requests pass through wrap.
func (p *payoutTest) wrapTransport(wrap func(http.RoundTripper) http.RoundTripper) {
	config, err := client.LoadNetwork(p.network.NetworkPath())
	require.NoError(p.t, err)
	opened, err := client.New(config, client.WithTransportWrapper(wrap))
	require.NoError(p.t, err)
	p.t.Cleanup(opened.Close)
	p.Ledger = opened.Ledgers()[0]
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
	p := startPayoutTest(t)
	var isRestored atomic.Bool
	p.wrapTransport(func(honest http.RoundTripper) http.RoundTripper { return outageTransport{honest, &isRestored} })
	_, err := p.openPayer().Pay(p.ctx, []Withdrawal{newWithdrawal("1", "kestrel", 1)}, func([]*Entry, error) { isRestored.Store(true) })
	require.NoError(t, err)
	p.requireSpent(1 + paymentFee)
}

func TestEachPrunedRowNamesItsOwnPaymentID(t *testing.T) {
	p := startPayoutTest(t)
	withdrawals := []Withdrawal{newWithdrawal("1", "kestrel", 1), newWithdrawal("2", "kestrel", 10)}
	p.requireState(p.openPayer(), StatePaid, withdrawals...)
	tip, err := p.Ledger.GetTip(p.ctx)
	require.NoError(t, err)
	_, err = p.Ledger.WaitForBlock(p.ctx, tip.Height()+3)
	require.NoError(t, err)
	p.wrapTransport(func(honest http.RoundTripper) http.RoundTripper { return eventDenyingTransport{honest} })
	entries, err := p.openPayer().Pay(p.ctx, withdrawals, nil)
	require.NoError(t, err)
	for _, entry := range entries {
		require.ErrorContains(t, entry.Failure, protocol.DerivePaymentID(entry.ID).String())
	}
}
