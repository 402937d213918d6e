package payout

import (
	"context"
	"crypto"
	"errors"
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/devnet"
	"github.com/proofrelay/proofrelay/internal/devnet/devnettest"
	"github.com/proofrelay/proofrelay/internal/migrate"
	"github.com/proofrelay/proofrelay/payout/store"
	"github.com/proofrelay/proofrelay/protocol"
)

const (
	initialBalance = 1000
	paymentFee     = 2 * devnet.DefaultMinimumFee
	// payoutTimeout only ends a test that hangs.
	payoutTimeout = 5 * time.Minute
)

// payoutTest pays from a new account on Kestrel that has initialBalance uusd.
type payoutTest struct {
	Options
	t       *testing.T
	ctx     context.Context
	network *devnettest.Network
}

func startPayoutTest(t *testing.T, edits ...func(*devnet.Options)) *payoutTest {
	t.Parallel()
	network := devnettest.Start(t, append(edits, func(options *devnet.Options) { options.SetValidatorCount(1) })...)
	ctx, cancel := context.WithTimeout(t.Context(), payoutTimeout)
	t.Cleanup(cancel)
	p := &payoutTest{t: t, ctx: ctx, network: network, Options: Options{Ledger: network.Kestrel, Key: protocol.GeneratePrivateKey()}}
	p.fundSender(initialBalance, "uusd")
	return p
}

func (p *payoutTest) fundSender(amount uint64, denom string) {
	funding, err := p.Ledger.SignSend(p.ctx, p.network.LoadAccount(p.t, "alice"), client.PaymentRequest{
		Receiver: protocol.FormatAddress("kestrel", p.Key.Address()), Denom: denom, Amount: protocol.NewAmount(amount),
	})
	require.NoError(p.t, err)
	_, err = p.Ledger.SubmitAndWait(p.ctx, funding, client.WaitOptions{})
	require.NoError(p.t, err)
}

func newWithdrawal(id, ledgerID string, amount uint64) Withdrawal {
	coin := protocol.Coin{Denom: "uusd", Amount: protocol.NewAmount(amount)}
	return Withdrawal{ID: id, Receiver: protocol.FormatAddress(ledgerID, protocol.Address{1}), Coin: coin}
}

// openPayer uses a new store, unless p has one.
func (p *payoutTest) openPayer() *Payer {
	options := p.Options
	if options.Store == nil {
		file, err := store.OpenFile(filepath.Join(p.t.TempDir(), "store"))
		require.NoError(p.t, err)
		p.t.Cleanup(func() { require.NoError(p.t, file.Close()) })
		options.Store = file
	}
	payer, err := Open(options)
	require.NoError(p.t, err)
	return payer
}

func (p *payoutTest) requireState(payer *Payer, expected State, withdrawals ...Withdrawal) []*Entry {
	p.t.Helper()
	entries, err := payer.Pay(p.ctx, withdrawals, nil)
	require.NoError(p.t, err)
	require.NoError(p.t, summarizeFailures(entries))
	require.Len(p.t, selectEntries(entries, expected), len(withdrawals))
	return entries
}

// runToState runs rounds until the first of withdrawals has the expected state.
func (p *payoutTest) runToState(payer *Payer, expected State, withdrawals ...Withdrawal) []*Entry {
	for {
		entries, err := payer.RunRound(p.ctx, withdrawals)
		require.NotEmpty(p.t, entries, err)
		require.NoError(p.t, entries[0].Failure)
		if entries[0].State == expected {
			return entries
		}
	}
}

// requireSpent checks the sender's balance, which also shows a transfer in flight.
func (p *payoutTest) requireSpent(expected uint64) {
	p.t.Helper()
	balances, err := p.network.Kestrel.GetBalances(p.ctx, p.Key.Address())
	require.NoError(p.t, err)
	require.Equal(p.t, protocol.NewAmount(initialBalance-expected), balances.GetAmount("uusd"))
}

// externalSigner hides the type of a key, as a hardware security module does.
type externalSigner struct{ crypto.Signer }

func TestLostStoreRepeatsNoPayment(t *testing.T) {
	p := startPayoutTest(t)
	key := p.Key
	p.Key, p.Signer = protocol.PrivateKey{}, externalSigner{key.Signer()}
	withdrawals := []Withdrawal{newWithdrawal("1", "kestrel", 1), newWithdrawal("2", "osprey", 10)}
	first := p.requireState(p.openPayer(), StatePaid, withdrawals...)
	p.Key, p.Signer = key, nil
	for index, entry := range p.requireState(p.openPayer(), StatePaid, withdrawals...) {
		require.Equal(t, first[index].TransactionID, entry.TransactionID)
	}

	for _, edit := range []func(*Withdrawal){
		func(w *Withdrawal) { w.Amount = protocol.NewAmount(2) },
		func(w *Withdrawal) { w.Denom = "ukes" },
		func(w *Withdrawal) { w.Memo = "changed" },
		func(w *Withdrawal) { w.Receiver = withdrawals[1].Receiver },
	} {
		changed := withdrawals[0]
		edit(&changed)
		entries, err := p.openPayer().Pay(p.ctx, []Withdrawal{newWithdrawal("new", "kestrel", 100), changed}, nil)
		require.ErrorIs(t, err, ErrReusedID)
		require.ErrorContains(t, err, first[0].TransactionID.String())
		require.Nil(t, entries)
	}
	p.requireSpent(11 + 2*paymentFee)
}

