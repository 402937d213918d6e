package consensus

import (
	"sync"
	"time"

	cmtconsensus "github.com/cometbft/cometbft/consensus"
	cstypes "github.com/cometbft/cometbft/consensus/types"
	cmtlog "github.com/cometbft/cometbft/libs/log"

	"github.com/proofrelay/proofrelay/internal/poll"
)

// reevaluationInterval is how often a pending timeout is recomputed, so that it follows a
// correction of the clock or the loss of the proposer.
const reevaluationInterval = 50 * time.Millisecond

// timeout is the underlying type of CometBFT's timeoutInfo. State.SetTimeoutTicker is exported but
// that type's name is not, so ticker takes it as a type parameter. A change upstream fails to compile.
type timeout = struct {
	Duration time.Duration         `json:"duration"`
	Height   int64                 `json:"height"`
	Round    int32                 `json:"round"`
	Step     cstypes.RoundStepType `json:"step"`
}

// timeoutPolicy returns the time left until a timeout that was scheduled elapsed ago expires.
type timeoutPolicy func(pending timeout, elapsed time.Duration) time.Duration

// ticker is a cmtconsensus.TimeoutTicker whose deadlines come from a timeoutPolicy. Like CometBFT's,
// it holds one timeout, which only a later step replaces. Timeouts do not affect safety.
type ticker[T ~timeout] struct {
	policy    timeoutPolicy
	scheduled chan timeout
	expired   chan T
	stopped   chan struct{}
	stopOnce  sync.Once
}

func newTimeoutTicker(policy timeoutPolicy) cmtconsensus.TimeoutTicker {
	return newTicker(cmtconsensus.TimeoutTicker.Chan, policy)
}

// newTicker uses its first argument only to infer T.
func newTicker[T ~timeout](_ func(cmtconsensus.TimeoutTicker) <-chan T, policy timeoutPolicy) *ticker[T] {
	return &ticker[T]{
		policy: policy, scheduled: make(chan timeout, 16), expired: make(chan T), stopped: make(chan struct{}),
	}
}

func (t *ticker[T]) Start() error {
	go t.deliverTimeouts()
	return nil
}

func (t *ticker[T]) Stop() error {
	t.stopOnce.Do(func() { close(t.stopped) })
	return nil
}

func (t *ticker[T]) Chan() <-chan T        { return t.expired }
func (*ticker[T]) SetLogger(cmtlog.Logger) {}

func (t *ticker[T]) ScheduleTimeout(requested T) {
	select {
	case t.scheduled <- timeout(requested):
	case <-t.stopped:
	}
}

func (t *ticker[T]) deliverTimeouts() {
	var (
		latest      timeout
		scheduledAt time.Time
		isPending   bool
	)
	for {
		var expired chan<- T
		var wakeup <-chan time.Time
		if isPending {
			if remaining := t.policy(latest, time.Since(scheduledAt)); remaining > 0 {
				wakeup = time.After(min(remaining, poll.GetTimeToNextTick(reevaluationInterval)))
			} else {
				expired = t.expired
			}
		}
		select {
		case next := <-t.scheduled:
			if cmtconsensus.CompareHRS(next.Height, next.Round, next.Step, latest.Height, latest.Round,
				latest.Step) > 0 {
				latest = next
				scheduledAt = time.Now()
				isPending = true
			}
		case expired <- T(latest):
			isPending = false
		case <-wakeup:
		case <-t.stopped:
			return
		}
	}
}
