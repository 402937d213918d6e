package cli

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/api/proofrelay/v1/proofrelayv1connect"
	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/devnet"
	"github.com/proofrelay/proofrelay/internal/devnet/devnettest"
	"github.com/proofrelay/proofrelay/payout"
	"github.com/proofrelay/proofrelay/payout/store"
	"github.com/proofrelay/proofrelay/protocol"
)

// formatPayoutRow returns a send on ledgerID whose amount is its numeric id.
func formatPayoutRow(id, ledgerID string) string {
	denom := map[string]string{"kestrel": "uusd", "osprey": "uosp"}[ledgerID]
	return fmt.Sprintf("%s,%s,%s,%s\n", id, protocol.FormatAddress(ledgerID, protocol.Address{1}), id, denom)
}

// startUntilLine starts command, and returns once a line of its standard error contains text.
func startUntilLine(t *testing.T, command *exec.Cmd, text string) {
	progress, err := command.StderrPipe()
	require.NoError(t, err)
	require.NoError(t, command.Start())
	for lines := bufio.NewScanner(progress); lines.Scan(); {
		if t.Log(lines.Text()); strings.Contains(lines.Text(), text) {
			return
		}
	}
	t.Fatalf("the command ended with %v, expected a line with %q", command.Wait(), text)
}

// executeOspreySend pays 17 uosp from alice without an announcement, as release 0.2.0 does.
func executeOspreySend(t *testing.T, network *devnettest.Network, window *client.SigningWindow, id string, receiver protocol.Address, memo string) {
	send, err := window.BuildSend(t.Context(), id, client.PaymentRequest{
		Receiver: protocol.FormatAddress("osprey", receiver), Denom: "uosp", Amount: protocol.NewAmount(17), Memo: memo,
	})
	require.NoError(t, err)
	status, err := network.Osprey.SubmitAndWait(t.Context(), send.Sign(network.LoadAccount(t, "alice")), client.WaitOptions{})
	require.NoError(t, err)
	require.Equal(t, client.StateExecuted, status.State)
}

func TestPayoutWaitsForAPendingPaymentOnTheOtherLedger(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		version                 protocol.Version
		hasJournal, isAnnounced bool
		flags                   []string
	}{
		"journal import":                {version: protocol.Version3, hasJournal: true},
		"--ledger on version 2":         {version: protocol.Version2, flags: []string{"--ledger", "kestrel"}},
		"--ledger with an announcement": {version: protocol.Version3, isAnnounced: true, flags: []string{"--ledger", "kestrel"}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			network := devnettest.Start(t, func(options *devnet.Options) {
				options.SetValidatorCount(1)
				options.GenesisVersion = test.version
			})
			key, directory := network.LoadAccount(t, "alice"), t.TempDir()
			window, err := network.Osprey.GetSigningWindow(t.Context(), client.WindowOptions{})
			require.NoError(t, err)
			if test.isAnnounced {
				executeOspreySend(t, network, window, "announcement", key.Address(), fmt.Sprintf("proofrelay/payout/v1/%016x/%d", 1, window.ValidUntilHeight))
			}
			if test.hasJournal {
				receiver, coin := protocol.FormatAddress("kestrel", protocol.Address{2}), protocol.Coin{Denom: "uusd", Amount: protocol.NewAmount(1)}
				signed, err := network.Kestrel.SignSend(t.Context(), key, client.PaymentRequest{Receiver: receiver, Denom: coin.Denom, Amount: coin.Amount})
				require.NoError(t, err)
				writeJournal(t, network, filepath.Join(directory, "rows.csv.journal"), map[string]payout.Entry{
					"16": {Withdrawal: payout.Withdrawal{ID: "16", Receiver: receiver, Coin: coin}, State: payout.StateSigned, Transaction: signed},
				})
			}

			command := newPayoutRowsCommand(t, network, directory, formatPayoutRow("17", "kestrel"), test.flags...)
			startUntilLine(t, command, "Waiting for the other ledger")
			executeOspreySend(t, network, window, "17", protocol.Address{1}, "")
			require.EqualError(t, command.Wait(), "exit status 3")
		})
	}
}

