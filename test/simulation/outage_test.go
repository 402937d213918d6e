package simulation_test

import (
	"context"
	"flag"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/proofrelay/proofrelay/client"
)

const (
	// outageVariable gives a seed's process the plan of drawOutagePlan, with that duration.
	outageVariable = "PROOFRELAY_SIMULATION_OUTAGE"
	// dailyAverageRate is in transfers per second. Each steadySender sends it for steadySenderDuration.
	dailyAverageRate     = 23
	steadySenderDuration = time.Minute
	// A burst has burstWalletCount wallets and one bulk sender per burstSenderInterval of the outage.
	burstWalletCount    = 20
	burstSenderInterval = time.Hour
	// outageWalletCount further wallets start at even intervals.
	outageWalletCount = 40
)

var outageDuration = flag.Duration("outage-duration", client.DefaultTimeout+time.Minute, "virtual duration of the halt in TestLongOutage")

func TestLongOutage(t *testing.T) {
	if testing.Short() {
		t.Skip("compiles the standard library")
	}
	t.Parallel()
	checkSeed(t, getSimulationExecutable(t), 1, outageVariable+"="+outageDuration.String())
}

// drawOutagePlan halts Osprey for duration, while transfers arrive at the daily average and in two bursts. A waiting
// wallet costs CPU time in every slot, so most transfers come from senders that do not wait.
func drawOutagePlan(seed uint64, duration time.Duration) *plan {
	p := planner{&plan{seed: seed}, rand.New(rand.NewPCG(seed, 1))}
	p.validatorCounts = [2]int{4, 4}
	p.interSiteDelay = 10 * time.Millisecond
	p.relayersUseGateways = true
	p.relayerBehavior = "withhold"
	halt := fault{
		kind: faultCrash, isOutage: true, serverNames: []string{getValidatorName(1, 0), getValidatorName(1, 1)},
		ledgerIndex: 1, offset: p.drawSlotPhase(loadStart+20*time.Second, 1), duration: duration,
	}
	halt.recoveryOffset = halt.getRepairOffset() + halt.getRecoveryTime(blockIntervals[1])
	p.faults = []fault{halt}
	p.extraDuration = duration
	endOffset := halt.getRepairOffset() + 2*blockIntervals[1]
	for offset := loadStart; offset < endOffset; offset += steadySenderDuration {
		p.addCustomer(steadySender, 0, offset)
	}
	for offset := loadStart; offset < endOffset; offset += endOffset / outageWalletCount {
		kind := drawElement(p, gatewayWallet, gatewayWallet, validatorWallet, orderedWallet, expiringWallet, haltedSourceWallet)
		sourceIndex := 0
		if kind == haltedSourceWallet {
			sourceIndex = 1
		}
		p.addCustomer(kind, sourceIndex, offset)
	}
	for _, offset := range []time.Duration{halt.offset + duration/20, halt.offset + duration*9/10} {
		for range burstWalletCount {
			p.addCustomer(gatewayWallet, 0, offset+p.drawDuration(0, time.Second))
		}
		for index := range 1 + duration/burstSenderInterval {
			p.addCustomer(bulkSender, 0, offset+index*blockIntervals[0])
		}
	}
	for range burstWalletCount {
		p.addCustomer(gatewayWallet, p.IntN(2), p.drawDuration(halt.getRepairOffset(), endOffset))
	}
	return p.plan
}

// checkLongOutage requires that every wallet has verified its outcome, and that the repair has not made the waiting
// wallets reconnect. It also fails if the plan has missed one of the cases for which it exists.
func (c *cluster) checkLongOutage() {
	halt := c.plan.faults[0]
	var longestWait time.Duration
	var refundCount int
	for _, s := range c.recorder.sessions {
		if s.kind.hasManyTransfers() {
			continue
		}
		if s.outcome == "" {
			c.recorder.reportSessionViolation(ruleLongOutage, s, "has verified no outcome")
		}
		isNewWatch := func(e event) bool {
			return e.offset >= halt.getRepairOffset() && strings.HasSuffix(e.description, "calls WatchTransaction")
		}
		if s.kind == gatewayWallet && s.submitOffset < halt.getRepairOffset()-time.Minute && slices.ContainsFunc(s.events, isNewWatch) {
			c.recorder.reportSessionViolation(ruleLongOutage, s, "has repeated its watch after the repair")
		}
		if s.kind == gatewayWallet && isCredited(s.outcome) {
			longestWait = max(longestWait, s.outcomeOffset-s.submitOffset)
		}
		if s.kind == haltedSourceWallet && s.outcome == client.StateRefunded {
			refundCount++
		}
	}
	if minWait := halt.duration * 9 / 10; longestWait < minWait || (refundCount == 0 && halt.duration > client.DefaultTimeout) {
		c.recorder.reportViolation(ruleLongOutage, "the longest wait is %s and %d transfers passed the default timeout, expected at least %s and 1",
			longestWait, refundCount, minWait)
	}
}

// sendSteadily submits dailyAverageRate new transfers each second.
func (s *session) sendSteadily(ctx context.Context) error {
	for elapsed := time.Duration(0); elapsed < steadySenderDuration; elapsed += time.Second {
		s.cluster.sleepUntil(s.startOffset + elapsed)
		signed, err := s.prepareTransfers(ctx, dailyAverageRate)
		if err == nil {
			err = s.submitTransfers(ctx, signed)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
