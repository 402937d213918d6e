package main

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/devnet"
	"github.com/proofrelay/proofrelay/internal/devnet/devnettest"
	"github.com/proofrelay/proofrelay/internal/keyfile"
	"github.com/proofrelay/proofrelay/payout"
	"github.com/proofrelay/proofrelay/protocol"
)

const (
	// runMainVariable makes the test binary run main instead of the tests.
	runMainVariable = "EXCHANGE_TEST_RUN_MAIN"

	withdrawalValidity = 3 * time.Second
	withdrawalTimeout  = 4 * time.Second
	paymentsPerRun     = 40
	customerCount      = 7
	outcomePaid        = "paid"
)

var withdrawalReceiver = protocol.Address{0xee}

func TestMain(m *testing.M) {
	if os.Getenv(runMainVariable) != "" {
		main()
		return
	}
	m.Run()
}

// crashTest runs the example against a devnet, and records what it must credit and pay.
type crashTest struct {
	*devnettest.Network
	t                     *testing.T
	ctx                   context.Context
	keyPath, databasePath string
	hotWallet             protocol.Address
	// payerOptions are those of openExchange.
	payerOptions payout.Options

	// requests holds every withdrawal so far. Each run gets all of them again.
	requests         bytes.Buffer
	expectedPayments map[string][]protocol.Amount
	expectedCredits  map[string]protocol.Amount
	deposits         map[*client.Ledger][]client.Reference
	killCount        int
}

func TestRandomKillsLoseAndRepeatNoPayment(t *testing.T) { runOnEachDatabase(t, testRandomKills) }

func testRandomKills(t *testing.T, databasePath string) {
	c := startCrashTest(t, databasePath)
	relayer := c.ListProcesses(devnet.RoleRelayer)[0]
	require.NoError(t, relayer.Kill())

	// The hot wallet is empty, so withdrawals stay open.
	c.addWithdrawals()
	c.killUntil(func(contents report[*withdrawal]) bool {
		return contents.Open["withdrawal 1"] != nil && contents.Open["withdrawal 1"].Failure != ""
	})

	// It now has funds, but with no relayer the withdrawals time out.
	c.addDeposits(c.Kestrel)
	saved := c.killUntil(func(contents report[*withdrawal]) bool {
		return contents.Open["withdrawal 1"].State == payout.StateSaved
	})
	c.waitForTimeout(saved.Open["withdrawal 1"])

	require.NoError(t, relayer.Start())
	for range 50 {
		c.addWithdrawals()
		c.addDeposits(c.Kestrel)
		c.addDeposits(c.Osprey)
		c.runAndKill()
	}

	lastDepositHeight := c.waitForDeposits()
	contents := c.killUntil(func(contents report[*withdrawal]) bool {
		return len(contents.Closed) == len(c.expectedPayments) && contents.Cursor.Height > lastDepositHeight
	})
	require.Equal(t, c.expectedCredits, contents.Credits)

	// A new database reaches the same outcomes. Each withdrawal is credited once, unless it is refunded.
	outcomeCounts := make(map[string]int)
	for id, closed := range contents.Closed {
		if outcomeCounts[closed.Outcome]++; closed.Outcome != outcomePaid {
			require.Equal(t, "refunded", closed.Outcome, id)
			delete(c.expectedPayments, id)
		}
	}
	require.Len(t, outcomeCounts, 2, "expected paid and refunded withdrawals")
	c.payerOptions.Key = devnettest.LoadKey(t, c.keyPath)
	require.Equal(t, outcomeCounts, c.closeWithdrawals(c.openExchange(nil)))
	require.Equal(t, c.expectedPayments, c.collectPayments())
	t.Logf("%d kills, %d deposits, outcomes %v", c.killCount, len(c.deposits[c.Kestrel])+len(c.deposits[c.Osprey]), outcomeCounts)
}

func startCrashTest(t *testing.T, databasePath string, edits ...func(*devnet.Options)) *crashTest {
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Minute)
	t.Cleanup(cancel)
	directory := t.TempDir()
	key := protocol.GeneratePrivateKey()
	c := &crashTest{
		Network: devnettest.Start(t, edits...), t: t, ctx: ctx, hotWallet: key.Address(),
		keyPath: filepath.Join(directory, "hot.key"), databasePath: databasePath,
		expectedPayments: map[string][]protocol.Amount{}, expectedCredits: map[string]protocol.Amount{},
		deposits: map[*client.Ledger][]client.Reference{},
	}
	c.payerOptions = payout.Options{Ledger: c.Kestrel, Key: c.LoadAccount(t, "alice")}
	require.NoError(t, keyfile.Write(c.keyPath, key, ""))
	return c
}

func (c *crashTest) waitForTimeout(saved *withdrawal) {
	status, err := c.Kestrel.GetStatus(c.ctx, client.Reference{ID: saved.TransactionID})
	require.NoError(c.t, err)
	_, err = c.Osprey.WaitForBlock(c.ctx, status.Packet.TimeoutHeight)
	require.NoError(c.t, err)
}