func TestPayoutWithLedgerFlagSearchesAHaltedLedger(t *testing.T) {
	t.Parallel()
	network := devnettest.Start(t, func(options *devnet.Options) {
		options.Ledgers[0].ValidatorCount = 1
		options.GenesisVersion = protocol.Version2
	})
	window, err := network.Osprey.GetSigningWindow(t.Context(), client.WindowOptions{})
	require.NoError(t, err)
	executeOspreySend(t, network, window, "17", protocol.Address{1}, "")
	tip, err := network.Osprey.GetTip(t.Context())
	require.NoError(t, err)
	_, err = network.Osprey.WaitForBlock(t.Context(), tip.Height()+4)
	require.NoError(t, err)
	for _, validator := range network.ListProcesses(devnet.RoleValidator)[3:] {
		require.NoError(t, validator.Kill())
	}
	output, err := runPayoutRows(t, network, t.TempDir(), formatPayoutRow("17", "kestrel"), "--ledger", "kestrel", "--wait-timeout", "3m")
	require.EqualError(t, err, "exit status 3", output)
	require.Contains(t, output, `id "17": is paid as 17 uosp`)

	command := newPayoutRowsCommand(t, network, t.TempDir(), formatPayoutRow("18", "kestrel"), "--ledger", "kestrel", "--wait-timeout", "3m")
	startUntilLine(t, command, "0 of 1 paid")
	require.NoError(t, command.Process.Kill())
	_ = command.Wait()
}

// pruningProxy serves a validator without its events below firstHeight.
type pruningProxy struct {
	firstHeight atomic.Uint64
	isDown      atomic.Bool
	// archiveStart and archiveEnd bound the heights below firstHeight that it serves too. archiveEnd is exclusive.
	archiveStart, archiveEnd atomic.Uint64
	// onEvents, if set, is called before each request for events is answered.
	onEvents atomic.Pointer[func(*proofrelayv1.GetBlockEventsRequest)]
	// onRequest, if set, is called before each request is answered.
	onRequest atomic.Pointer[func()]
}

// start returns the URL that replaces that of validator.
func (p *pruningProxy) start(t *testing.T, validator *client.Endpoint) string {
	target, err := url.Parse(validator.URL)
	require.NoError(t, err)
	proxy := httputil.NewSingleHostReverseProxy(target)
	proxy.ErrorHandler = func(writer http.ResponseWriter, _ *http.Request, _ error) { writer.WriteHeader(http.StatusBadGateway) }
	routes := http.NewServeMux()
	routes.Handle("/", proxy)
	const eventsPath = proofrelayv1connect.LedgerServiceGetBlockEventsProcedure
	routes.Handle(eventsPath, connect.NewUnaryHandler(eventsPath,
		func(ctx context.Context, request *connect.Request[proofrelayv1.GetBlockEventsRequest]) (*connect.Response[proofrelayv1.GetBlockEventsResponse], error) {
			if onEvents := p.onEvents.Load(); onEvents != nil {
				(*onEvents)(request.Msg)
			}
			if height, end := request.Msg.GetFirstHeight(), p.archiveEnd.Load(); height >= p.archiveStart.Load() && height < end {
				request.Msg.MaxBlocks = min(request.Msg.GetMaxBlocks(), uint32(end-height))
			} else if height < p.firstHeight.Load() {
				return nil, connect.NewError(connect.CodeOutOfRange, errors.New("height is pruned"))
			}
			response, err := validator.BlockService.GetBlockEvents(ctx, connect.NewRequest(request.Msg))
			if err != nil {
				return nil, err
			}
			return connect.NewResponse(response.Msg), nil
		}))
	const statusPath = proofrelayv1connect.LedgerServiceGetStatusProcedure
	routes.Handle(statusPath, connect.NewUnaryHandler(statusPath,
		func(context.Context, *connect.Request[proofrelayv1.GetStatusRequest]) (*connect.Response[proofrelayv1.GetStatusResponse], error) {
			status := &proofrelayv1.GetStatusResponse{Ready: true, EarliestHeight: p.firstHeight.Load()}
			if end := p.archiveEnd.Load(); end > 0 {
				status.RetainedRanges = []*proofrelayv1.HeightRange{{FirstHeight: p.archiveStart.Load(), LastHeight: end - 1}}
			}
			return connect.NewResponse(status), nil
		}))
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if onRequest := p.onRequest.Load(); onRequest != nil {
			(*onRequest)()
		}
		if p.isDown.Load() {
			writer.WriteHeader(http.StatusServiceUnavailable)
		} else {
			routes.ServeHTTP(writer, request)
		}
	}))
	server.Config.Protocols = new(http.Protocols)
	server.Config.Protocols.SetHTTP1(true)
	server.Config.Protocols.SetUnencryptedHTTP2(true)
	server.Start()
	t.Cleanup(server.Close)
	return server.URL
}

