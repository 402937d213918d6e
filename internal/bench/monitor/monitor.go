// Package monitor samples the Prometheus metrics of every process of a run, on any host, and turns
// them into the report's resource figures and time series. Counters are accumulated across restarts.
package monitor

import (
	"context"
	"net/http"
	"sync"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sync/errgroup"

	"github.com/proofrelay/proofrelay/internal/bench/scenario"
	"github.com/proofrelay/proofrelay/internal/devnet"
	"github.com/proofrelay/proofrelay/internal/poll"
)

const (
	scrapeTimeout     = 1500 * time.Millisecond
	scrapeConcurrency = 64
	// The sample interval is a multiple of minSampleInterval that gives about maxSampleCount samples.
	minSampleInterval = 2 * time.Second
	maxSampleCount    = 300
	// relayerSamplePeriod is the number of samples per scrape of the relayers.
	relayerSamplePeriod = 3
)

// Monitor samples one set of processes. ScrapeProcess may be called concurrently with any method.
type Monitor struct {
	httpClient  *http.Client
	validators  [2][]*processState
	relayers    []*processState
	gateways    []*processState
	byName      map[string]*processState
	getProgress func() Progress
	start       time.Time
	samples     []sample
}

// Progress describes the load so far, by source ledger index.
type Progress struct {
	HasStarted [2]bool
	// Saved counts the transfers of all load generators.
	Saved             [2]uint64
	HasRunningWallets bool
}

// sample is the state of both ledgers' validators at one time.
type sample struct {
	offset time.Duration
	Progress
	// counters holds the sums over a ledger's validators, and gauges their means.
	counters, gauges  [2]values
	gatewayCPUSeconds float64
}

type processState struct {
	process *devnet.Process

	mutex  sync.Mutex
	latest scrape
	// earlierCounters holds the final counters of the process's previous starts.
	earlierCounters   values
	peakResidentBytes uint64
	// initialCPUSeconds is the CPU time at the first sample. Only Monitor.Run writes it.
	initialCPUSeconds float64
}

// New returns a monitor of the processes of network.
func New(network *devnet.Devnet, getProgress func() Progress) *Monitor {
	monitor := &Monitor{
		httpClient: &http.Client{Transport: &http.Transport{DisableCompression: true}, Timeout: scrapeTimeout},
		byName:     map[string]*processState{}, getProgress: getProgress,
	}
	for _, process := range network.Processes {
		state := &processState{process: process, earlierCounters: values{}}
		monitor.byName[process.Name] = state
		if ledgerIndex, err := scenario.GetLedgerIndex(process.LedgerID); err == nil {
			monitor.validators[ledgerIndex] = append(monitor.validators[ledgerIndex], state)
		} else if process.Role == devnet.RoleRelayer {
			monitor.relayers = append(monitor.relayers, state)
		} else if process.Role == devnet.RoleGateway {
			monitor.gateways = append(monitor.gateways, state)
		}
	}
	return monitor
}

// Run takes samples from start until ctx ends, and then a last one. expectedDuration sets the interval.
func (m *Monitor) Run(ctx context.Context, start time.Time, expectedDuration time.Duration) {
	defer m.httpClient.CloseIdleConnections()
	m.start = start
	interval := minSampleInterval * (1 + expectedDuration/(maxSampleCount*minSampleInterval))
	for sampleTime := start; poll.Sleep(ctx, time.Until(sampleTime)) == nil; {
		m.takeSample(ctx, len(m.samples)%relayerSamplePeriod == 0)
		sampleTime = start.Add(time.Since(start).Truncate(interval) + interval)
	}
	m.takeSample(context.WithoutCancel(ctx), true)
}

func (m *Monitor) takeSample(ctx context.Context, includeRelayers bool) {
	current := sample{offset: time.Since(m.start), Progress: m.getProgress()}
	var group errgroup.Group
	group.SetLimit(scrapeConcurrency)
	for _, state := range m.byName {
		if includeRelayers || state.process.Role != devnet.RoleRelayer {
			group.Go(func() error { m.ScrapeProcess(ctx, state.process); return nil })
		}
	}
	_ = group.Wait() // Scraping returns no error.
	if len(m.samples) == 0 {
		for _, state := range m.byName {
			state.initialCPUSeconds = state.getUsage().CPUSeconds
		}
	}
	for ledgerIndex, validators := range m.validators {
		current.counters[ledgerIndex] = values{}
		current.gauges[ledgerIndex] = values{}
		for _, validator := range validators {
			totals, _ := validator.getTotals()
			current.counters[ledgerIndex].addScaled(totals.counters, 1)
			current.gauges[ledgerIndex].addScaled(totals.gauges, 1/float64(len(validators)))
		}
	}
	for _, gateway := range m.gateways {
		current.gatewayCPUSeconds += gateway.getUsage().CPUSeconds
	}
	m.samples = append(m.samples, current)
}

// ScrapeProcess updates the metrics of process. One that does not answer, because it is stopped or
// paused, keeps its previous values.
func (m *Monitor) ScrapeProcess(ctx context.Context, process *devnet.Process) {
	current, err := fetchScrape(ctx, m.httpClient, process.MetricsAddress)
	if err != nil {
		return
	}
	localPeakBytes := ReadPeakResidentBytes(process.PID())
	state := m.byName[process.Name]
	state.mutex.Lock()
	defer state.mutex.Unlock()
	state.peakResidentBytes = max(state.peakResidentBytes, localPeakBytes, uint64(current.gauges.getValue(metricResident, "")))
	if current.gauges.getValue(metricStartTime, "") != state.latest.gauges.getValue(metricStartTime, "") {
		state.earlierCounters.addScaled(state.latest.counters, 1)
	}
	state.latest = current
}

// ReadPeakResidentBytes returns the kernel's exact peak for a process on this machine, or 0 where
// that is not available.
func ReadPeakResidentBytes(pid int) uint64 {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return 0
	}
	status, _ := process.NewStatus() // The zero status stands for a process that has exited.
	return status.VmHWM
}

// getTotals returns the latest gauges, and the counters since the process's first start.
func (s *processState) getTotals() (totals scrape, peakResidentBytes uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	totals = scrape{counters: values{}, gauges: s.latest.gauges}
	totals.counters.addScaled(s.earlierCounters, 1)
	totals.counters.addScaled(s.latest.counters, 1)
	return totals, s.peakResidentBytes
}
