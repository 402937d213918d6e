package payout

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/devnet"
	"github.com/proofrelay/proofrelay/internal/devnet/devnettest"
	"github.com/proofrelay/proofrelay/protocol"
)

var testCoin = protocol.Coin{Denom: "uusd", Amount: protocol.NewAmount(7)}

// payoutTest pays one withdrawal of testCoin to a new address.
type payoutTest struct {
	Options
	t           *testing.T
	destination *client.Ledger
	receiver    protocol.Address
	withdrawals []Withdrawal
}

func startNetwork(t *testing.T, edits ...func(*devnet.Options)) *devnettest.Network {
	return devnettest.Start(t, append(edits, func(options *devnet.Options) {
		options.SetValidatorCount(1)
		options.GatewayCount = 1
	})...)
}

func newPayoutTest(t *testing.T, network *devnettest.Network, destination *client.Ledger) *payoutTest {
	p := &payoutTest{t: t, destination: destination, receiver: protocol.GeneratePrivateKey().Address()}
	p.withdrawals = []Withdrawal{{ID: "1", Receiver: protocol.FormatAddress(destination.ID(), p.receiver), Coin: testCoin}}
	p.Options = Options{
		Ledger:      network.Kestrel,
		Key:         network.LoadAccount(t, "alice"),
		JournalPath: filepath.Join(t.TempDir(), "journal"),
		OnProgress:  func([]*Entry, error) {},
	}
	return p
}

// signWithoutSubmitting is a run that stops between storing and submitting.
func (p *payoutTest) signWithoutSubmitting() protocol.SignedTransaction {
	t := p.t
	stored, err := openJournal(p.JournalPath, p.Ledger.Identity().NetworkID, protocol.FormatAddress(p.Ledger.ID(), p.Key.Address()))
	require.NoError(t, err)
	interrupted := &payer{Options: p.Options, journal: stored}
	interrupted.History = HistoryIgnore
	interrupted.entries, err = stored.loadEntries(p.withdrawals)
	require.NoError(t, err)
	for err = client.ErrUnavailable; errors.Is(err, client.ErrUnavailable); {
		err = interrupted.signAndStore(t.Context())
	}
	require.NoError(t, err)
	_, err = Run(t.Context(), p.withdrawals, p.Options)
	require.ErrorContains(t, err, "another process is using it")
	require.NoError(t, stored.database.Close())
	return interrupted.entries[0].Transaction
}

func (p *payoutTest) waitForExpiry(signed protocol.SignedTransaction) {
	reference, err := client.NewReference(signed)
	require.NoError(p.t, err)
	_, err = p.Ledger.WaitForBlock(p.t.Context(), reference.ValidUntilHeight)
	require.NoError(p.t, err)
}

func (p *payoutTest) runToState(expected State) *Entry {
	entries, err := Run(p.t.Context(), p.withdrawals, p.Options)
	require.NoError(p.t, err)
	require.Equal(p.t, expected, entries[0].State, entries[0].Failure)
	return entries[0]
}

func (p *payoutTest) requireOnePayment() {
	balances, err := p.destination.GetBalances(p.t.Context(), p.receiver)
	require.NoError(p.t, err)
	require.Len(p.t, balances.Coins, 1)
	require.Equal(p.t, testCoin.Amount, balances.Coins[0].Amount)
}

func TestInterruptedRunsPayOnce(t *testing.T) {
	network := startNetwork(t)
	const shortValidity = 3 * time.Second

	for _, destination := range network.Client.Ledgers() {
		t.Run("delayed transaction of a lost journal to "+destination.ID(), func(t *testing.T) {
			t.Parallel()
			p := newPayoutTest(t, network, destination)
			delayed := p.signWithoutSubmitting()
			require.NoError(t, os.Remove(p.JournalPath))
			tip, err := network.Osprey.GetTip(t.Context())
			require.NoError(t, err)
			_, err = network.Osprey.WaitForBlock(t.Context(), tip.Height()+2)
			require.NoError(t, err)
			paid := p.runToState(StatePaid).Transaction

			rejections, err := p.Ledger.Submit(t.Context(), delayed)
			require.NoError(t, err)
			if delayed.ID() != paid.ID() {
				require.Equal(t, protocol.CodeExpired, protocol.GetRejectionCode(rejections[0]))
			}
			p.requireOnePayment()
		})
	}

	t.Run("transaction that expired unsubmitted", func(t *testing.T) {
		t.Parallel()
		p := newPayoutTest(t, network, network.Kestrel)
		p.Window.Validity = shortValidity
		expired := p.signWithoutSubmitting()
		backup, err := os.ReadFile(p.JournalPath)
		require.NoError(t, err)
		p.waitForExpiry(expired)
		replacement := p.runToState(StatePaid).Transaction
		require.NotEqual(t, expired.ID(), replacement.ID())
		p.requireOnePayment()

		// The backup proves that its own transaction failed, and lacks the replacement.
		p.waitForExpiry(replacement)
		require.NoError(t, os.WriteFile(p.JournalPath, backup, 0o600))
		_, err = Run(t.Context(), p.withdrawals, p.Options)
		require.ErrorContains(t, err, "but journal")
		require.NoError(t, os.WriteFile(p.JournalPath, backup, 0o600))
		p.History = HistoryRecover
		require.Equal(t, replacement, p.runToState(StatePaid).Transaction)
		p.requireOnePayment()
	})
}

func TestRefundedRowIsNotRepeated(t *testing.T) {
	network := startNetwork(t)
	relayer := network.ListProcesses(devnet.RoleRelayer)[0]
	require.NoError(t, relayer.Kill())
	p := newPayoutTest(t, network, network.Osprey)
	p.Window = client.WindowOptions{Validity: 3 * time.Second, Timeout: time.Second}
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	p.OnProgress = func(entries []*Entry, _ error) {
		if entries[0].State == StateSaved {
			cancel()
		}
	}
	entries, err := Run(ctx, p.withdrawals, p.Options)
	require.ErrorIs(t, err, context.Canceled)
	signed := entries[0].Transaction
	transaction, err := protocol.DecodeTransaction(signed)
	require.NoError(t, err)
	_, err = network.Osprey.WaitForBlock(t.Context(), transaction.Operation.(*protocol.Transfer).TimeoutHeight)
	require.NoError(t, err)
	require.NoError(t, relayer.Start())

	for range 2 {
		require.Equal(t, signed, p.runToState(StateRefunded).Transaction)
	}
	require.NoError(t, os.Remove(p.JournalPath))
	p.History = HistoryRecover
	require.Equal(t, signed, p.runToState(StateRefunded).Transaction)
}

func TestVersion1LedgerIsRefused(t *testing.T) {
	network := startNetwork(t, func(options *devnet.Options) { options.GenesisVersion = protocol.Version1 })
	p := newPayoutTest(t, network, network.Kestrel)
	p.History = HistoryIgnore
	entries, err := Run(t.Context(), p.withdrawals, p.Options)
	require.Equal(t, protocol.CodeUpgradePending, protocol.GetRejectionCode(err))
	require.Nil(t, entries)
}
