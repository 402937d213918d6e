//go:build knownbugs

package waitrule_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/waitrule"
)

// A wallet's traffic is five transmissions of equal size: three open a watch, and two carry the result.
const (
	openingTransmissionCount = 3
	resultTransmissionCount  = 2
	// transmissionsPerTick gives the link a capacity of 40 wallets/s.
	transmissionsPerTick = 10
	// refusalQueueLength is the queue of 150 ms above which gateways refuse new connections.
	refusalQueueLength = 3 * transmissionsPerTick
)

// linkModel runs wallets against honest gateways that share one link with a FIFO queue.
type linkModel struct {
	config waitrule.Config
	random *rand.Rand
	// isControl means that gateways refuse no connection, and that a wallet opens only one.
	isControl bool

	now     time.Time
	queue   []func()
	wallets []*linkWallet
	// latencies has an entry for each wallet that has its result.
	latencies []time.Duration
}

type linkWallet struct {
	wait      *waitrule.Wait
	startTime time.Time
	// creditTime is zero until a gateway has the transaction.
	creditTime time.Time
	watches    map[waitrule.Role]*linkWatch
}

type linkWatch struct {
	// awaitsCredit means that the watch is open, and its result is not yet queued.
	awaitsCredit bool
}

// findRole returns false if watch has ended.
func (w *linkWallet) findRole(watch *linkWatch) (waitrule.Role, bool) {
	for role, running := range w.watches {
		if running == watch {
			return role, true
		}
	}
	return 0, false
}

func (m *linkModel) runLoad(walletsPerSecond int, duration time.Duration) {
	startedCount := 0
	for m.now = genesisTime; m.now.Before(genesisTime.Add(duration)); m.now = m.now.Add(tickInterval) {
		for ; float64(startedCount) < m.now.Sub(genesisTime).Seconds()*float64(walletsPerSecond); startedCount++ {
			wait := waitrule.NewWait(m.config, m.now, waitrule.AwaitingInclusion, time.Time{})
			wallet := &linkWallet{wait: wait, startTime: m.now, watches: map[waitrule.Role]*linkWatch{}}
			m.wallets = append(m.wallets, wallet)
			m.startWatch(wallet, waitrule.RolePrimary)
		}
		for _, wallet := range m.wallets {
			m.advanceWallet(wallet)
		}
		for count := 0; count < transmissionsPerTick && len(m.queue) > 0; count++ {
			deliver := m.queue[0]
			m.queue = m.queue[1:]
			deliver()
		}
		m.wallets = slices.DeleteFunc(m.wallets, func(wallet *linkWallet) bool { return wallet.wait.GetStage() == waitrule.Done })
	}
}

func (m *linkModel) advanceWallet(wallet *linkWallet) {
	for _, role := range []waitrule.Role{waitrule.RolePrimary, waitrule.RoleProbe} {
		if watch := wallet.watches[role]; watch != nil && watch.awaitsCredit && m.now.After(wallet.creditTime) {
			watch.awaitsCredit = false
			m.queue = append(m.queue, slices.Repeat([]func(){func() {}}, resultTransmissionCount-1)...)
			m.queue = append(m.queue, func() { m.deliverResult(wallet, watch) })
		}
	}
	if !m.now.Before(wallet.wait.GetWakeTime()) && !m.isControl {
		m.applyEvent(wallet, waitrule.Event{Kind: waitrule.EventTimer})
	}
}

func (m *linkModel) deliverResult(wallet *linkWallet, watch *linkWatch) {
	if role, isRunning := wallet.findRole(watch); isRunning {
		m.applyEvent(wallet, waitrule.Event{Kind: waitrule.EventProgress, Role: role, Stage: waitrule.Done})
		clear(wallet.watches)
		m.latencies = append(m.latencies, m.now.Sub(wallet.startTime))
	}
}

func (m *linkModel) startWatch(wallet *linkWallet, role waitrule.Role) {
	watch := new(linkWatch)
	wallet.watches[role] = watch
	m.sendOpening(wallet, watch, 1)
}

// sendOpening queues the transmission with that number, from 1 on. A watch that has ended sends no further one.
func (m *linkModel) sendOpening(wallet *linkWallet, watch *linkWatch, number int) {
	isRefused := !m.isControl && number == 1 && len(m.queue) > refusalQueueLength
	m.queue = append(m.queue, func() {
		switch role, isRunning := wallet.findRole(watch); {
		case !isRunning:
		case isRefused:
			delete(wallet.watches, role)
			m.applyEvent(wallet, waitrule.Event{Kind: waitrule.EventOverload, Role: role})
		case number < openingTransmissionCount:
			m.sendOpening(wallet, watch, number+1)
		default:
			if wallet.creditTime.IsZero() {
				wallet.creditTime = m.config.Destination.GetNextSlotTime(m.config.Source.GetNextSlotTime(m.now))
			}
			watch.awaitsCredit = true
			if m.applyEvent(wallet, waitrule.Event{Kind: waitrule.EventAnswer, Role: role}).PromoteProbe {
				role = waitrule.RolePrimary
			}
			if _, isRunning = wallet.findRole(watch); isRunning {
				m.applyEvent(wallet, waitrule.Event{Kind: waitrule.EventReceipt, Role: role})
			}
		}
	})
}

func (m *linkModel) applyEvent(wallet *linkWallet, event waitrule.Event) waitrule.Actions {
	event.Time, event.Jitter = m.now, m.random.Float64()
	actions := wallet.wait.HandleEvent(event)
	if actions.PromoteProbe {
		wallet.watches[waitrule.RolePrimary] = wallet.watches[waitrule.RoleProbe]
	}
	if actions.PromoteProbe || actions.CancelProbe {
		delete(wallet.watches, waitrule.RoleProbe)
	}
	if actions.StartProbe {
		m.startWatch(wallet, waitrule.RoleProbe)
	}
	return actions
}

// A block releases its results at once, which fills the link for seconds. Gateways then refuse connections, receipts
// are late, and the wallets' further connections keep the link full.
func TestKnownBugRetriesCollapseALinkThatCouldCarryTheLoad(t *testing.T) {
	const walletsPerSecond, duration, maxLatency = 32, 190 * time.Second, 16 * time.Second
	expectedCount := walletsPerSecond * int((duration - maxLatency).Seconds())
	countTimelyResults := func(isControl bool) int {
		config := (&testCase{Keys: true, DefersSaved: true, RoundLength: 2}).buildConfig()
		config.Validity = 10 * time.Minute
		model := linkModel{config: config, random: rand.New(rand.NewPCG(1, 1)), isControl: isControl}
		model.runLoad(walletsPerSecond, duration)
		return len(slices.DeleteFunc(model.latencies, func(latency time.Duration) bool { return latency > maxLatency }))
	}
	require.GreaterOrEqual(t, countTimelyResults(true), expectedCount, "the link must carry the load with one connection per wallet")
	timelyCount := countTimelyResults(false)
	require.GreaterOrEqual(t, timelyCount, expectedCount*9/10,
		"BUG: at 80%% of the link's capacity, %d of %d wallets have their result within %s", timelyCount, expectedCount, maxLatency)
}
