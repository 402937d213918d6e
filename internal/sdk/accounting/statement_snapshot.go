package accounting

import (
	"context"
	"slices"
	"time"

	"github.com/proofrelay/proofrelay/internal/sdk/chain"
	"github.com/proofrelay/proofrelay/internal/statement"
)

// snapshotSearchTimeout is how long a statement waits for a silent archive's list of snapshots.
const snapshotSearchTimeout = 3 * time.Second

// findSnapshotBalances returns the balances of an archive's snapshot from minHeight on that leaves fewer blocks to read than
// ProvenHeight, and lowers that to its height. It returns nil if it gets none, which only costs the later blocks.
func (s *Statement) findSnapshotBalances(ctx context.Context, minHeight uint64) statement.AccountBalances {
	if s.Completeness == CompletenessGateway || s.ProvenHeight-s.LastHeight <= chain.MinArchivedAge {
		return nil
	}
	// The rows between a snapshot and LastHeight must be complete, which they are not in protocol version 1.
	if !s.hasAllFeesFrom(minHeight + 1) {
		minHeight = s.LastHeight
	}
	searchCtx, cancel := context.WithTimeout(ctx, snapshotSearchTimeout)
	defer cancel()
	reader := s.ledger.GetArchiveReader()
	// Each archive names one candidate, so false claims cost little and hide no true one.
	var candidates []uint64
	for _, manifest := range reader.ReadManifests(searchCtx) {
		heights := slices.DeleteFunc(manifest.BalanceHeights, func(height uint64) bool { return height < max(minHeight, 1) || height >= s.ProvenHeight })
		if len(heights) > 0 {
			candidates = append(candidates, slices.Min(heights))
		}
	}
	slices.Sort(candidates)
	for _, height := range slices.Compact(candidates) {
		if balances, err := s.readSnapshotBalances(ctx, height); err == nil {
			s.ProvenHeight = height
			return balances
		}
	}
	return nil
}

func (s *Statement) readSnapshotBalances(ctx context.Context, height uint64) (statement.AccountBalances, error) {
	header, err := s.ledger.GetHeader(ctx, height)
	if err != nil {
		return nil, err
	}
	proven, err := s.ledger.GetArchiveReader().ReadBalances(ctx, header, s.addresses)
	if err != nil {
		return nil, err
	}
	balances := make(statement.AccountBalances, len(s.addresses))
	for index, address := range s.addresses {
		named, err := s.ledger.NameBalances(ctx, header, proven[index])
		if err != nil {
			return nil, err
		}
		balances[address] = statement.NewBalances(named.Coins)
	}
	return balances, nil
}
