package payout

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/devnet"
	"github.com/proofrelay/proofrelay/internal/devnet/devnettest"
	"github.com/proofrelay/proofrelay/payout/store"
	"github.com/proofrelay/proofrelay/protocol"
)

var testCoin = protocol.Coin{Denom: "uusd", Amount: protocol.NewAmount(7)}

const (
	shortValidity  = 3 * time.Second
	initialBalance = 1000
	// payoutTimeout only ends a test that hangs.
	payoutTimeout = 10 * time.Minute
)

// payoutTest pays one withdrawal of testCoin to a new address.
type payoutTest struct {
	Options
	t *testing.T
	// ctx ends after payoutTimeout.
	ctx         context.Context
	storePath   string
	destination *client.Ledger
	receiver    protocol.Address
	withdrawals []Withdrawal
}

func startNetwork(t *testing.T, edits ...func(*devnet.Options)) *devnettest.Network {
	t.Parallel()
	return devnettest.Start(t, append(edits, func(options *devnet.Options) {
		options.SetValidatorCount(1)
		options.GatewayCount = 2
	})...)
}

func newPayoutTest(t *testing.T, network *devnettest.Network, destination *client.Ledger) *payoutTest {
	ctx, cancel := context.WithTimeout(t.Context(), payoutTimeout)
	t.Cleanup(cancel)
	p := &payoutTest{t: t, ctx: ctx, destination: destination, receiver: protocol.GeneratePrivateKey().Address()}
	p.withdrawals = []Withdrawal{{ID: "1", Receiver: protocol.FormatAddress(destination.ID(), p.receiver), Coin: testCoin}}
	p.Options = Options{Ledger: network.Kestrel, Key: protocol.GeneratePrivateKey()}
	p.storePath = filepath.Join(t.TempDir(), "store")
	p.fundSender(network, initialBalance)
	return p
}

func (p *payoutTest) fundSender(network *devnettest.Network, amount uint64) {
	funding, err := p.Ledger.SignSend(p.ctx, network.LoadAccount(p.t, "alice"), client.PaymentRequest{
		Receiver: protocol.FormatAddress(p.Ledger.ID(), p.Key.Address()), Denom: testCoin.Denom, Amount: protocol.NewAmount(amount),
	})
	require.NoError(p.t, err)
	require.True(p.t, p.executeTransaction(funding))
}

func (p *payoutTest) usePayer(use func(*Payer)) {
	file, err := store.OpenFile(p.storePath)
	require.NoError(p.t, err)
	defer file.Close()
	p.Store = file
	payer, err := Open(p.Options)
	require.NoError(p.t, err)
	use(payer)
}

func (p *payoutTest) payWithdrawals() (entries []*Entry, err error) {
	p.usePayer(func(payer *Payer) { entries, err = payer.Pay(p.ctx, p.withdrawals, nil) })
	return entries, err
}

// signRound is a run that stops between storing and submitting its announcement.
func (p *payoutTest) signRound() (signed, pending protocol.SignedTransaction) {
	p.usePayer(func(payer *Payer) {
		entries, err := payer.loadEntries(p.withdrawals)
		require.NoError(p.t, err)
		for err = client.ErrUnavailable; errors.Is(err, client.ErrUnavailable); {
			_, pending, err = payer.signAndStore(p.ctx, entries)
		}
		require.NoError(p.t, err)
		signed = entries[0].Transaction
	})
	return signed, pending
}

// signWithoutSubmitting is a run whose payment an endpoint withholds.
func (p *payoutTest) signWithoutSubmitting() protocol.SignedTransaction {
	signed, pending := p.signRound()
	if pending != nil {
		p.executeTransaction(pending)
	}
	return signed
}

// executeTransaction reports whether signed executed. On a slow machine its window can end first.
func (p *payoutTest) executeTransaction(signed protocol.SignedTransaction) bool {
	reference, err := client.NewReference(signed)
	require.NoError(p.t, err)
	_, err = p.Ledger.Submit(p.ctx, signed)
	require.NoError(p.t, err)
	status, err := p.Ledger.Wait(p.ctx, reference, client.WaitOptions{})
	require.NoError(p.t, err)
	return status.State == client.StateExecuted
}

