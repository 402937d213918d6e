package sweeps

import (
	"cmp"
	"context"
	"crypto"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/externalsigner"
	"github.com/proofrelay/proofrelay/internal/custody/custodytest"
	"github.com/proofrelay/proofrelay/internal/custody/database"
	"github.com/proofrelay/proofrelay/internal/custody/deposits"
	"github.com/proofrelay/proofrelay/internal/custody/events"
	"github.com/proofrelay/proofrelay/internal/devnet"
	"github.com/proofrelay/proofrelay/internal/devnet/devnettest"
	"github.com/proofrelay/proofrelay/protocol"
)

const (
	fee = devnet.DefaultMinimumFee
	// depositAmount is worth a sweep, and dustAmount is not.
	depositAmount = 1000 * fee
	dustAmount    = 2 * fee
)

type sweepTest struct {
	*testing.T
	*devnettest.Network
	service *deposits.Service
	sweeper Sweeper
}

func newSweepTest(t *testing.T, network *devnettest.Network, location string) *sweepTest {
	hotKey, coldAddress := protocol.GeneratePrivateKey(), protocol.GeneratePrivateKey().Address()
	s := &sweepTest{T: t, Network: network}
	s.sweeper = Sweeper{
		Ledger: network.Kestrel, Logger: slog.New(slog.NewTextHandler(t.Output(), nil)), HotAddress: hotKey.Address(), Interval: 200 * time.Millisecond,
		Seed: deposits.NewSeed(protocol.GeneratePrivateKey()), HotSigner: hotKey.Signer(), ColdAddress: coldAddress,
	}
	s.openDatabase(location)
	return s
}

func (s *sweepTest) openDatabase(location string) {
	s.sweeper.DB = custodytest.OpenDatabase(s, location, events.Schema, deposits.Schema)
	s.service = &deposits.Service{DB: s.sweeper.DB, Client: s.Client, Seed: s.sweeper.Seed, HotAddress: s.sweeper.HotAddress}
}

func (s *sweepTest) startReplica() (stop func()) {
	scanner, sweeper := s.service.NewScanner(s.Kestrel, s.sweeper.Logger, nil), s.sweeper
	return custodytest.RunLoops(s, scanner.FollowTip, scanner.ScanEarlierBlocks, sweeper.SweepDeposits)
}

func (s *sweepTest) deposit(denom string, amount uint64, receivers ...string) {
	custodytest.PayEach(s, s.Kestrel, s.LoadAccount(s, "alice"), denom, amount, "", receivers...)
}

func (s *sweepTest) getBalance(t require.TestingT, address protocol.Address, denom string) uint64 {
	balances, err := s.Kestrel.GetBalances(s.Context(), address)
	require.NoError(t, err)
	amount, _ := balances.GetAmount(denom).Uint64()
	return amount
}

// sumEvents adds up the amounts of each type of event, and the fees.
func (s *sweepTest) sumEvents(t require.TestingT, denom string) map[string]uint64 {
	page, err := events.ReadPage(s.Context(), s.sweeper.DB, "", 10_000)
	require.NoError(t, err)
	sums := make(map[string]uint64)
	for _, event := range page.Events {
		var payment deposits.Payment
		require.NoError(t, json.Unmarshal(event.Data.(json.RawMessage), &payment))
		if amount, _ := payment.Amount.Uint64(); payment.Denom == denom {
			paidFee, _ := payment.Fee.Uint64()
			sums[event.Type], sums["fee"] = sums[event.Type]+amount, sums["fee"]+paidFee
		}
	}
	return sums
}

