package withdrawals

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/proofrelay/proofrelay/internal/custody/database"
	"github.com/proofrelay/proofrelay/internal/custody/events"
)

// rowsPerWrite keeps the writes of one block's results from delaying admissions.
const rowsPerWrite = 512

// item is a withdrawal whose row this replica owns.
type item struct {
	key string
	// accepted is the row as the replica inserted or adopted it. It never changes.
	accepted          Withdrawal
	isCancelRequested atomic.Bool
	// hasNoEarlierPayment is set once that is proven of the releases without payment IDs, which the payment loop does not search.
	hasNoEarlierPayment atomic.Bool
	// isRemoved tells the payer to forget the item.
	isRemoved atomic.Bool

	// content and progress are guarded by the tracker's mutex. content differs from the accepted one only if that was empty.
	content  Content
	progress Progress
}

// tracker has the replica's items, and which of them have progress that is not stored.
type tracker struct {
	mutex   sync.Mutex
	items   map[string]*item
	changed map[*item]bool
	signal  chan struct{}
}

func newTracker() *tracker {
	return &tracker{items: make(map[string]*item), changed: make(map[*item]bool), signal: make(chan struct{}, 1)}
}

func notify(signal chan<- struct{}) {
	select {
	case signal <- struct{}{}:
	default:
	}
}

// addItem returns nil if row is already tracked. The item begins as pending, so that any later state has a proof in this process.
func (t *tracker) addItem(row *Withdrawal) *item {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	added := &item{key: BuildKey(row.ID), accepted: *row, content: row.Content, progress: Progress{State: StatePending}}
	if t.items[added.key] != nil {
		return nil
	}
	added.isCancelRequested.Store(row.IsCancelRequested)
	t.items[added.key] = added
	return added
}

func (t *tracker) removeItem(removed *item) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if !removed.isRemoved.Swap(true) {
		delete(t.items, removed.key)
		delete(t.changed, removed)
	}
}

func (t *tracker) findItem(key string) *item {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.items[key]
}

func (t *tracker) countOpen() int {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return len(t.items)
}

// listItems sorts by key.
func (t *tracker) listItems() []*item {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return slices.SortedFunc(maps.Values(t.items), func(left, right *item) int { return cmp.Compare(left.key, right.key) })
}

func (t *tracker) getState(i *item) State {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return i.progress.State
}

// setProgress never returns to an earlier state. It returns the state that the item had.
func (t *tracker) setProgress(i *item, content Content, progress Progress) State {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	previous := i.progress.State
	if i.isRemoved.Load() || previous.isFinal() || progress == i.progress || (previous == StateSaved && progress.State == StatePending) {
		return previous
	}
	if i.progress = progress; i.content.isEmpty() {
		i.content = content
	}
	t.changed[i] = true
	notify(t.signal)
	return previous
}

// markAllChanged repeats the writes that the database may have lost.
func (t *tracker) markAllChanged() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, i := range t.items {
		if i.progress != (Progress{State: StatePending}) {
			t.changed[i] = true
		}
	}
	notify(t.signal)
}

// listChanged returns final states first, and among those the oldest withdrawals.
func (t *tracker) listChanged() []*item {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	var final, others []*item
	for i := range t.changed {
		if i.progress.State.isFinal() {
			final = append(final, i)
		} else if len(others) < rowsPerWrite {
			others = append(others, i)
		}
	}
	slices.SortFunc(final, func(left, right *item) int { return left.accepted.acceptTime.Compare(right.accepted.acceptTime) })
	return append(final, others...)
}

// takeRows returns the current rows of those of items that are still tracked, and marks them as stored.
func (t *tracker) takeRows(items []*item) map[*item]Withdrawal {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	rows := make(map[*item]Withdrawal, len(items))
	for _, i := range items {
		if t.changed[i] {
			delete(t.changed, i)
			rows[i] = Withdrawal{ID: i.accepted.ID, Content: i.content, Progress: i.progress, IsCancelRequested: i.isCancelRequested.Load()}
		}
	}
	return rows
}

// storeProgress writes the tracker's changes. A write fails only at the end of a session, and the next one marks all items again.
func (s *Service) storeProgress(ctx context.Context) error {
	for {
		changed := s.tracker.listChanged()
		current, err := s.getSession()
		for chunk := range slices.Chunk(changed, rowsPerWrite) {
			if err == nil {
				err = s.storeItems(current, chunk)
			}
		}
		if len(changed) > 0 && err == nil {
			continue
		}
		select {
		case <-s.tracker.signal:
		case <-time.After(heartbeatInterval):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// updateProgress leaves the rows that another replica has taken over, and those whose previous owner had proven a later state.
// The function around owner keeps the planner from searching its index, which has many rows per value.
var updateProgress = database.List{
	Query: `WITH changes (key, state, transaction_id, saved_height, fee, waiting_reason) AS (VALUES ...)
		UPDATE withdrawals SET state = changes.state, transaction_id = changes.transaction_id, saved_height = changes.saved_height,
			fee = changes.fee, waiting_reason = changes.waiting_reason, owner = CASE WHEN changes.state IN ('pending', 'saved') THEN $1 END
		FROM changes WHERE withdrawals.key = changes.key AND COALESCE(withdrawals.owner, '') = $1
			AND (withdrawals.state IN ('pending', changes.state) OR changes.state NOT IN ('pending', 'saved'))`,
	Item: `(?, ?, ?, CAST(? AS BIGINT), ?, ?)`,
}

func (s *Service) storeItems(current *session, items []*item) error {
	var finished []*item
	var finalEvents []events.Event
	err := current.write(func(batch *database.Batch) {
		var values []any
		savedHeights := make(map[string]uint64)
		rows := s.tracker.takeRows(items)
		for _, i := range items {
			row, isChanged := rows[i]
			if !isChanged {
				continue
			}
			if row.Content != i.accepted.Content {
				batch.Exec(`UPDATE withdrawals SET ledger = $2, receiver = $3, denom = $4, amount = $5, memo = $6 WHERE key = $1 AND receiver = ''`,
					i.key, row.Ledger, row.Receiver, row.Denom, row.Amount.String(), row.Memo)
			}
			values = append(values, i.key, string(row.State), row.formatTransactionID(), int64(row.SavedHeight), row.Fee.String(), row.WaitingReason)
			if row.SavedHeight != 0 {
				savedHeights[row.savedLedgerID] = max(savedHeights[row.savedLedgerID], row.SavedHeight)
			}
			if row.State.isFinal() {
				finished = append(finished, i)
				finalEvents = append(finalEvents, events.Event{
					ID: "withdrawal/" + i.key + "/" + string(row.State), Type: "withdrawal", Data: row, Height: row.SavedHeight,
				})
			}
		}
		batch.QueryList(nil, updateProgress, values, s.replicaID)
		for _, ledgerID := range slices.Sorted(maps.Keys(savedHeights)) {
			batch.Exec(`INSERT INTO saved_heights VALUES ($1, $2)
				ON CONFLICT (ledger) DO UPDATE SET height = $2 WHERE saved_heights.height < $2`, ledgerID, int64(savedHeights[ledgerID]))
		}
		events.Append(batch, finalEvents...)
	}, func() {
		for index, i := range finished {
			s.tracker.removeItem(i)
			s.metrics.recordFinished(i, finalEvents[index].Data.(Withdrawal).State)
		}
	})
	if err != nil {
		current.end(err)
	}
	return err
}