// waitForNextWindow returns once every transaction so far has expired.
func (p *payoutTest) waitForNextWindow() {
	tip, err := p.Ledger.GetTip(p.ctx)
	require.NoError(p.t, err)
	_, err = p.Ledger.WaitForBlock(p.ctx, p.Ledger.ComputeWindowEnd(tip.Height()+1, p.Window))
	require.NoError(p.t, err)
}

func (p *payoutTest) runToState(expected State) *Entry {
	entries, err := p.payWithdrawals()
	require.NoError(p.t, err)
	require.Equal(p.t, expected, entries[0].State, entries[0].Failure)
	return entries[0]
}

func (p *payoutTest) requirePaymentCount(expectedCount uint64) {
	balances, err := p.destination.GetBalances(p.ctx, p.receiver)
	require.NoError(p.t, err)
	require.Len(p.t, balances.Coins, 1)
	require.Equal(p.t, protocol.NewAmount(7*expectedCount), balances.Coins[0].Amount)
}

func TestDelayedTransactionOfALostStorePaysOnce(t *testing.T) {
	t.Parallel()
	t.Run("version 2 waits for the next window", func(t *testing.T) { testDelayedTransaction(t, protocol.Version2, 4*shortValidity) })
	t.Run("version 3 waits for its expiry", func(t *testing.T) { testDelayedTransaction(t, protocol.Version3, 4*shortValidity) })
}

func testDelayedTransaction(t *testing.T, version protocol.Version, validity time.Duration) {
	network := startNetwork(t, func(options *devnet.Options) { options.GenesisVersion = version })
	for _, destination := range network.Client.Ledgers() {
		t.Run("to "+destination.ID(), func(t *testing.T) {
			t.Parallel()
			p := newPayoutTest(t, network, destination)
			p.Window.Validity = validity
			delayed := p.signWithoutSubmitting()
			require.NoError(t, os.Remove(p.storePath))
			tip, err := network.Osprey.GetTip(t.Context())
			require.NoError(t, err)
			_, err = network.Osprey.WaitForBlock(t.Context(), tip.Height()+2)
			require.NoError(t, err)
			paidID := p.runToState(StatePaid).TransactionID

			rejections, err := p.Ledger.Submit(t.Context(), delayed)
			require.NoError(t, err)
			if delayed.ID() != paidID {
				require.Equal(t, protocol.CodeExpired, protocol.GetRejectionCode(rejections[0]))
			}
			p.requirePaymentCount(1)
		})
	}
}

func TestPayersSignTheSameBytesWithinAWindow(t *testing.T) {
	network := startNetwork(t, func(options *devnet.Options) { options.GenesisVersion = protocol.Version2 })
	for _, destination := range network.Client.Ledgers() {
		p := newPayoutTest(t, network, destination)
		signWithNewPayer := func() (startHeight uint64, signed protocol.SignedTransaction) {
			tip, err := network.Osprey.GetTip(t.Context())
			require.NoError(t, err)
			_, err = network.Osprey.WaitForBlock(t.Context(), tip.Height()+2)
			require.NoError(t, err)
			p.usePayer(func(payer *Payer) {
				var window *client.SigningWindow
				for err = client.ErrUnavailable; errors.Is(err, client.ErrUnavailable); {
					window, err = p.Ledger.GetSigningWindow(t.Context(), p.Window)
				}
				require.NoError(t, err)
				entry := &Entry{Withdrawal: p.withdrawals[0], State: StateUnsigned}
				require.NoError(t, payer.signEntries(t.Context(), window, []*Entry{entry}))
				startHeight, signed = window.StartHeight, entry.Transaction
			})
			return startHeight, signed
		}
		firstHeight, first := signWithNewPayer()
		secondHeight, second := signWithNewPayer()
		if firstHeight != secondHeight {
			first = second
			_, second = signWithNewPayer()
		}
		require.NotEmpty(t, first)
		require.Equal(t, first, second)
	}
}

