package custody_test

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/custody/custodytest"
	"github.com/proofrelay/proofrelay/internal/custody/deposits"
	"github.com/proofrelay/proofrelay/internal/devnet"
	"github.com/proofrelay/proofrelay/internal/devnet/devnettest"
	"github.com/proofrelay/proofrelay/internal/keyfile"
	"github.com/proofrelay/proofrelay/internal/parallel"
	"github.com/proofrelay/proofrelay/internal/poll"
	"github.com/proofrelay/proofrelay/protocol"
)

var (
	addressCount      = flag.Int("addresses", 1_000_000, "registered addresses of BenchmarkDepositsAndSweeps")
	depositCount      = flag.Int("deposits", 100_000, "deposits of BenchmarkDepositsAndSweeps, each to another address")
	depositsPerSecond = flag.Int("deposit-rate", 3000, "deposits per second of BenchmarkDepositsAndSweeps")
)

const (
	depositToken        = "0123456789abcdef0123456789abcdef"
	benchmarkDeposit    = 1000 * devnet.DefaultMinimumFee
	depositsPerRequest  = 300
	depositConfigFormat = `version = 1
network_file = %q
key_file = "hot.key"
database = %q
listen_address = %q
deposits.seed_file = "deposits.key"
sweep.interval = %q
`
)

// BenchmarkDepositsAndSweeps runs the service as a process on a devnet with the default block intervals. It registers the
// addresses, deposits to some of them at a fixed rate while sweeps are off, and then restarts the service to sweep them. An
// event's latency is from the votes for its block until a backend that long-polls has decoded it. Run it with -benchtime 1x.
func BenchmarkDepositsAndSweeps(b *testing.B) {
	for _, kind := range []string{"embedded", "postgres"} {
		for _, ledgerID := range []string{"kestrel", "osprey"} {
			b.Run(kind+"/"+ledgerID, func(b *testing.B) {
				location := "custody.db"
				if kind == "postgres" {
					location = custodytest.StartPostgres(b).URL
				}
				newDepositBenchmark(b, location, ledgerID).runPhases()
			})
		}
	}
}

type depositBenchmark struct {
	*testing.B
	network                      *devnettest.Network
	ledger                       *client.Ledger
	directory, location, address string
	service                      *exec.Cmd
	cursor                       string
}

func newDepositBenchmark(b *testing.B, location, ledgerID string) *depositBenchmark {
	d := &depositBenchmark{B: b, directory: b.TempDir(), location: location}
	d.network = devnettest.Start(b, func(options *devnet.Options) {
		options.Ledgers = devnet.NewOptions("").Ledgers
		options.SetValidatorCount(4)
	})
	port, releasePort, err := devnet.ReservePorts(1)
	require.NoError(b, err)
	b.Cleanup(releasePort)
	d.address = fmt.Sprint("127.0.0.1:", port)
	d.ledger, err = d.network.Client.GetLedger(ledgerID)
	require.NoError(b, err)
	for _, name := range []string{"hot.key", "deposits.key"} {
		require.NoError(b, keyfile.Write(filepath.Join(d.directory, name), protocol.GeneratePrivateKey(), ""))
	}
	return d
}

func (d *depositBenchmark) runPhases() {
	d.startService("24h")
	receivers := d.registerAddresses("register-s")
	d.registerAddresses("repeat-s")

	group, ctx := errgroup.WithContext(d.Context())
	group.Go(func() error { return d.submitDeposits(ctx, receivers) })
	var latencies []time.Duration
	group.Go(func() error {
		return d.readEvents(ctx, deposits.EventDeposit, func(payment deposits.Payment) {
			latencies = append(latencies, time.Since(payment.Time))
		})
	})
	require.NoError(d, group.Wait())
	slices.Sort(latencies)
	d.ReportMetric(latencies[len(latencies)/2].Seconds(), "event-p50-s")
	d.ReportMetric(latencies[len(latencies)*99/100].Seconds(), "event-p99-s")
	d.ReportMetric(latencies[len(latencies)-1].Seconds(), "event-max-s")
	d.stopService("deposit")

	startTime := time.Now()
	d.startService("10s")
	require.NoError(d, d.readEvents(d.Context(), deposits.EventSweep, func(deposits.Payment) {}))
	d.ReportMetric(time.Since(startTime).Seconds(), "sweep-s")
	d.stopService("sweep")
	balances, err := d.ledger.GetBalances(d.Context(), devnettest.LoadKey(d, filepath.Join(d.directory, "hot.key")).Address())
	require.NoError(d, err)
	require.Equal(d, protocol.NewAmount(uint64(*depositCount)*(benchmarkDeposit-devnet.DefaultMinimumFee)), balances.Coins[0].Amount)
}

