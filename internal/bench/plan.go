// Package bench is the benchmark and fault harness behind proofrelay-bench.
//
// Run creates a devnet on this machine and measures it. MeasureNetwork and CheckNetwork do the same
// for a network that runs elsewhere. A measurement connects the subpackages like this:
//
//	workload -> load -> validators -> follower -+-> tracker       each transfer's outcome and latency
//	                        ^                   +-> audit         promises P2 to P4
//	                     faults                 +-> balancecheck  final balances of a sample
//	                                            +-> relaystats    relay bytes, header delay, fees
//	monitor samples every process's metrics, and report evaluates the result.
//
// Outcomes come only from blocks verified against the light client, never from a validator's claim.
package bench

import (
	"errors"
	"fmt"

	"github.com/proofrelay/proofrelay/internal/bench/customer"
	"github.com/proofrelay/proofrelay/internal/bench/deployment"
	"github.com/proofrelay/proofrelay/internal/bench/faultygateway"
	"github.com/proofrelay/proofrelay/internal/bench/misbehavior"
	"github.com/proofrelay/proofrelay/internal/bench/report"
	"github.com/proofrelay/proofrelay/internal/bench/scenario"
	"github.com/proofrelay/proofrelay/internal/bench/workload"
	"github.com/proofrelay/proofrelay/internal/devnet"
)

// Inputs names what to measure.
type Inputs struct {
	ScenarioPath string
	// TracePath, if set, replaces the scenario's load.
	TracePath string
	Seed      uint64
	Shard     workload.Shard
	// ProfileDirectory, if set, receives a CPU profile of each process.
	ProfileDirectory string
}

// Plan is a set of validated inputs.
type Plan struct {
	Inputs
	Scenario *scenario.Scenario
	Workload *workload.Workload
}

// LoadScenario reads the scenario at path and checks its behaviors, report keys and validator settings.
func LoadScenario(path string) (*scenario.Scenario, error) {
	definition, err := scenario.Load(path, scenario.Behaviors{
		Relayers:  append([]string{devnet.HonestGroup}, misbehavior.ListBehaviors()...),
		Customers: customer.ListBehaviors(),
		Gateways:  faultygateway.ListBehaviors(),
	})
	if err != nil {
		return nil, err
	}
	if err := errors.Join(report.CheckKeys(definition), deployment.CheckSettings(definition.ValidatorSettings)); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return definition, nil
}

// LoadPlan reads and validates the files of inputs.
func LoadPlan(inputs Inputs) (*Plan, error) {
	definition, err := LoadScenario(inputs.ScenarioPath)
	if err != nil {
		return nil, err
	}
	if fraction := inputs.Shard.LastFraction; fraction < 0 || fraction >= 1 {
		return nil, fmt.Errorf("--last-shard-fraction is %v, expected at least 0 and less than 1", fraction)
	}
	plan := &Plan{Inputs: inputs, Scenario: definition}
	if inputs.TracePath == "" {
		plan.Workload = workload.NewSynthetic(definition, inputs.Seed, inputs.Shard)
	} else if plan.Workload, err = workload.OpenTrace(inputs.TracePath, definition, inputs.Shard); err != nil {
		return nil, err
	}
	return plan, nil
}
