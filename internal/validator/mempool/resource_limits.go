package mempool

import (
	"cmp"
	"encoding/binary"
	"math"
	"time"

	"github.com/proofrelay/proofrelay/internal/validator/mempool/saturation"
	"github.com/proofrelay/proofrelay/internal/validator/peer"
	"github.com/proofrelay/proofrelay/protocol"
)

// A resource limit is the rate that a validator's CPU, disk or network sustains. Validators announce theirs, because
// the one with the fastest machine would otherwise admit what the others refuse, and blocks need a quorum.

// announcementLifetime covers a few lost or late announcements.
const announcementLifetime = 4 * saturation.SampleInterval

// announcement is a validator's latest resource limit.
type announcement struct {
	rate       float64
	expiryTime time.Time
}

// applyResourceLimits lowers the rate, and returns leastBurst or a lower burst. It requires p.mutex.
func (p *Pool) applyResourceLimits(leastBurst float64) (burst float64) {
	l := &p.limits
	burst = leastBurst
	localRate := cmp.Or(l.cpu.GetLimit(), l.maximumRate)
	p.applyResourceLimit("cpu", localRate)
	for _, limit := range l.bandwidths {
		if rate := limit.getRate(l.maximumRate); rate < l.maximumRate {
			p.applyResourceLimit(limit.name, rate)
			localRate = min(localRate, rate)
			burst = min(burst, rate)
		}
	}
	p.local.announced = announcement{localRate, l.now().Add(announcementLifetime)}
	p.applyResourceLimit("peers", p.findQuorumRate())
	return burst
}

func (p *Pool) applyResourceLimit(name string, rate float64) {
	if rate < p.limits.maximumRate {
		p.limits.lowerRate(name, rate)
		p.limits.lowerRate(name, p.computeCompensatedRate(rate))
	}
}

// computeCompensatedRate returns the rate that brings the transfers of one block of the slower ledger to a mean of
// meanRate, or 0 once the last of them is proposed. It makes up for the burst, and for the time before a limit was known.
func (p *Pool) computeCompensatedRate(meanRate float64) float64 {
	blocks := &p.limits.blocks
	if blocks.commitTime.IsZero() {
		return 0
	}
	slower := p.getSlowerSchedule()
	nextSlotTime := p.options.Schedule.GetNextSlotTime(blocks.commitTime)
	remaining := slower.GetNextSlotTime(nextSlotTime).Sub(p.options.Now()) - p.options.Schedule.BlockInterval
	if remaining <= 0 {
		return 0
	}
	freeWeight := meanRate*slower.BlockInterval.Seconds() - float64(p.weight)
	if slower.GetSlot(nextSlotTime) == slower.GetSlot(blocks.commitTime) {
		freeWeight -= float64(blocks.countInSlowerSlot)
	}
	return max(freeWeight/remaining.Seconds(), minFillRateFraction*meanRate, saturation.MinDelayLimit)
}

func (p *Pool) getSlowerSchedule() protocol.Schedule {
	slower := p.options.Schedule
	slower.BlockInterval = max(slower.BlockInterval, p.options.CounterpartySchedule.BlockInterval)
	return slower
}

// findQuorumRate returns the lowest rate at or below which more than a third of the voting power have their limits.
// Faulty validators therefore cannot make it lower than an honest one's limit.
func (p *Pool) findQuorumRate() float64 {
	now := p.limits.now()
	return -findOneThirdMaximum(p.reservations.state.Validators(), func(id peer.ID) float64 {
		for _, source := range p.origins {
			if source.id == id && now.Before(source.announced.expiryTime) {
				return -source.announced.rate
			}
		}
		return -p.limits.maximumRate
	})
}

// announceResourceLimit sends nothing while no resource limits the rate. It requires p.mutex.
func (p *Pool) announceResourceLimit() {
	if rate := p.local.announced.rate; rate < p.limits.maximumRate {
		p.options.Mesh.Broadcast(peer.TypeResourceLimit, binary.BigEndian.AppendUint32(nil, uint32(min(rate, math.MaxUint32))))
	}
}

// receiveResourceLimit handles a peer.TypeResourceLimit message, which takes effect with the next load sample.
func (p *Pool) receiveResourceLimit(from peer.ID, message []byte) {
	if len(message) != 4 {
		return
	}
	rate := max(float64(binary.BigEndian.Uint32(message)), saturation.MinDelayLimit)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.getOrigin(from).announced = announcement{rate, p.limits.now().Add(announcementLifetime)}
}