// waitUntilSwept waits until the events explain the hot wallet's balances, only unswept is left, and no task remains.
func (s *sweepTest) waitUntilSwept(deposited, unswept map[string]uint64) {
	require.EventuallyWithT(s, func(t *assert.CollectT) {
		for denom, amount := range deposited {
			sums := s.sumEvents(t, denom)
			require.Equal(t, amount, sums[deposits.EventDeposit])
			require.Equal(t, amount-unswept[denom], sums[deposits.EventSweep]+sums["fee"])
			require.Equal(t, sums[deposits.EventSweep], s.getBalance(t, s.sweeper.HotAddress, denom))
		}
		var taskCount int
		require.NoError(t, s.sweeper.DB.Query(s.Context(), database.ScanInto(&taskCount), `SELECT COUNT(*) FROM event_tasks`))
		require.Zero(t, taskCount)
	}, 2*time.Minute, 100*time.Millisecond)
}

func TestOnDevnet(t *testing.T) {
	network := devnettest.Start(t, func(options *devnet.Options) { options.SetValidatorCount(1) })
	t.Run("deposits reach the hot wallet with two replicas and after a lost database", func(t *testing.T) {
		t.Parallel()
		custodytest.RunOnEachDatabase(t, func(t *testing.T, location string) { testDepositSweeps(newSweepTest(t, network, location)) })
	})
	t.Run("the excess reaches the cold address once", func(t *testing.T) {
		t.Parallel()
		testColdSweep(newSweepTest(t, network, filepath.Join(t.TempDir(), "custody.db")))
	})
	t.Run("an excess above the signer's limit is swept in parts", func(t *testing.T) {
		t.Parallel()
		testColdSweepInParts(newSweepTest(t, network, filepath.Join(t.TempDir(), "custody.db")))
	})
}

// limitedSigner refuses an amount above depositAmount.
type limitedSigner struct{ crypto.Signer }

func (s limitedSigner) Sign(random io.Reader, signedBytes []byte, options crypto.SignerOpts) ([]byte, error) {
	message, err := externalsigner.DecodeMessage(signedBytes)
	if err != nil || message.Transaction.Amount.Cmp(protocol.NewAmount(depositAmount)) > 0 {
		return nil, cmp.Or(err, protocol.ErrSignerRefused)
	}
	return s.Signer.Sign(random, signedBytes, options)
}

func testColdSweepInParts(s *sweepTest) {
	s.sweeper.HotSigner = limitedSigner{s.sweeper.HotSigner}
	s.sweeper.MaxHotAmounts = map[string]protocol.Amount{"uusd": {}}
	s.sweeper.SumUnpaid = func(context.Context, string) (map[string]protocol.Amount, uint64, error) { return nil, 0, nil }
	s.deposit("uusd", 3*depositAmount, protocol.FormatAddress("kestrel", s.sweeper.HotAddress))
	custodytest.RunLoops(s, s.sweeper.SweepExcess)
	require.EventuallyWithT(s, func(t *assert.CollectT) {
		require.EqualValues(t, minHotFeeCount*2*fee, s.getBalance(t, s.sweeper.HotAddress, "uusd"), "fees for later withdrawals stay")
	}, time.Minute, 100*time.Millisecond)
}

func testDepositSweeps(s *sweepTest) {
	const customerCount = 50
	registrations := []deposits.Registration{
		{Address: protocol.FormatAddress("kestrel", protocol.GeneratePrivateKey().Address()), CustomerID: "not derived"},
		{Address: protocol.FormatAddress("kestrel", s.sweeper.HotAddress)},
		{Ledger: "kestrel", CustomerID: "dust"},
	}
	for index := range customerCount {
		registrations = append(registrations, deposits.Registration{Ledger: "kestrel", CustomerID: fmt.Sprint(index)})
	}
	registrations, err := s.service.Register(s.Context(), registrations)
	require.NoError(s, err)
	var receivers []string
	for _, registration := range registrations[3:] {
		receivers = append(receivers, registration.Address)
	}
	stopFirst, stopSecond := s.startReplica(), s.startReplica()
	s.deposit("uusd", depositAmount, append(receivers, registrations[0].Address)...)
	s.deposit("uusd", depositAmount, receivers...)
	s.deposit("uusd", dustAmount, registrations[2].Address)
	s.deposit("ukes", depositAmount, receivers[0])
	deposited := map[string]uint64{"uusd": (2*customerCount+1)*depositAmount + dustAmount, "ukes": depositAmount}
	unswept := map[string]uint64{"uusd": depositAmount + dustAmount + customerCount*remainderAmount, "ukes": remainderAmount}
	s.waitUntilSwept(deposited, unswept)
	stopFirst()
	stopSecond()

	s.deposit("uusd", depositAmount, registrations[2].Address)
	s.openDatabase(filepath.Join(s.TempDir(), "new.db"))
	// The backend omits the start heights of the derived addresses, whether they were swept or not.
	for index, registration := range registrations[2:] {
		registrations[2+index] = deposits.Registration{Ledger: "kestrel", CustomerID: registration.CustomerID}
	}
	_, err = s.service.Register(s.Context(), registrations)
	require.NoError(s, err)
	s.startReplica()
	deposited["uusd"] += depositAmount
	unswept["uusd"] -= dustAmount - remainderAmount
	s.waitUntilSwept(deposited, unswept)
}