func TestConcurrentStoresPayOneVersionOfEachWithdrawal(t *testing.T) {
	const payerCount = 3
	p := startPayoutTest(t)
	// Each payer has passed its checks before any submits.
	var checked, group errgroup.Group
	barriers := make([]chan struct{}, payerCount)
	for index := range barriers {
		barriers[index] = make(chan struct{})
		checked.Go(func() error { <-barriers[index]; return nil })
	}
	results := make([][]*Entry, payerCount)
	for index := range payerCount {
		payer, isFirstReport := p.openPayer(), true
		group.Go(func() (err error) {
			withdrawals := []Withdrawal{newWithdrawal("same", "osprey", 100), newWithdrawal("changed", "kestrel", uint64(index+1))}
			results[index], err = payer.Pay(p.ctx, withdrawals, func(entries []*Entry, _ error) {
				if isFirstReport && entries != nil {
					isFirstReport = false
					close(barriers[index])
					_ = checked.Wait()
				}
			})
			return err
		})
	}
	require.NoError(t, group.Wait())
	var paidAmounts []uint64
	for index, entries := range results {
		require.Equal(t, StatePaid, entries[0].State)
		require.Equal(t, results[0][0].TransactionID, entries[0].TransactionID)
		if entries[1].State == StatePaid {
			paidAmounts = append(paidAmounts, uint64(index+1))
		} else {
			require.ErrorIs(t, entries[1].Failure, ErrReusedID)
		}
	}
	require.Len(t, paidAmounts, 1)
	p.requireSpent(100 + paidAmounts[0] + 2*paymentFee)
}

func TestWithheldTransactionCannotPayAChangedWithdrawalAgain(t *testing.T) {
	p := startPayoutTest(t)
	original := newWithdrawal("1", "kestrel", 1)
	withheld, err := p.Ledger.SignSend(p.ctx, p.Key,
		client.PaymentRequest{ID: original.ID, Receiver: original.Receiver, Denom: original.Denom, Amount: original.Amount})
	require.NoError(t, err)
	p.requireState(p.openPayer(), StatePaid, newWithdrawal("1", "kestrel", 10))
	rejections, err := p.Ledger.Submit(p.ctx, withheld)
	require.NoError(t, err)
	require.Equal(t, protocol.CodePaymentIDUsed, protocol.GetRejectionCode(rejections[0]))
	p.requireSpent(10 + paymentFee)
}

func TestRefundAndCancellationAreFinal(t *testing.T) {
	p := startPayoutTest(t)
	_, err := p.Ledger.CancelPayment(p.ctx, p.Key.Signer(), client.CancelRequest{ID: "cancelled", FeeDenom: "uusd"})
	require.NoError(t, err)
	p.requireState(p.openPayer(), StateCancelled, newWithdrawal("cancelled", "kestrel", 100))

	relayer := p.network.ListProcesses(devnet.RoleRelayer)[0]
	require.NoError(t, relayer.Kill())
	p.Window.Timeout = 3 * time.Second
	payer, withdrawal := p.openPayer(), newWithdrawal("refunded", "osprey", 100)
	saved := p.runToState(payer, StateSaved, withdrawal)[0]
	status, err := p.Ledger.GetStatus(p.ctx, client.Reference{ID: saved.TransactionID})
	require.NoError(t, err)
	_, err = p.network.Osprey.WaitForBlock(p.ctx, status.Packet.TimeoutHeight)
	require.NoError(t, err)
	require.NoError(t, relayer.Start())
	p.runToState(payer, StateRefunded, withdrawal)
	require.Equal(t, saved.TransactionID, p.requireState(p.openPayer(), StateRefunded, withdrawal)[0].TransactionID)
	deliveryShare, _ := protocol.SplitFee(protocol.NewAmount(paymentFee))
	balances, err := p.Ledger.GetBalances(p.ctx, p.Key.Address())
	require.NoError(t, err)
	expected, _ := protocol.NewAmount(initialBalance - 2*paymentFee).Add(deliveryShare)
	require.Equal(t, expected, balances.GetAmount("uusd"))
}

func TestPaymentUnderTheExactSpellingCounts(t *testing.T) {
	p := startPayoutTest(t)
	p.NormalizeID = strings.ToLower
	withdrawal := newWithdrawal("W-1", "osprey", 1)
	request := client.PaymentRequest{ID: withdrawal.ID, Receiver: withdrawal.Receiver, Denom: withdrawal.Denom, Amount: withdrawal.Amount}
	status, err := p.Ledger.Pay(p.ctx, p.Key.Signer(), client.TransferRequest{PaymentRequest: request}, client.WaitOptions{Until: client.StateSaved})
	require.NoError(t, err)
	require.Equal(t, status.ID, p.requireState(p.openPayer(), StatePaid, withdrawal)[0].TransactionID)
	p.requireSpent(1 + paymentFee)
}

