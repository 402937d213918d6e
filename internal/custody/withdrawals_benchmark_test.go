package custody

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/custody/custodytest"
	"github.com/proofrelay/proofrelay/internal/devnet"
	"github.com/proofrelay/proofrelay/internal/devnet/devnettest"
	"github.com/proofrelay/proofrelay/internal/poll"
)

var (
	withdrawalRate     = flag.Int("withdrawal-rate", 3000, "withdrawals per second in BenchmarkWithdrawals")
	withdrawalDuration = flag.Duration("withdrawal-duration", 48*time.Second, "how long BenchmarkWithdrawals sends them")
)

const (
	// replicationLag is how much the standby lacks when it is promoted.
	replicationLag = time.Second
	// detectionDelay stands for the time that a failover manager takes.
	detectionDelay = 2 * time.Second
)

// BenchmarkWithdrawals sends transfers at a fixed rate through two replicas that share PostgreSQL and a daily limit, on ledgers with
// the default block intervals. Latency runs from the time at which a PUT is due until the backend has read the event "paid".
func BenchmarkWithdrawals(b *testing.B) {
	network := devnettest.Start(b, func(options *devnet.Options) {
		for index, defaults := range devnet.NewOptions("").Ledgers {
			options.Ledgers[index].BlockInterval = defaults.BlockInterval
		}
		options.GatewayCount = 1
	})
	s := &benchmarkSetup{wallet: newEmptyWallet(b, network), primary: custodytest.StartPostgres(b)}
	s.standby = s.primary.StartStandby()
	s.location = s.primary.GetFailoverURL(s.standby)
	s.replicas = []*testReplica{s.startReplica(), s.startReplica()}
	s.wallet.addNativeFunds(1_000_000_000)
	for _, fault := range []string{"none", "kill", "failover"} {
		for _, route := range [][2]string{{"kestrel", "osprey"}, {"osprey", "kestrel"}} {
			b.Run(fmt.Sprintf("fault=%s/from=%s", fault, route[0]), func(b *testing.B) {
				for b.Loop() {
					s.measureWithdrawals(b, fault, route)
				}
			})
		}
	}
}

type benchmarkSetup struct {
	wallet           *testWallet
	primary, standby *custodytest.Postgres
	location         string
	replicas         []*testReplica
	// paidCount and cursor are the results of the earlier measurements.
	paidCount int
	cursor    string
}

func (s *benchmarkSetup) startReplica() *testReplica {
	return s.wallet.startProcess(s.location,
		"limits = [{ledger = 'kestrel', denom = 'uusd', per_day = '1000000000'}, {ledger = 'osprey', denom = 'uosp', per_day = '1000000000'}]")
}

func (s *benchmarkSetup) measureWithdrawals(b *testing.B, fault string, route [2]string) {
	for _, r := range s.replicas {
		require.Eventually(b, func() bool { return r.getObject("/v1/status")["ready"] == true }, testTimeout, testPollInterval)
	}
	count := int(withdrawalDuration.Seconds() * float64(*withdrawalRate))
	backend := &benchmarkBackend{
		benchmarkSetup: s, b: b, firstID: s.paidCount, body: s.wallet.buildBody(route[0], route[1], 1), start: time.Now(),
		client:    &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 1024, MaxConnsPerHost: 1024}},
		latencies: make([]time.Duration, count), acceptLatencies: make([]time.Duration, count),
	}
	ctx, cancel := context.WithTimeout(b.Context(), *withdrawalDuration+time.Minute)
	defer cancel()
	var group sync.WaitGroup
	group.Go(func() { backend.sendWithdrawals(ctx) })
	group.Go(func() { backend.readEvents(ctx) })
	switch time.Sleep(*withdrawalDuration * 2 / 5); fault {
	case "kill":
		s.replicas[0].stop()
		defer func() { s.replicas[0] = s.startReplica() }()
	case "failover":
		s.standby.StopReplication()
		time.Sleep(replicationLag)
		s.primary.Kill()
		time.Sleep(detectionDelay)
		s.standby.Promote()
		s.primary, s.standby = s.standby, s.primary
		defer s.standby.Follow(s.primary)
	}
	group.Wait()
	require.NoError(b, ctx.Err(), "%d of %d withdrawals were reported as paid", s.paidCount-backend.firstID, count)
	s.wallet.requireReceived(s.paidCount) // Each withdrawal pays 1.

	slices.Sort(backend.latencies)
	slices.Sort(backend.acceptLatencies)
	for unit, value := range map[string]time.Duration{
		"p50-s": backend.latencies[count/2], "p99-s": backend.latencies[count*99/100], "max-s": backend.latencies[count-1],
		"accept-p50-s": backend.acceptLatencies[count/2], "accept-p99-s": backend.acceptLatencies[count*99/100],
	} {
		b.ReportMetric(value.Seconds(), unit)
	}
}

