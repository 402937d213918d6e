package mempool

import (
	"context"
	"time"

	"github.com/proofrelay/proofrelay/internal/poll"
	"github.com/proofrelay/proofrelay/internal/validator/cpuload"
	"github.com/proofrelay/proofrelay/internal/validator/mempool/saturation"
)

const procMountPoint = "/proc"

// A batch with an invalid signature is verified again in parts, and then one by one. These are upper
// bounds of that work for one request, in units of one valid signature. Without them, invalid
// signatures would make the machine appear slower than it is, and lower the limit.
const (
	fallbackWorkPerRequest     = 2048
	fallbackWorkPerTransaction = 5
)

// loadReading holds the cumulative counters from which samples are computed.
type loadReading struct {
	readTime         time.Time
	cpu              cpuload.Counters
	verificationWork uint64
}

// sampleLoad updates the "cpu" limit until ctx ends. A failed reading counts as an idle sample, so
// the limit is never active on a system without a proc file system.
func (p *Pool) sampleLoad(ctx context.Context) {
	previous, err := p.readLoad()
	if err != nil {
		p.options.Logger.Warn("the admission rate cannot adapt to the CPU load, only to late blocks", "error", err)
	}
	for poll.Sleep(ctx, saturation.SampleInterval) == nil {
		var sample saturation.Sample
		current, err := p.readLoad()
		if err == nil && previous != nil {
			sample.Rate = float64(current.verificationWork-previous.verificationWork) / current.readTime.Sub(previous.readTime).Seconds()
			sample.Utilization = current.cpu.ComputeUtilization(previous.cpu)
		}
		p.addLoadSample(sample)
		previous = current
	}
}

func (p *Pool) readLoad() (*loadReading, error) {
	now := time.Now()
	work := p.countVerificationWork()
	cpu, err := cpuload.ReadCounters(procMountPoint, now)
	if err != nil {
		return nil, err
	}
	return &loadReading{readTime: now, cpu: cpu, verificationWork: work}, nil
}

func (p *Pool) countVerificationWork() uint64 {
	return p.options.Verifier.VerifiedCount() + p.fallbackWork.Load()
}

func (p *Pool) addLoadSample(sample saturation.Sample) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	sample.HasRefusals = p.limits.hasRefusals
	p.limits.hasRefusals = false
	p.limits.cpu.AddSample(p.limits.now(), sample)
	p.updateRates()
	p.announceResourceLimit()
}

func (p *Pool) getRateLimit() float64 {
	p.lockAtTip()
	defer p.mutex.Unlock()
	return p.limits.rate
}