// startOspreyProxies returns one proxy per validator of Osprey, and the path of a network file that lists those instead.
func startOspreyProxies(t *testing.T, network *devnettest.Network) ([]pruningProxy, string) {
	contents, err := os.ReadFile(network.NetworkPath())
	require.NoError(t, err)
	proxies := make([]pruningProxy, len(network.Osprey.ValidatorEndpoints()))
	for index, validator := range network.Osprey.ValidatorEndpoints() {
		require.Contains(t, string(contents), validator.URL)
		contents = []byte(strings.ReplaceAll(string(contents), validator.URL, proxies[index].start(t, validator)))
	}
	networkPath := filepath.Join(t.TempDir(), "network.toml")
	require.NoError(t, os.WriteFile(networkPath, contents, 0o600))
	return proxies, networkPath
}

func TestPayoutSearchesAPrunedLedgerWithOneEndpointDown(t *testing.T) {
	t.Parallel()
	network := devnettest.Start(t, func(options *devnet.Options) { options.Ledgers[0].ValidatorCount = 1 })
	proxies, networkPath := startOspreyProxies(t, network)
	runRow := func(directory, id, ledgerID string, flags ...string) string {
		output, _ := runPayoutRows(t, network, directory, formatPayoutRow(id, ledgerID), append([]string{"--network", networkPath, "--wait-timeout", "1m"}, flags...)...)
		return output
	}
	const paidText = "1 of 1 withdrawals are paid"

	// The announcements of the current window are always read, so only an earlier window can be pruned.
	require.Contains(t, runRow(t.TempDir(), "11", "osprey"), paidText)
	tip, err := network.Osprey.GetTip(t.Context())
	require.NoError(t, err)
	_, err = network.Osprey.WaitForBlock(t.Context(), network.Osprey.ComputeWindowEnd(tip.Height(), client.WindowOptions{}))
	require.NoError(t, err)
	require.Contains(t, runRow(t.TempDir(), "12", "osprey"), paidText)
	archive := &proxies[0]
	for index := range proxies[1:] {
		proxies[1+index].firstHeight.Store(tip.Height() + 1)
	}
	archive.isDown.Store(true)

	// Only the archive has the payment of 11, which --first-height 1 does not exclude.
	directory := t.TempDir()
	command := newPayoutRowsCommand(t, network, directory, formatPayoutRow("11", "kestrel"), "--network", networkPath, "--first-height", "1")
	startUntilLine(t, command, "which may retain more blocks")
	archive.isDown.Store(false)
	require.EqualError(t, command.Wait(), "exit status 3")

	archive.firstHeight.Store(tip.Height() + 1)
	directory = t.TempDir()
	require.Contains(t, runRow(directory, "13", "kestrel", "--first-height", "1"), paidText)
	archive.isDown.Store(true)
	require.Contains(t, runRow(directory, "14", "kestrel", "--first-height", "1"), paidText, "every endpoint has reported the pruning")

	tip, err = network.Kestrel.GetTip(t.Context())
	require.NoError(t, err)
	require.Contains(t, runRow(t.TempDir(), "15", "kestrel", "--first-height", fmt.Sprint(tip.Height())), paidText, "the missing blocks are older")
	require.Contains(t, runRow(t.TempDir(), "12", "kestrel", "--ledger", "kestrel"), `id "12": is paid as 12 uosp`)
}

