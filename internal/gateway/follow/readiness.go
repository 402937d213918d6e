package follow

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/internal/blocktime"
	"github.com/proofrelay/proofrelay/internal/bootclock"
	"github.com/proofrelay/proofrelay/internal/sdk/remote"
)

const (
	// contactTimeout is how long a gateway that is cut off keeps its wallets waiting.
	contactTimeout = 2 * time.Second
	// confirmationTimeout is how long the head may lag.
	confirmationTimeout = 5 * time.Second
	// bodyTimeout is how long the tip may lag behind the head, whose wallets do not need the missing bodies.
	bodyTimeout = 30 * time.Second
	// blockGracePeriod is how long after its slot a block is overdue.
	blockGracePeriod = time.Second
)

// endpointReport is what one endpoint's answers to WaitForBlock have shown.
type endpointReport struct {
	answeredAt bootclock.Time
	// confirmedAt is the time of a recent answer whose height the gateway's tip has reached.
	confirmedAt bootclock.Time
	// pendingHeight and pendingAt are of the oldest later answer. pendingHeight is 0 if there is none.
	pendingHeight  uint64
	pendingAt      bootclock.Time
	recoveryHeight uint64
}

func (r *endpointReport) recordHeight(height, tipHeight uint64, now bootclock.Time) {
	if height <= tipHeight {
		r.confirmedAt = now
		r.pendingHeight = 0
	} else if r.pendingHeight == 0 || height < r.pendingHeight {
		r.pendingHeight = height
		r.pendingAt = now
	}
}

// reportTable combines the endpoints' reports, so that no single endpoint decides.
type reportTable struct {
	// quorumCount endpoints must confirm a tip.
	quorumCount int
	mutex       sync.Mutex
	reports     map[*remote.Endpoint]endpointReport
	tipHeight   uint64
	// combined is read by every waiting wallet every second, and so needs no lock.
	combined atomic.Pointer[endpointReport]
	// tipRecordedAt is nil until the first tip.
	tipRecordedAt atomic.Pointer[bootclock.Time]
}

func newReportTable(endpointCount int) *reportTable {
	table := &reportTable{quorumCount: min(2, endpointCount), reports: map[*remote.Endpoint]endpointReport{}}
	table.combined.Store(new(endpointReport))
	return table
}

func (t *reportTable) addReport(endpoint *remote.Endpoint, answer *proofrelayv1.WaitForBlockResponse, now bootclock.Time) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	added := t.reports[endpoint]
	added.answeredAt = now
	added.recoveryHeight = answer.GetLightClient().GetRecoveryHeight()
	added.recordHeight(answer.GetHeight(), t.tipHeight, now)
	t.reports[endpoint] = added
	t.combineReports(now)
}

// recordTip confirms the answers that announced tipHeight. The next answers take up to pollDuration, during which a
// gateway that has just started would stop being current if its tip became overdue.
func (t *reportTable) recordTip(tipHeight uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.tipHeight = tipHeight
	t.tipRecordedAt.Store(new(bootclock.Now()))
	for endpoint, report := range t.reports {
		if report.pendingHeight != 0 && report.pendingHeight <= tipHeight {
			report.recordHeight(report.pendingHeight, tipHeight, report.pendingAt)
			t.reports[endpoint] = report
		}
	}
	t.combineReports(t.combined.Load().answeredAt)
}

// combineReports requires t.mutex, and a report of answeredAt.
func (t *reportTable) combineReports(answeredAt bootclock.Time) {
	var confirmations []bootclock.Time
	var recoveryHeights []uint64
	for _, report := range t.reports {
		confirmations = append(confirmations, report.confirmedAt)
		if answeredAt.Sub(report.answeredAt) < contactTimeout {
			recoveryHeights = append(recoveryHeights, report.recoveryHeight)
		}
	}
	slices.SortFunc(confirmations, bootclock.Time.Compare)
	slices.Sort(recoveryHeights)
	combined := &endpointReport{answeredAt: answeredAt, recoveryHeight: recoveryHeights[(len(recoveryHeights)-1)/2]}
	if len(confirmations) >= t.quorumCount {
		combined.confirmedAt = confirmations[len(confirmations)-t.quorumCount]
	}
	t.combined.Store(combined)
}

// GetRecoveryHeight returns the median of the endpoints' unproven LightClientState.recovery_height.
func (f *Follower) GetRecoveryHeight() uint64 { return f.reports.combined.Load().recoveryHeight }

// isOverdue reports whether the schedule expects a block above tip by now. A tip that is dated in the future ages from its arrival.
func (f *Follower) isOverdue(tip *Tip) bool {
	if blocktime.IsAhead(tip.commitTime) {
		recordedAt := f.reports.tipRecordedAt.Load()
		return recordedAt == nil || bootclock.Since(*recordedAt) > f.Source.Schedule().BlockInterval+blockGracePeriod
	}
	return time.Since(f.Source.Schedule().GetNextSlotTime(tip.commitTime)) > blockGracePeriod
}

// CheckCurrent returns nil if the head is the ledger's latest block: the schedule expects no later one, or
// the ledger is stalled and its endpoints have none.
func (f *Follower) CheckCurrent() error {
	combined := f.reports.combined.Load()
	tip := f.GetTip()
	head := f.GetHead()
	switch {
	case bootclock.Since(combined.answeredAt) > contactTimeout:
		return fmt.Errorf("the gateway has had no answer from ledger %s within %s", f.Source.ID(), contactTimeout)
	case tip.Height == 0:
		// Every answer about state needs a header, also while the ledger itself has no block.
		return fmt.Errorf("the gateway has no block of ledger %s yet", f.Source.ID())
	case bootclock.Since(combined.confirmedAt) > confirmationTimeout && f.isOverdue(head),
		head.Height > tip.Height && f.Index.GetIncompleteDuration() > bodyTimeout:
		return fmt.Errorf("the gateway is catching up with ledger %s from height %d", f.Source.ID(), tip.Height)
	default:
		return nil
	}
}
