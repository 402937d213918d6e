package events

import (
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/custody/custodytest"
	"github.com/proofrelay/proofrelay/internal/custody/database"
)

func listIDs(prefix string, count int) (ids []string) {
	for index := range count {
		ids = append(ids, fmt.Sprint(prefix, index))
	}
	return ids
}

// appendIDs gives each event the first letter of its ID as its topic.
func appendIDs(t *testing.T, db *database.DB, ids ...string) error {
	var events []Event
	for _, id := range ids {
		events = append(events, Event{ID: id, Type: "test", Topic: id[:1], Data: map[string]string{"memo": "\x00" + id}})
	}
	var batch database.Batch
	Append(&batch, events...)
	return db.Write(t.Context(), &batch)
}

// reader keeps a cursor as a backend does.
type reader struct {
	cursor      string
	rewindCount int
}

func (r *reader) readToEnd(t *testing.T, db *database.DB) (ids []string) {
	for {
		page, err := ReadPage(t.Context(), db, r.cursor, 50)
		require.NoError(t, err)
		if r.cursor = page.Cursor; page.IsRewound {
			r.rewindCount++
		}
		if len(page.Events) == 0 {
			return ids
		}
		for _, event := range page.Events {
			ids = append(ids, event.ID)
		}
	}
}

func TestReaderGetsEachEventOfConcurrentWritersOnce(t *testing.T) {
	custodytest.RunOnEachDatabase(t, func(t *testing.T, location string) {
		db := custodytest.OpenDatabase(t, location, Schema)
		var expected []string
		var writers sync.WaitGroup
		for writer := range 4 {
			ids := listIDs(fmt.Sprint("w", writer, "/"), 400)
			expected = append(expected, ids...)
			writers.Go(func() {
				// Long and short batches would commit out of order without the lock. Each batch repeats an ID.
				for start := 0; start < len(ids); {
					end := min(start+1+rand.IntN(1+writer*writer*10), len(ids))
					assert.NoError(t, appendIDs(t, db, ids[max(start-1, 0):end]...))
					start = end
				}
			})
		}
		done := make(chan struct{})
		go func() { writers.Wait(); close(done) }()
		var r reader
		var received []string
		for isDone := false; !isDone; received = append(received, r.readToEnd(t, db)...) {
			select {
			case <-done:
				isDone = true
			default:
			}
		}
		require.ElementsMatch(t, expected, received)
		require.Zero(t, r.rewindCount)
	})
}

func TestCursorSkipsNothingOnAPromotedReplicaThatLostCommits(t *testing.T) {
	t.Parallel()
	primary := custodytest.StartPostgres(t)
	db := custodytest.OpenDatabase(t, primary.URL, Schema)
	require.NoError(t, appendIDs(t, db, listIDs("a", 5000)...))
	standby := primary.StartStandby()
	standby.StopReplication()
	require.NoError(t, appendIDs(t, db, listIDs("lost", 100)...))
	var early, late reader
	require.Len(t, early.readToEnd(t, db), 5100)
	late = early
	queue := Queue{DB: db, Name: "test", Topic: "l", Lease: time.Hour}
	lostTasks, _, err := queue.ClaimTasks(t.Context(), 10_000)
	require.NoError(t, err)
	require.Len(t, lostTasks, 100)

	primary.Kill()
	standby.Promote()
	db = custodytest.OpenDatabase(t, standby.URL, Schema)
	early.readToEnd(t, db)
	added := listIDs("later", 200)
	require.NoError(t, appendIDs(t, db, added...))
	require.Equal(t, added, early.readToEnd(t, db))
	received := late.readToEnd(t, db)
	require.Subset(t, received, added, "the log has grown past the position of the cursor")
	require.Less(t, len(received), len(added)+checkpointSpacing*(100+2*minCheckpointDistance))
	require.Equal(t, [2]int{1, 1}, [2]int{early.rewindCount, late.rewindCount})

	queue.DB, queue.Lease = db, 0
	for range 2 {
		tasks, _, err := queue.ClaimTasks(t.Context(), 10_000)
		require.NoError(t, err)
		require.Len(t, tasks, len(added))
		require.NoError(t, queue.ReleaseTasks(t.Context(), lostTasks), "their positions now hold other events")
	}
}