func TestOutageOfOneIDDoesNotHideThatAnotherIsUsed(t *testing.T) {
	p := startPayoutTest(t)
	pending, paid := newWithdrawal("pending", "kestrel", 1), newWithdrawal("paid", "kestrel", 10)
	p.requireState(p.openPayer(), StatePaid, paid)

	// An earlier release has signed a transaction that can still execute.
	payer := p.openPayer()
	payer.earlier[0].lastHeight, payer.earlier[0].hasLastHeight = 1, true
	withheld, err := p.Ledger.SignSend(p.ctx, p.Key, client.PaymentRequest{Receiver: pending.Receiver, Denom: pending.Denom, Amount: pending.Amount})
	require.NoError(t, err)
	ids, err := migrate.LoadDistinctIDs(payer.options.Store, payer.options.NormalizeID)
	require.NoError(t, err)
	record := migrate.Record{Withdrawal: migrate.Withdrawal(pending), State: migrate.StateSigned, Transaction: withheld}
	require.NoError(t, migrate.ImportJournal(payer.options.Store, ids, []migrate.Entry{{Record: record}}))

	_, err = payer.CheckUnusedIDs(p.ctx, []string{pending.ID})
	require.ErrorIs(t, err, client.ErrUnavailable)
	_, err = payer.CheckUnusedIDs(p.ctx, []string{pending.ID, paid.ID})
	require.ErrorIs(t, err, ErrReusedID)
	require.NotErrorIs(t, err, client.ErrUnavailable)
}

func TestRefusedSignaturesAreNotSubmitted(t *testing.T) {
	p := startPayoutTest(t)
	refusal := errors.New("refused")
	p.CheckUnpaid = func(_ context.Context, entries []*Entry) error {
		if entries[0].State == StateSigned {
			return refusal
		}
		return nil
	}
	entries, err := p.openPayer().Pay(p.ctx, []Withdrawal{newWithdrawal("1", "kestrel", 1)}, nil)
	require.ErrorIs(t, err, refusal)
	require.Equal(t, StateUnsigned, entries[0].State)
	p.CheckUnpaid = nil
	p.requireState(p.openPayer(), StatePaid, newWithdrawal("1", "kestrel", 10))
	p.requireSpent(10 + paymentFee)
}

func TestStoreOfAnotherSenderOrLedgerIsRefused(t *testing.T) {
	p := startPayoutTest(t)
	p.Store = p.openPayer().options.Store
	for _, options := range []Options{
		{Ledger: p.network.Osprey, Key: p.Key, Store: p.Store},
		{Ledger: p.Ledger, Key: protocol.GeneratePrivateKey(), Store: p.Store},
		{Ledger: devnettest.Create(t).Kestrel, Key: p.Key, Store: p.Store},
	} {
		_, err := Open(options)
		require.ErrorContains(t, err, "store belongs to sender kestrel1")
	}
	p.openPayer()
}

func TestLedgerBeforeVersion4IsRefused(t *testing.T) {
	p := startPayoutTest(t, func(options *devnet.Options) { options.GenesisVersion = protocol.Version3 })
	withdrawals := []Withdrawal{newWithdrawal("1", "kestrel", 1)}
	_, err := p.openPayer().Pay(p.ctx, withdrawals, nil)
	require.ErrorIs(t, err, ErrUpgradeRequired)
	entries, err := p.openPayer().RunRound(p.ctx, withdrawals)
	require.ErrorIs(t, err, ErrUpgradeRequired)
	require.Equal(t, StateUnsigned, entries[0].State)
	p.requireSpent(0)
}

func TestUnpayableBacklogDoesNotBlockOtherWithdrawals(t *testing.T) {
	p := startPayoutTest(t)
	p.fundSender(1_000_000, "uwbtc")
	p.executeProposal("kestrel", "pause --denom uwbtc")
	withdrawals := []Withdrawal{newWithdrawal("funded", "kestrel", 1)}
	for index := range 3000 {
		// These are underfunded, unfunded, unlisted and paused.
		withdrawal := newWithdrawal(fmt.Sprint(index), "kestrel", 2*initialBalance)
		if withdrawal.Denom = []string{"uusd", "ukes", "ueur", "uwbtc"}[index%4]; withdrawal.Denom == "uwbtc" {
			withdrawal.Receiver, withdrawal.Amount = protocol.FormatAddress("osprey", protocol.Address{1}), protocol.NewAmount(1)
		}
		withdrawals = append(withdrawals, withdrawal)
	}
	payer := p.openPayer()
	for _, entry := range p.runToState(payer, StatePaid, withdrawals...)[1:] {
		require.Equal(t, StateUnsigned, entry.State)
		require.Error(t, entry.Failure)
	}
	p.fundSender(2*initialBalance, "uusd")
	p.runToState(payer, StatePaid, withdrawals[1:]...)
}