func TestInterruptedRunsPayOnce(t *testing.T) {
	network := startNetwork(t)

	t.Run("transaction that expired unsubmitted", func(t *testing.T) {
		t.Parallel()
		p := newPayoutTest(t, network, network.Kestrel)
		p.Window.Validity = shortValidity
		expired := p.signWithoutSubmitting()
		backup, err := os.ReadFile(p.storePath)
		require.NoError(t, err)
		p.waitForNextWindow()
		replacementID := p.runToState(StatePaid).TransactionID
		require.NotEqual(t, expired.ID(), replacementID)

		// The backup proves that its own transaction failed, and lacks the replacement.
		p.waitForNextWindow()
		require.NoError(t, os.WriteFile(p.storePath, backup, 0o600))
		require.Equal(t, replacementID, p.runToState(StatePaid).TransactionID)
		p.requirePaymentCount(1)
	})

	t.Run("lost store and a rewritten row", func(t *testing.T) {
		t.Parallel()
		p := newPayoutTest(t, network, network.Osprey)
		p.withdrawals[0].Memo = "004217"
		paid := p.runToState(StatePaid)
		p.withdrawals[0].Memo = "4217"
		for range 2 {
			_, err := p.payWithdrawals()
			require.ErrorIs(t, err, ErrReusedID)
			require.ErrorContains(t, err, `memo "004217"`)
			require.NoError(t, os.Remove(p.storePath))
		}
		p.withdrawals[0].ID = "2"
		_, err := p.payWithdrawals()
		require.ErrorIs(t, err, ErrUnattributedPayment)
		p.requirePaymentCount(1)

		// One confirmation lasts, and does not cover the ID of the earlier payment.
		p.AllowRepeats = true
		p.runToState(StatePaid)
		p.AllowRepeats = false
		p.withdrawals[0].ID = "3"
		p.runToState(StatePaid)
		p.withdrawals[0] = paid.Withdrawal
		require.Equal(t, paid.TransactionID, p.runToState(StatePaid).TransactionID)
		p.requirePaymentCount(3)
	})

	t.Run("superseded payer", func(t *testing.T) {
		t.Parallel()
		p := newPayoutTest(t, network, network.Kestrel)
		p.usePayer(func(first *Payer) {
			_, err := Open(p.Options)
			require.NoError(t, err)
			_, err = first.Pay(t.Context(), p.withdrawals, nil)
			require.ErrorIs(t, err, ErrSuperseded)

			p.Key = protocol.GeneratePrivateKey()
			_, err = Open(p.Options)
			require.ErrorContains(t, err, "store belongs to sender")
			require.NoError(t, p.Store.Update(func(tx store.Transaction) error {
				return metadataTable.Put(tx, metadataKey, metadata{Version: formatVersion + 1})
			}))
			_, err = Open(p.Options)
			require.ErrorContains(t, err, "format version 2")
		})
	})
}

func TestRefundedWithdrawalIsSignedAgainOnlyUpToTheLimit(t *testing.T) {
	network := startNetwork(t)
	relayer := network.ListProcesses(devnet.RoleRelayer)[0]
	p := newPayoutTest(t, network, network.Osprey)
	p.Window = client.WindowOptions{Validity: shortValidity, Timeout: time.Second}
	p.MaxRefundRetries = 1
	var expectedIDs []protocol.Hash
	for range 2 {
		require.NoError(t, relayer.Kill())
		entry := new(Entry)
		p.usePayer(func(payer *Payer) {
			for entry.State != StateSaved || slices.Contains(expectedIDs, entry.TransactionID) {
				entries, err := payer.RunRound(t.Context(), p.withdrawals)
				require.Len(t, entries, 1, err)
				entry = entries[0]
			}
		})
		expectedIDs = append(expectedIDs, entry.TransactionID)
		reference := client.Reference{ID: entry.TransactionID}
		status, err := p.Ledger.GetStatus(t.Context(), reference)
		require.NoError(t, err)
		_, err = network.Osprey.WaitForBlock(t.Context(), status.Packet.TimeoutHeight)
		require.NoError(t, err)
		require.NoError(t, relayer.Start())
		_, err = p.Ledger.Wait(t.Context(), reference, client.WaitOptions{})
		require.NoError(t, err)
	}
	for range 2 {
		require.Equal(t, expectedIDs, p.runToState(StateRefunded).RefundedIDs)
	}
	require.NoError(t, os.Remove(p.storePath))
	require.Equal(t, expectedIDs, p.runToState(StateRefunded).RefundedIDs)
}

func TestVersion1LedgerIsRefused(t *testing.T) {
	network := startNetwork(t, func(options *devnet.Options) { options.GenesisVersion = protocol.Version1 })
	p := newPayoutTest(t, network, network.Kestrel)
	p.SkipHistory = true
	entries, err := p.payWithdrawals()
	require.Equal(t, protocol.CodeUpgradePending, protocol.GetRejectionCode(err))
	require.Nil(t, entries)
}
