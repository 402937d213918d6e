package monitor

import (
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/bench/scenario"
	"github.com/proofrelay/proofrelay/internal/devnet"
	"github.com/proofrelay/proofrelay/internal/telemetry"
)

// buildRegistry returns the metrics of a process's start with the given index. Each start uses 2 s
// of CPU, and has more memory and a slower execution than the one before.
func buildRegistry(startIndex int) *prometheus.Registry {
	registry := prometheus.NewRegistry()
	factory := promauto.With(registry)
	factory.NewGauge(prometheus.GaugeOpts{Name: metricStartTime}).Set(float64(1000 + startIndex))
	factory.NewGauge(prometheus.GaugeOpts{Name: metricResident}).Set(float64(1000 * startIndex))
	factory.NewGauge(prometheus.GaugeOpts{Name: metricDisk}).Set(500)
	factory.NewCounter(prometheus.CounterOpts{Name: metricCPU}).Add(2)
	factory.NewCounter(prometheus.CounterOpts{Name: metricRelayIngress}).Add(100)
	factory.NewCounterVec(prometheus.CounterOpts{Name: metricRejections}, []string{"reason"}).WithLabelValues("stale").Inc()
	telemetry.NewTraffic(registry, "api").Ingress.Add(10)
	telemetry.NewTraffic(registry, "peer").Ingress.Add(20)
	telemetry.NewStage(registry, stageExecution).Observe(time.Duration(startIndex*startIndex) * time.Millisecond)
	telemetry.NewStage(registry, stageProof).Observe(time.Millisecond)
	return registry
}

func TestFiguresAccumulateAcrossRestarts(t *testing.T) {
	var registry atomic.Pointer[prometheus.Registry]
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		promhttp.HandlerFor(registry.Load(), promhttp.HandlerOpts{}).ServeHTTP(writer, request)
	}))
	defer server.Close()
	options := devnet.NewOptions(t.TempDir())
	options.SetValidatorCount(2)
	options.Relayers = map[string]int{"replay": 1}
	network, err := devnet.Create(options)
	require.NoError(t, err)
	for _, process := range network.Processes {
		process.MetricsAddress = server.Listener.Addr().String()
	}
	var progress Progress
	monitor := New(network, func() Progress { return progress })
	monitor.httpClient.Timeout = time.Minute
	for startIndex := range 5 {
		registry.Store(buildRegistry(startIndex))
		progress.HasStarted[0] = startIndex > 0
		progress.Saved[0] = uint64(1000 * startIndex)
		monitor.takeSample(t.Context(), true)
		monitor.ScrapeProcess(t.Context(), network.Processes[0])
	}

	figures := monitor.GetFigures(map[string]uint64{"kestrel": 250}, &scenario.GrowthWindows{FromTransfer: 1000, WindowTransfers: 1000})
	usage := figures.Validators["kestrel/validator/0"]
	require.Equal(t, []uint64{150, 4000, 500}, []uint64{usage.IngressBytes, usage.PeakResidentBytes, usage.DiskBytes})
	require.Equal(t, map[string]float64{"kestrel": 2000}, figures.CPUPerTransfer)
	require.Equal(t, map[string]uint64{"stale": 20}, figures.Rejections)
	require.Equal(t, map[string]uint64{"replay": 0}, monitor.CountMisbehaviorAttempts())
	require.InDelta(t, 2, figures.RelayIngressRatio, 0)
	require.InDelta(t, 1, figures.Stages["kestrel"][stageProof].P99, 0.5)
	require.Len(t, figures.Series, 4)
	growth := figures.Growth["kestrel"]
	require.Equal(t, []float64{1, 4, 2, 1}, []float64{growth.ProofP99, growth.ExecutionTime, growth.ResidentMemory, growth.Disk})
	require.Empty(t, monitor.GetFigures(nil, &scenario.GrowthWindows{FromTransfer: 1000, WindowTransfers: 2000}).Growth, "the windows overlap")
}