func (d *depositBenchmark) startService(sweepInterval string) {
	configPath := filepath.Join(d.directory, "custody.toml")
	require.NoError(d, os.WriteFile(configPath, fmt.Appendf(nil, depositConfigFormat, d.network.NetworkPath(), d.location, d.address, sweepInterval), 0o600))
	d.service = exec.CommandContext(d.Context(), d.network.Executable, "custody", "--config", configPath, "--log-level", "warn")
	d.service.Env, d.service.Stderr = append(os.Environ(), "PROOFRELAY_CUSTODY_TOKEN="+depositToken), os.Stderr
	require.NoError(d, d.service.Start())
	require.Eventually(d, func() bool {
		return d.callService(d.Context(), http.MethodGet, "/v1/deposits/status", nil, new(deposits.Status)) == nil
	}, time.Minute, 50*time.Millisecond)
}

// stopService reports the peak resident memory and the CPU time of the process.
func (d *depositBenchmark) stopService(phase string) {
	process, err := procfs.NewProc(d.service.Process.Pid)
	require.NoError(d, err)
	status, err := process.NewStatus()
	require.NoError(d, err)
	require.NoError(d, d.service.Process.Kill())
	require.Error(d, d.service.Wait())
	d.ReportMetric(float64(status.VmHWM)/1e6, phase+"-peak-MB")
	d.ReportMetric((d.service.ProcessState.UserTime() + d.service.ProcessState.SystemTime()).Seconds(), phase+"-cpu-s")
}

func (d *depositBenchmark) callService(ctx context.Context, method, path string, body, result any) error {
	encoded, err := json.Marshal(body)
	if err != nil {
		return err
	}
	request, err := http.NewRequestWithContext(ctx, method, "http://"+d.address+path, bytes.NewReader(encoded))
	if err != nil {
		return err
	}
	request.Header.Set("Authorization", "Bearer "+depositToken)
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if encoded, err = io.ReadAll(response.Body); err == nil && response.StatusCode != http.StatusOK {
		return fmt.Errorf("%s has status %d: %s", path, response.StatusCode, encoded)
	}
	return json.Unmarshal(encoded, result)
}

// registerAddresses returns the receivers of the deposits. Derived addresses are random, so those are spread over the whole table.
func (d *depositBenchmark) registerAddresses(metric string) (receivers []string) {
	startTime := time.Now()
	for start := 0; start < *addressCount; start += deposits.MaxBulkLength {
		var bulk deposits.Bulk
		for index := start; index < min(start+deposits.MaxBulkLength, *addressCount); index++ {
			bulk.Addresses = append(bulk.Addresses, deposits.Registration{Ledger: d.ledger.ID(), CustomerID: fmt.Sprint("customer-", index)})
		}
		require.NoError(d, d.callService(d.Context(), http.MethodPost, "/v1/addresses/bulk", bulk, &bulk))
		for index, registration := range bulk.Addresses {
			if (start+index)%(*addressCount / *depositCount) == 0 {
				receivers = append(receivers, registration.Address)
			}
		}
	}
	d.ReportMetric(time.Since(startTime).Seconds(), metric)
	return receivers[:*depositCount]
}

func (d *depositBenchmark) submitDeposits(ctx context.Context, receivers []string) error {
	key, denom := d.network.LoadAccount(d, "alice"), d.ledger.Config().ListDenomNames()[0]
	group, ctx := errgroup.WithContext(ctx)
	dueTime := time.Now()
	for chunk := range slices.Chunk(receivers, depositsPerRequest) {
		dueTime = dueTime.Add(time.Second * depositsPerRequest / time.Duration(*depositsPerSecond))
		if poll.Sleep(ctx, time.Until(dueTime)) != nil {
			break
		}
		group.Go(func() error {
			signed, failures := make([]protocol.SignedTransaction, len(chunk)), make([]error, len(chunk))
			parallel.ForEach(len(chunk), func(index int) {
				request := client.PaymentRequest{Receiver: chunk[index], Denom: denom, Amount: protocol.NewAmount(benchmarkDeposit)}
				signed[index], failures[index] = d.ledger.SignSend(ctx, key, request)
			})
			if err := cmp.Or(failures...); err != nil {
				return err
			}
			rejections, err := d.ledger.Submit(ctx, signed...)
			return cmp.Or(err, cmp.Or(rejections...))
		})
	}
	return group.Wait()
}

// readEvents returns once it has passed one event of eventType for each deposit to visit. Any other event is an error.
func (d *depositBenchmark) readEvents(ctx context.Context, eventType string, visit func(deposits.Payment)) error {
	for isSeen := make(map[string]bool); len(isSeen) < *depositCount; {
		var page struct {
			Cursor string
			Events []struct {
				Type string
				Data deposits.Payment
			}
		}
		if err := d.callService(ctx, http.MethodGet, "/v1/events?wait=30&limit=10000&cursor="+d.cursor, nil, &page); err != nil {
			return err
		}
		for _, event := range page.Events {
			accounts := event.Data.Sender + " to " + event.Data.Address
			if event.Type != eventType || isSeen[accounts] {
				return fmt.Errorf("the event of type %s from %s is unexpected", event.Type, accounts)
			}
			isSeen[accounts] = true
			visit(event.Data)
		}
		d.cursor = page.Cursor
	}
	return nil
}