func TestEventsAreAppendedWhileAllTablesArePublished(t *testing.T) {
	server := custodytest.StartPostgres(t)
	db := custodytest.OpenDatabase(t, server.URL, Schema)
	server.RunSQL(`CREATE PUBLICATION warehouse FOR ALL TABLES`)
	require.NoError(t, appendIDs(t, db, "a"))
	require.Equal(t, []string{"a"}, new(reader).readToEnd(t, db))
}

func TestCursorOfALostDatabaseStartsAgain(t *testing.T) {
	var r reader
	for _, ids := range [][]string{listIDs("a", 120), listIDs("b", 300)} {
		db := custodytest.OpenDatabase(t, filepath.Join(t.TempDir(), "custody.db"), Schema)
		require.NoError(t, appendIDs(t, db, ids...))
		require.Equal(t, ids, r.readToEnd(t, db))
	}
	require.Equal(t, 1, r.rewindCount)
}

func TestCursorStaysShortAndRefusesChanges(t *testing.T) {
	var current cursor
	for range 200_000 {
		current = current.advanceTo(checkpoint{current.getPosition() + 1 + rand.Int64N(maxPageLength), rand.Int64()})
		require.Less(t, len(current), 20)
	}
	text := current.String()
	parsed, err := parseCursor(text)
	require.NoError(t, err)
	require.Equal(t, current, parsed)
	for _, changed := range []string{"0", "null", "undefined", text[:len(text)-4], text[4:], text + "AAAA", text[:10] + "--__" + text[14:]} {
		_, err := parseCursor(changed)
		require.ErrorContains(t, err, "expected the unchanged cursor", changed)
	}
}

func TestQueueRepeatsEachTaskUntilItIsCompleted(t *testing.T) {
	custodytest.RunOnEachDatabase(t, func(t *testing.T, location string) {
		db := custodytest.OpenDatabase(t, location, Schema)
		require.NoError(t, appendIDs(t, db, "a0", "b0", "a1", "a2", "a3"))
		queue := Queue{DB: db, Name: "test", Topic: "a", Lease: time.Hour}
		requireClaim := func(queue Queue, limit int, expected ...string) []*Task {
			t.Helper()
			tasks, _, err := queue.ClaimTasks(t.Context(), limit)
			require.NoError(t, err)
			var ids []string
			for _, task := range tasks {
				ids = append(ids, fmt.Sprint(task.ID, "#", task.ClaimCount))
			}
			require.Equal(t, expected, ids)
			return tasks
		}
		tasks := requireClaim(queue, 4, "a0#1", "a1#1", "a2#1")
		failingReplica := queue
		failingReplica.Lease = 0
		requireClaim(failingReplica, 4, "a3#1")
		tasks[1].RetryDelay, tasks[2].RetryDelay = -time.Second, time.Hour
		require.NoError(t, queue.ReleaseTasks(t.Context(), tasks))
		tasks = requireClaim(queue, 4, "a1#2", "a3#2")
		tasks[0].IsSkipped = true
		require.NoError(t, queue.ReleaseTasks(t.Context(), tasks))
		require.NoError(t, queue.ReleaseTasks(t.Context(), requireClaim(queue, 4, "a1#2")))
		_, hasWork, err := queue.ClaimTasks(t.Context(), 4)
		require.NoError(t, err)
		require.False(t, hasWork)

		require.NoError(t, db.Exec(t.Context(), `UPDATE events SET append_ms = append_ms - 3600000 WHERE id = 'a2'`))
		age, err := queue.GetBacklogAge(t.Context())
		require.NoError(t, err)
		require.GreaterOrEqual(t, age, time.Hour)
		requireClaim(Queue{DB: db, Name: "all"}, 2, "a0#1", "b0#1")
	})
}
