package bench

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"time"

	"github.com/proofrelay/proofrelay/internal/bench/faults"
	"github.com/proofrelay/proofrelay/internal/bench/scenario"
	"github.com/proofrelay/proofrelay/internal/devnet"
	"github.com/proofrelay/proofrelay/internal/poll"
	"golang.org/x/sync/errgroup"
)

// activationTimeout bounds the governance operation of one ledger and the blocks until it takes effect.
const activationTimeout = 5 * time.Minute

// newInjector returns an injector of the given faults into processes, which belong to network.
func newInjector(network *devnet.Devnet, processes []*devnet.Process, planned []scenario.Fault) (*faults.Injector, error) {
	injector, err := faults.NewInjector(planned, processes)
	if err != nil {
		return nil, err
	}
	var manifestMutex sync.Mutex
	injector.Upgrade = func(process *devnet.Process) error {
		manifestMutex.Lock()
		defer manifestMutex.Unlock()
		process.Executable = "" // This selects the current binary.
		// After a reboot, the previous binary must not open data that the current one has migrated.
		return network.Save()
	}
	return injector, nil
}

// activateLatestVersion upgrades each ledger by governance at its offset in the scenario's activation_s.
func (m *measurement) activateLatestVersion(ctx context.Context) error {
	if len(m.plan.Scenario.Activations) == 0 || !m.isFirstShard() {
		return nil
	}
	if m.devnet == nil {
		return errors.New("activation_s requires the validators' keys: --network must be in a directory that generate wrote")
	}
	var group errgroup.Group
	for index, ledger := range m.ledgers {
		group.Go(func() error {
			activationTime := m.startTime.Add(m.plan.Scenario.Activations[ledger.ID()].Duration())
			ctx, cancel := context.WithDeadline(ctx, activationTime.Add(activationTimeout))
			defer cancel()
			if err := poll.Sleep(ctx, time.Until(activationTime)); err != nil {
				return err
			}
			slog.Info("activating the latest protocol version", "ledger", ledger.ID())
			if err := m.devnet.UpgradeLedger(ctx, ledger); err != nil {
				return err
			}
			tip, err := ledger.GetTip(ctx)
			if err == nil {
				m.activationHeights[index] = tip.Height()
			}
			return err
		})
	}
	return group.Wait()
}