// benchmarkBackend repeats a failed request at the other replica. It never repeats an accepted one.
type benchmarkBackend struct {
	b *testing.B
	*benchmarkSetup
	firstID int
	client  *http.Client
	body    string
	start   time.Time
	// avoidedUntil has, for each replica, a time since start.
	avoidedUntil [2]atomic.Int64

	latencies, acceptLatencies []time.Duration
}

func (k *benchmarkBackend) getDelay(index int) time.Duration {
	return time.Since(k.start) - time.Duration(index)*time.Second/time.Duration(*withdrawalRate)
}

// sendRequest returns the body of a successful response, or nil when ctx ends.
func (k *benchmarkBackend) sendRequest(ctx context.Context, replicaIndex int, method, path, body string) []byte {
	const retryDelay = 500 * time.Millisecond
	for ; ctx.Err() == nil; replicaIndex = 1 - replicaIndex {
		if time.Since(k.start) < time.Duration(k.avoidedUntil[replicaIndex].Load()) {
			replicaIndex = 1 - replicaIndex
		}
		request, _ := http.NewRequestWithContext(ctx, method, k.replicas[replicaIndex].url+path, strings.NewReader(body))
		request.Header.Set("Authorization", "Bearer "+testToken)
		if response, err := k.client.Do(request); err == nil {
			text, err := io.ReadAll(response.Body)
			_ = response.Body.Close()
			if err == nil && response.StatusCode != http.StatusServiceUnavailable {
				assert.Less(k.b, response.StatusCode, http.StatusBadRequest, "%s", text)
				return text
			}
		} else {
			k.avoidedUntil[replicaIndex].Store(int64(time.Since(k.start) + 10*retryDelay))
		}
		_ = poll.Sleep(ctx, retryDelay)
	}
	return nil
}

func (k *benchmarkBackend) sendWithdrawals(ctx context.Context) {
	var requests sync.WaitGroup
	for index := range k.latencies {
		time.Sleep(-k.getDelay(index))
		requests.Go(func() {
			k.sendRequest(ctx, index%2, http.MethodPut, fmt.Sprint("/v1/withdrawals/", k.firstID+index), k.body)
			k.acceptLatencies[index] = k.getDelay(index)
		})
	}
	requests.Wait()
}

func (k *benchmarkBackend) readEvents(ctx context.Context) {
	for k.paidCount < k.firstID+len(k.latencies) {
		var page struct {
			Events []struct{ Data struct{ ID, State string } }
			Cursor string
		}
		if json.Unmarshal(k.sendRequest(ctx, 1, http.MethodGet, "/v1/events?wait=1&limit=10000&cursor="+k.cursor, ""), &page) != nil {
			return
		}
		for _, event := range page.Events {
			id, _ := strconv.Atoi(event.Data.ID)
			if index := id - k.firstID; index >= 0 && event.Data.State == "paid" && k.latencies[index] == 0 {
				k.latencies[index] = k.getDelay(index)
				k.paidCount++
			}
		}
		k.cursor = page.Cursor
	}
}