// runAndKill starts the example and sends SIGKILL. The example logs just before each round and each
// update of its tables, so the kill follows a random log line, by a delay between microseconds and a block interval.
func (c *crashTest) runAndKill() {
	const idleTimeout = 5 * time.Second
	ctx, kill := context.WithCancel(c.ctx)
	defer kill()
	command := exec.CommandContext(ctx, os.Args[0], "-network", c.NetworkPath(), "-key", c.keyPath, "-database", c.databasePath,
		"-validity", withdrawalValidity.String(), "-timeout", withdrawalTimeout.String())
	command.Env, command.Stdin = append(os.Environ(), runMainVariable+"=1"), bytes.NewReader(c.requests.Bytes())
	stderr, err := command.StderrPipe()
	require.NoError(c.t, err)
	require.NoError(c.t, command.Start())

	idleTimer := time.AfterFunc(idleTimeout, kill)
	defer idleTimer.Stop()
	var lines []string
	for scanner, lineCount := bufio.NewScanner(stderr), 1+rand.IntN(6); len(lines) < lineCount && scanner.Scan(); {
		lines = append(lines, scanner.Text())
		idleTimer.Reset(idleTimeout)
	}
	time.Sleep(rand.N(250 * time.Microsecond << rand.IntN(11)))
	kill()
	require.EqualError(c.t, command.Wait(), "signal: killed", "log: %q", lines)
	c.killCount++
}

// killUntil repeats runAndKill until the database satisfies condition.
func (c *crashTest) killUntil(condition func(report[*withdrawal]) bool) report[*withdrawal] {
	for {
		c.runAndKill()
		db, err := openDatabase(c.databasePath, false)
		require.NoError(c.t, err)
		contents, err := buildReport[*withdrawal](db)
		require.NoError(c.t, err)
		require.NoError(c.t, db.Close())
		if condition(contents) {
			return contents
		}
	}
}

func (c *crashTest) addWithdrawals() {
	for range paymentsPerRun {
		number := len(c.expectedPayments) + 1
		request := withdrawalRequest{
			ID: fmt.Sprint("withdrawal ", number), Receiver: protocol.FormatAddress(c.Osprey.ID(), withdrawalReceiver),
			Denom: "uusd", Amount: protocol.NewAmount(uint64(number)),
		}
		require.NoError(c.t, json.NewEncoder(&c.requests).Encode(request))
		c.expectedPayments[request.ID] = []protocol.Amount{request.Amount}
	}
}

// addDeposits pays the hot wallet by sends from Kestrel, or by transfers from Osprey.
func (c *crashTest) addDeposits(source *client.Ledger) {
	key := c.LoadAccount(c.t, "alice")
	transactions := make([]protocol.SignedTransaction, paymentsPerRun)
	for index := range transactions {
		payment := client.PaymentRequest{
			Receiver: protocol.FormatAddress(c.Kestrel.ID(), c.hotWallet), Denom: "uusd",
			Amount: protocol.NewAmount(1_000_000 + rand.Uint64N(1_000_000)), Memo: fmt.Sprint("customer ", rand.IntN(customerCount)),
		}
		account := "uusd " + payment.Memo
		var err error
		if source == c.Kestrel {
			transactions[index], err = source.SignSend(c.ctx, key, payment)
		} else {
			payment.Denom = "uosp"
			account = "osprey/uosp " + payment.Memo
			transactions[index], err = source.SignTransfer(c.ctx, key, client.TransferRequest{PaymentRequest: payment})
		}
		require.NoError(c.t, err)
		reference, err := client.NewReference(transactions[index])
		require.NoError(c.t, err)
		c.deposits[source] = append(c.deposits[source], reference)
		c.expectedCredits[account], _ = c.expectedCredits[account].Add(payment.Amount)
	}
	rejections, err := source.Submit(c.ctx, transactions...)
	require.NoError(c.t, err)
	require.Equal(c.t, make([]error, len(transactions)), rejections)
}

// waitForBlocks waits until ledger has finalized more blocks than duration spans, and returns its height.
func (c *crashTest) waitForBlocks(ledger *client.Ledger, duration time.Duration) uint64 {
	tip, err := ledger.GetTip(c.ctx)
	require.NoError(c.t, err)
	tip, err = ledger.WaitForBlock(c.ctx, tip.Height()+ledger.Schedule().CountBlocks(duration))
	require.NoError(c.t, err)
	return tip.Height()
}

// waitForDeposits returns a Kestrel height by which every deposit is final.
func (c *crashTest) waitForDeposits() uint64 {
	for source, references := range c.deposits {
		statuses, err := source.GetStatuses(c.ctx, references)
		require.NoError(c.t, err)
		for index, status := range statuses {
			if !status.State.IsFinal() {
				_, err := source.Wait(c.ctx, references[index], client.WaitOptions{})
				require.NoError(c.t, err)
			}
		}
	}
	return c.waitForBlocks(c.Kestrel, 0)
}

// collectPayments returns what Osprey credited for each memo, once any transaction that the example
// may have signed has expired or is settled.
func (c *crashTest) collectPayments() map[string][]protocol.Amount {
	c.waitForBlocks(c.Kestrel, withdrawalValidity)
	var lastHeight uint64
	for isSettled := false; !isSettled; lastHeight = c.waitForBlocks(c.Osprey, 0) {
		entry, err := c.Kestrel.GetStateEntry(c.ctx, protocol.BuildSendStateKey(protocol.BuildStreamID(0, false)))
		require.NoError(c.t, err)
		sendState, err := protocol.DecodeSendState(entry.Value)
		require.NoError(c.t, err)
		isSettled = sendState.SettledBelow == sendState.NextBatchIndex
	}
	payments := make(map[string][]protocol.Amount)
	for page, err := range c.Osprey.FollowDeposits(c.ctx, withdrawalReceiver, client.Cursor{}) {
		require.NoError(c.t, err)
		for _, deposit := range page.Deposits {
			payments[deposit.Memo] = append(payments[deposit.Memo], deposit.Amount)
		}
		if page.Height == lastHeight {
			break
		}
	}
	return payments
}