// Two replicas sign from the same state, and the balance would cover both of their sweeps.
func testColdSweep(s *sweepTest) {
	const maxAmount, unpaidAmount, excess = 10 * depositAmount, 2 * depositAmount, depositAmount
	s.sweeper.MaxHotAmounts = map[string]protocol.Amount{"uusd": protocol.NewAmount(maxAmount)}
	s.sweeper.SumUnpaid = func(context.Context, string) (map[string]protocol.Amount, uint64, error) {
		const feeCount, paymentFee = 5, 2 * fee
		return map[string]protocol.Amount{"uusd": protocol.NewAmount(unpaidAmount - feeCount*paymentFee)}, feeCount, nil
	}
	hot := protocol.FormatAddress("kestrel", s.sweeper.HotAddress)
	_, err := s.service.Register(s.Context(), []deposits.Registration{{Address: protocol.FormatAddress("kestrel", s.sweeper.ColdAddress)}})
	require.NoError(s, err)
	s.startReplica()
	s.deposit("ukes", 20*depositAmount, hot)
	s.deposit("uusd", maxAmount+unpaidAmount+excess, hot)
	first, firstErr := s.sweeper.signExcess(s.Context())
	second, secondErr := s.sweeper.signExcess(s.Context())
	require.NoError(s, errors.Join(firstErr, secondErr))
	status, err := s.Kestrel.SubmitAndWait(s.Context(), first[0], client.WaitOptions{})
	require.NoError(s, err)
	require.Equal(s, client.StateExecuted, status.State)
	rejections, err := s.Kestrel.Submit(s.Context(), second...)
	require.NoError(s, err)
	require.Equal(s, protocol.CodeWrongSequence, protocol.GetRejectionCode(rejections[0]))

	stopSweeps := custodytest.RunLoops(s, s.sweeper.SweepExcess, s.sweeper.SweepExcess)
	s.deposit("uusd", excess, hot)
	requireSweeps := func() {
		require.EventuallyWithT(s, func(t *assert.CollectT) {
			require.Equal(t, map[string]uint64{deposits.EventSweep: 2 * (excess - fee), "fee": 2 * fee}, s.sumEvents(t, "uusd"))
		}, time.Minute, 100*time.Millisecond)
	}
	requireSweeps()
	require.EqualValues(s, maxAmount+unpaidAmount, s.getBalance(s, s.sweeper.HotAddress, "uusd"))
	require.EqualValues(s, 2*(excess-fee), s.getBalance(s, s.sweeper.ColdAddress, "uusd"))
	require.Zero(s, s.getBalance(s, s.sweeper.ColdAddress, "ukes"))

	// A new database without any registration finds the sweeps too.
	s.deposit("ukes", 1, hot)
	stopSweeps()
	s.openDatabase(filepath.Join(s.TempDir(), "new.db"))
	s.startReplica()
	requireSweeps()
}
