package bench

import (
	"context"
	"errors"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/proofrelay/proofrelay/internal/bench/setchange"
	"github.com/proofrelay/proofrelay/internal/poll"
)

// maxBlocksPerSetChange bounds the time of the changes.
const maxBlocksPerSetChange = 4

// changeValidatorSets returns once the scenario's validator_set_changes are relayed. The first shard submits them.
func (m *measurement) changeValidatorSets(ctx context.Context) error {
	changeCount := m.plan.Scenario.ValidatorSetChanges
	if changeCount == 0 {
		return nil
	}
	if m.isFirstShard() && m.devnet == nil {
		return errors.New("validator_set_changes requires the validators' keys: --network must be in a directory that generate wrote")
	}
	blockInterval := max(m.ledgers[0].Schedule().BlockInterval, m.ledgers[1].Schedule().BlockInterval)
	ctx, cancel := context.WithTimeout(ctx, preparationTimeout+time.Duration(changeCount*maxBlocksPerSetChange)*blockInterval)
	defer cancel()
	group, ctx := errgroup.WithContext(ctx)
	if m.isFirstShard() {
		for _, ledger := range m.ledgers {
			group.Go(func() error { return setchange.Apply(ctx, m.devnet, ledger, changeCount) })
		}
	}
	group.Go(func() error {
		return poll.WaitUntil(ctx, pollInterval, func() bool { return m.setChanges.HasRelayedChanges(changeCount) })
	})
	return group.Wait()
}
