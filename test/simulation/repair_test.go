package simulation_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"
)

const (
	// repairVariable gives a seed's process the plan of drawRepairPlan.
	repairVariable = "PROOFRELAY_SIMULATION_REPAIR"
	// repairSiteDelay makes each consensus step last long enough for a crash to fall into it.
	repairSiteDelay = 35 * time.Millisecond
	// repairPhaseCount crashes, repairPhaseStep apart, span a height from its proposal to its last commit.
	repairPhaseCount = 9
	repairPhaseStep  = repairSiteDelay / 2
	repairInterval   = 20 * time.Second
)

// runbookRepairs are the steps of the runbook's section "Damaged data", and all of them together.
var runbookRepairs = [][]string{
	{"consensus/blocks"}, {"locked-blocks", "peer-signing-states"}, {"ledger"}, {"ledger", "consensus", "locked-blocks"},
}

func TestRunbookRepairsWorkFromEveryConsensusStep(t *testing.T) {
	if testing.Short() {
		t.Skip("compiles the standard library")
	}
	t.Parallel()
	executable := getSimulationExecutable(t)
	// Each selects another repair. In seed 36, only the two repaired validators have finalized the interrupted block.
	for _, seed := range []uint64{1, 2, 3, 36} {
		t.Run(fmt.Sprint("repair", seed), func(t *testing.T) {
			t.Parallel()
			checkSeed(t, executable, seed, repairVariable+"=1")
		})
	}
}

// drawRepairPlan crashes all four validators of Kestrel in each phase of a height. Two of them, without which the ledger
// cannot continue, take the repair that the seed selects. The rule about latency then requires that the ledger resumes.
func drawRepairPlan(seed uint64) *plan {
	p := planner{&plan{seed: seed}, rand.New(rand.NewPCG(seed, 1))}
	p.validatorCounts = [2]int{4, 4}
	p.interSiteDelay = repairSiteDelay
	p.relayerBehavior = "withhold"
	paths := runbookRepairs[seed%uint64(len(runbookRepairs))]
	for phase := range time.Duration(repairPhaseCount) {
		names := p.shuffleNames(4, func(index int) string { return getValidatorName(0, index) })
		crash := fault{
			kind: faultCrash, isOutage: true, serverNames: names, deletedPaths: map[string][]string{names[0]: paths, names[1]: paths},
			offset: loadStart + 10*time.Second + phase*repairInterval + (phase+1)*repairPhaseStep, duration: time.Second,
		}
		crash.recoveryOffset = crash.offset + repairInterval - 2*blockIntervals[0]
		p.faults = append(p.faults, crash)
		// The interrupted block has a transfer, and another one needs a later block.
		p.addCustomer(validatorWallet, 0, crash.offset-time.Second)
		p.addCustomer(validatorWallet, 0, crash.getRepairOffset())
	}
	return p.plan
}
