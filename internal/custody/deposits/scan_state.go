package deposits

import (
	"cmp"
	"encoding/json"
	"math"
	"time"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/custody/database"
	"github.com/proofrelay/proofrelay/internal/custody/events"
	"github.com/proofrelay/proofrelay/internal/eventlog"
)

// maxHeight ends a range that includes all future blocks.
const maxHeight = math.MaxInt64

// scanState is a ledger's row of deposit_scans, with its rows of deposit_scan_requests applied.
type scanState struct {
	ledgerID string
	// identity is that of the database which had the row.
	identity database.Identity
	// firstHeight is that of Service.FirstHeights.
	firstHeight uint64
	// token changes with every write of the row. It is 0 before the first.
	token int64
	// nextHeight follows the highest scanned block, whose time is blockTimeMs. Both are 0 before the first scan.
	nextHeight  uint64
	blockTimeMs int64
	// pending includes every height from a nonzero nextHeight on.
	pending       eventlog.Ranges
	requestTokens []any
}

// queryScanState adds the statements that fill the result. They must run on one snapshot.
func (s *Service) queryScanState(batch *database.Batch, ledgerID string) *scanState {
	state := &scanState{ledgerID: ledgerID, firstHeight: s.FirstHeights[ledgerID]}
	s.DB.QueryIdentity(batch, &state.identity)
	batch.Query(func(row database.Row) error {
		var pending []byte
		err := row.Scan(&state.token, &state.nextHeight, &state.blockTimeMs, &pending)
		return cmp.Or(err, json.Unmarshal(pending, &state.pending))
	}, `SELECT token, next_height, block_time_ms, pending_heights FROM deposit_scans WHERE ledger = $1`, ledgerID)
	batch.Query(func(row database.Row) error {
		var token int64
		var firstHeight uint64
		err := row.Scan(&token, &firstHeight)
		state.requestTokens, state.pending = append(state.requestTokens, token), state.pending.Union(eventlog.HeightRange{First: firstHeight, Last: maxHeight})
		return err
	}, `SELECT token, first_height FROM deposit_scan_requests WHERE ledger = $1`, ledgerID)
	return state
}

// listEarlierRanges returns the pending blocks below the highest scanned one.
func (s *scanState) listEarlierRanges() eventlog.Ranges {
	return s.pending.Intersect(eventlog.HeightRange{First: max(s.firstHeight, 1), Last: max(s.nextHeight, 1) - 1})
}

func (s *scanState) buildStatus() LedgerStatus {
	status := LedgerStatus{PendingRanges: []PendingRange{}}
	for _, heights := range s.listEarlierRanges() {
		status.PendingRanges = append(status.PendingRanges, PendingRange(heights))
	}
	if s.nextHeight > 0 {
		status.LatestHeight, status.LatestTime = s.nextHeight-1, time.UnixMilli(s.blockTimeMs).UTC()
	}
	if status.CompleteHeight = status.LatestHeight; len(status.PendingRanges) > 0 {
		status.CompleteHeight = status.PendingRanges[0].First - 1
	}
	return status
}

var deleteScanRequests = database.List{
	Query: `DELETE FROM deposit_scan_requests WHERE ledger = $1 AND token IN (...)
		AND EXISTS (SELECT 1 FROM deposit_scans scan WHERE scan.ledger = $1 AND scan.token = $2)`,
	Item: "?",
}

// markScanned removes the blocks from firstHeight to lastPage from s, and adds the statements that store s unless the row has
// changed since it was read. They set isStored.
func (s *scanState) markScanned(batch *database.Batch, firstHeight uint64, lastPage *client.DepositPage, isStored *bool) error {
	if s.nextHeight == 0 {
		s.pending = s.pending.Union(eventlog.HeightRange{First: firstHeight, Last: maxHeight})
		batch.Exec(`INSERT INTO deposit_scans VALUES ($1, 0, 0, 0, '[]') ON CONFLICT DO NOTHING`, s.ledgerID)
	}
	s.pending = s.pending.Subtract(eventlog.HeightRange{First: firstHeight, Last: lastPage.Height})
	if lastPage.Height >= s.nextHeight {
		s.nextHeight, s.blockTimeMs = lastPage.Height+1, lastPage.Time.UnixMilli()
	}
	pending, err := json.Marshal(s.pending)
	token := events.GenerateToken()
	batch.Query(database.ScanInto(isStored), `UPDATE deposit_scans SET token = $3, next_height = $4, block_time_ms = $5, pending_heights = $6
		WHERE ledger = $1 AND token = $2 RETURNING TRUE`, s.ledgerID, s.token, token, int64(s.nextHeight), s.blockTimeMs, string(pending))
	batch.QueryList(nil, deleteScanRequests, s.requestTokens, s.ledgerID, token)
	return err
}