func TestPayoutSearchesEveryRetainedBlockOfTheOtherLedger(t *testing.T) {
	t.Parallel()
	network := devnettest.Start(t, func(options *devnet.Options) { options.Ledgers[0].ValidatorCount = 1 })
	proxies, networkPath := startOspreyProxies(t, network)
	waitForHeight := func(height uint64) uint64 {
		tip, err := network.Osprey.WaitForBlock(t.Context(), height)
		require.NoError(t, err)
		return tip.Height()
	}
	pay := func(id string) (laterHeight uint64) {
		output, err := runPayoutRows(t, network, t.TempDir(), formatPayoutRow(id, "osprey"))
		require.NoError(t, err, output)
		tip, err := network.Osprey.GetTip(t.Context())
		require.NoError(t, err)
		return waitForHeight(tip.Height() + 3)
	}
	requireRefusal := func(t *testing.T, directory, id string, flags ...string) {
		flags = append(flags, "--network", networkPath, "--wait-timeout", "3m")
		output, err := runPayoutRows(t, network, directory, formatPayoutRow(id, "kestrel"), flags...)
		require.EqualError(t, err, "exit status 3", output)
		require.Contains(t, output, fmt.Sprintf("id %q: is paid as %s uosp", id, id))
	}
	prune := func(height uint64) {
		for index := range proxies {
			proxies[index].firstHeight.Store(height)
		}
	}
	startHeight := waitForHeight(5)
	firstHeight := pay("11")
	cachedDirectory := t.TempDir()
	requireRefusal(t, cachedDirectory, "11")
	gapEnd := pay("12")
	lastHeight := pay("13")
	// The announcements of the current window are always read, so only an earlier window can be pruned.
	waitForHeight(network.Osprey.ComputeWindowEnd(lastHeight, client.WindowOptions{}) + 1)

	t.Run("one endpoint retains more", func(t *testing.T) {
		prune(lastHeight)
		proxies[0].firstHeight.Store(startHeight)
		requireRefusal(t, t.TempDir(), "11", "--first-height", "1")
		requireRefusal(t, t.TempDir(), "12", "--ledger", "kestrel")
	})
	t.Run("its history has a gap", func(t *testing.T) {
		prune(lastHeight)
		proxies[0].archiveStart.Store(startHeight)
		proxies[0].archiveEnd.Store(firstHeight)
		defer proxies[0].archiveEnd.Store(0)
		proxies[0].firstHeight.Store(gapEnd)
		requireRefusal(t, t.TempDir(), "11", "--first-height", "1")
		requireRefusal(t, t.TempDir(), "13", "--first-height", "1")
	})
	t.Run("the cursor of the cache is pruned", func(t *testing.T) {
		prune(lastHeight)
		requireRefusal(t, cachedDirectory, "11", "--first-height", "1")
	})
	t.Run("the oldest block is pruned before it is read", func(t *testing.T) {
		prune(firstHeight)
		pruneOldest := func(request *proofrelayv1.GetBlockEventsRequest) {
			if request.GetFirstHeight() == firstHeight && request.GetMaxBlocks() > 1 {
				prune(gapEnd)
			}
		}
		for index := range proxies {
			proxies[index].onEvents.Store(&pruneOldest)
			defer proxies[index].onEvents.Store(nil)
		}
		requireRefusal(t, t.TempDir(), "13", "--first-height", "1")
	})
	t.Run("the only gateway is down", func(t *testing.T) {
		prune(gapEnd)
		contents, err := os.ReadFile(networkPath)
		require.NoError(t, err)
		gateway := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
			writer.WriteHeader(http.StatusServiceUnavailable)
		}))
		defer gateway.Close()
		require.NoError(t, os.WriteFile(networkPath, append(fmt.Appendf(nil, "gateways = [%q]\n", gateway.URL), contents...), 0o600))
		requireRefusal(t, t.TempDir(), "13", "--ledger", "kestrel")
	})
}

func TestPayoutSearchesTheLatestStoreOfTheOtherLedger(t *testing.T) {
	t.Parallel()
	network := devnettest.Start(t, func(options *devnet.Options) { options.SetValidatorCount(1) })
	directory := t.TempDir()
	runRow := func(id, ledgerID string) string {
		output, _ := runPayoutRows(t, network, directory, formatPayoutRow(id, ledgerID), "--store", filepath.Join(directory, ledgerID+".db"))
		return output
	}
	require.Contains(t, runRow("17", "osprey"), "1 of 1 withdrawals are paid")
	require.Contains(t, runRow("18", "kestrel"), "1 of 1 withdrawals are paid")
	// Only a store names the ledger. A cache compares the ID with each payment.
	require.Contains(t, runRow("17", "kestrel"), `id "17": is paid on ledger osprey`)

	storePath := filepath.Join(directory, "osprey.db")
	locked, err := store.OpenFile(storePath)
	require.NoError(t, err)
	require.Contains(t, runRow("17", "kestrel"), `id "17": is paid as 17 uosp`)
	require.NoError(t, locked.Close())
	require.NoError(t, os.WriteFile(storePath, []byte("damaged"), 0o600))
	require.Contains(t, runRow("17", "kestrel"), `id "17": is paid as 17 uosp`)
	require.Contains(t, runRow("19", "kestrel"), "1 of 1 withdrawals are paid")
}

func TestPayoutWaitTimeoutCoversTheSearchAndThePayment(t *testing.T) {
	t.Parallel()
	const timeout, outageDuration = 30 * time.Second, 15 * time.Second
	network := devnettest.Start(t, func(options *devnet.Options) {
		options.SetValidatorCount(1)
		options.Relayers[devnet.HonestGroup] = 0
	})
	proxies, networkPath := startOspreyProxies(t, network)
	proxies[0].isDown.Store(true)
	row := "17," + protocol.FormatAddress("osprey", protocol.Address{1}) + ",17,uusd\n"
	command := newPayoutRowsCommand(t, network, t.TempDir(), row, "--network", networkPath, "--wait-timeout", timeout.String())
	startUntilLine(t, command, "Retrying")
	start := time.Now()
	time.Sleep(outageDuration)
	proxies[0].isDown.Store(false)
	require.EqualError(t, command.Wait(), "exit status 4")
	require.Less(t, time.Since(start), timeout+outageDuration)
}
