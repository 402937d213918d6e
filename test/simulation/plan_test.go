package simulation_test

import (
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/proofrelay/proofrelay/internal/bench/misbehavior"
	"github.com/proofrelay/proofrelay/protocol"
)

const (
	siteCount    = 3
	gatewayCount = 3
	relayerCount = 2

	// Every instant of a plan is an offset from the genesis time. The ordered channels are open by loadStart.
	loadStart = 30 * time.Second
	loadEnd   = loadStart + 180*time.Second
	// An instant within slotMargin of a slot's start races with its proposal or its votes.
	slotMargin = 300 * time.Millisecond
	// historyRetention outlasts every fault, so a gateway that keeps its disk misses no block.
	historyRetention = 72 * time.Second
)

var (
	ledgerIDs      = [2]string{"kestrel", "osprey"}
	blockIntervals = [2]time.Duration{2 * time.Second, 12 * time.Second}
)

// plan is everything that a seed determines.
type plan struct {
	seed                uint64
	validatorCounts     [2]int
	interSiteDelay      time.Duration
	relayersUseGateways bool
	// relayerBehavior names the misbehavior of one additional relayer.
	relayerBehavior string
	// upgradeOffset is zero if the network starts at the latest protocol version.
	upgradeOffset time.Duration
	setChanges    []*setChange
	faults        []fault
	customers     []customer
	// pruningCount validators of each ledger keep only historyRetention. If all do, the gateways are the archives.
	pruningCount int
	// liarNames is empty, or has a validator of each ledger and then a gateway.
	liarNames []string
	accounts  []*account
	// paymentDelay postpones the payers on an upgraded network, so that they begin before it accepts payment IDs and end after that.
	paymentDelay time.Duration
	// extraDuration postpones the end of the load beyond loadEnd.
	extraDuration time.Duration
}

// setChange gives each validator of a ledger a new voting power, which is zero for one that leaves the set.
type setChange struct {
	offset      time.Duration
	ledgerIndex int
	powers      []uint64
	// endOffset is set once the new set has signed a block.
	endOffset time.Duration
}

func (p *plan) String() string {
	return fmt.Sprintf("seed %d: %d+%d validators, %s between sites, relayers use gateways: %t, faulty relayer: %s, %d faults, %d set changes, upgrade: %t, "+
		"pruning validators: %d, liars: %v",
		p.seed, p.validatorCounts[0], p.validatorCounts[1], p.interSiteDelay, p.relayersUseGateways, p.relayerBehavior,
		len(p.faults), len(p.setChanges), p.upgradeOffset > 0, p.pruningCount, p.liarNames)
}

func (p *plan) prunesEverywhere() bool { return p.pruningCount == slices.Max(p.validatorCounts[:]) }

// getPaymentActivationOffset returns a time at which both ledgers accept payment IDs, even if faults delay the upgrade and its blocks.
func (p *plan) getPaymentActivationOffset() time.Duration {
	if p.upgradeOffset == 0 {
		return 0
	}
	return p.faults[len(p.faults)-1].recoveryOffset + protocol.MaxValidity + 4*blockIntervals[1]
}

func (p *plan) deriveKey(name string) protocol.PrivateKey {
	return protocol.NewPrivateKey(sha256.Sum256(fmt.Appendf(nil, "%d/%s", p.seed, name)))
}

func (p *plan) getDelay(sourceSite, destinationSite int) time.Duration {
	switch {
	case sourceSite == customerSite || destinationSite == customerSite:
		return 10 * time.Millisecond
	case sourceSite == destinationSite:
		return 250 * time.Microsecond
	default:
		return p.interSiteDelay
	}
}

type planner struct {
	*plan
	*rand.Rand
}

func drawPlan(seed uint64) *plan {
	p := planner{&plan{seed: seed}, rand.New(rand.NewPCG(seed, 1))}
	p.validatorCounts = drawElement(p, [][2]int{{4, 4}, {5, 5}, {7, 4}, {4, 7}}...)
	p.interSiteDelay = drawElement(p, time.Millisecond, 10*time.Millisecond, 35*time.Millisecond)
	p.relayersUseGateways = p.IntN(2) == 0
	p.relayerBehavior = drawElement(p, misbehavior.ListBehaviors()...)
	if p.IntN(4) == 0 {
		p.upgradeOffset = p.drawDuration(loadStart, loadEnd-time.Minute)
	}
	for ledgerIndex := range ledgerIDs {
		for range drawElement(p, 0, 0, 1, 2) {
			p.setChanges = append(p.setChanges, p.drawSetChange(ledgerIndex))
		}
	}
	p.pruningCount = drawElement(p, 0, 2, slices.Max(p.validatorCounts[:]), slices.Max(p.validatorCounts[:]))
	p.drawFaults()
	p.drawCustomers()
	if p.IntN(3) > 0 {
		p.liarNames = []string{
			getValidatorName(0, p.IntN(p.validatorCounts[0])), getValidatorName(1, p.IntN(p.validatorCounts[1])), getGatewayName(1 + p.IntN(gatewayCount-1)),
		}
	}
	if p.upgradeOffset > 0 {
		p.paymentDelay = p.upgradeOffset + protocol.MaxValidity - loadEnd + time.Minute
	}
	if p.upgradeOffset == 0 || p.IntN(3) == 0 {
		p.accounts = []*account{p.drawAccount(0), p.drawAccount(1)}
	}
	return p.plan
}

// drawSetChange keeps the powers so close that they tolerate as many failed members as equal powers do.
func (p planner) drawSetChange(ledgerIndex int) *setChange {
	change := &setChange{offset: p.drawDuration(loadStart, loadEnd-30*time.Second), ledgerIndex: ledgerIndex}
	for range p.validatorCounts[ledgerIndex] {
		change.powers = append(change.powers, 100+p.Uint64N(10))
	}
	if len(change.powers)%3 != 1 {
		change.powers[p.IntN(len(change.powers))] = 0
	}
	return change
}

func drawElement[T any](p planner, elements ...T) T { return elements[p.IntN(len(elements))] }

func (p planner) drawDuration(minimum, maximum time.Duration) time.Duration {
	return minimum + time.Duration(p.Int64N(int64(maximum-minimum)))
}

// drawSlotPhase returns an offset from earliest on. Half of the results are within slotMargin of a slot's start.
func (p planner) drawSlotPhase(earliest time.Duration, ledgerIndex int) time.Duration {
	interval := blockIntervals[ledgerIndex]
	if p.IntN(2) == 0 {
		return earliest + p.drawDuration(0, interval)
	}
	return (earliest + slotMargin + interval).Truncate(interval) + p.drawDuration(-slotMargin, slotMargin)
}

func getValidatorName(ledgerIndex, index int) string {
	return fmt.Sprintf("%s/validator/%d", ledgerIDs[ledgerIndex], index)
}

func getGatewayName(index int) string { return fmt.Sprintf("gateway/%d", index) }
func getRelayerName(index int) string { return fmt.Sprintf("relayer/honest/%d", index) }
