package events

import (
	"context"
	"time"

	"github.com/proofrelay/proofrelay/internal/custody/database"
)

// Queue turns each event of the log into a task, and repeats the task until some replica completes it.
//
// A claim postpones its tasks by a lease, so that replicas share the work and take over that of a failed one. A lease only
// saves effort: a task may run twice at once, and must be safe then. The queue's position is in the same database as the
// log, so a restore moves both back together.
type Queue struct {
	DB *database.DB
	// Name identifies the queue in the database.
	Name string
	// Topic, if not empty, limits the queue to the events with that Topic.
	Topic string
	// Lease is how long a claimed task is not claimed again.
	Lease time.Duration
}

// Task is a claimed event.
type Task struct {
	Event
	// ClaimCount includes this claim, and no claim that ended with IsSkipped.
	ClaimCount int
	// RetryDelay is set by the caller if the task must run again.
	RetryDelay time.Duration
	// IsSkipped is set by the caller if it has not run the task, which is then due at once.
	IsSkipped bool

	position, claimToken, leaseEndMs int64
}

// ClaimTasks returns up to limit tasks, of which the new ones come from the next limit positions of the log. hasWork is false
// if no event was new and no task was due. An idle queue costs no write.
func (q Queue) ClaimTasks(ctx context.Context, limit int) (tasks []*Task, hasWork bool, _ error) {
	now, claimToken := time.Now(), GenerateToken()
	err := q.DB.Query(ctx, database.ScanInto(&hasWork), `SELECT
		(SELECT last_position FROM event_log) > COALESCE((SELECT last_position FROM event_queues WHERE name = $1), 0) OR
		EXISTS (SELECT 1 FROM event_tasks WHERE queue = $1 AND due_ms <= $2)`, q.Name, now.UnixMilli())
	if err != nil || !hasWork {
		return nil, false, err
	}
	var batch database.Batch
	batch.Exec(`INSERT INTO event_queues VALUES ($1, 0, 0) ON CONFLICT DO NOTHING`, q.Name)
	batch.Exec(lockQueue, q.Name)
	batch.Exec(`UPDATE event_queues SET last_position = (
		SELECT CASE WHEN log.last_position < previous_position + $2 THEN log.last_position ELSE previous_position + $2 END FROM event_log log)
		WHERE name = $1`, q.Name, limit)
	batch.Exec(`INSERT INTO event_tasks SELECT $1, position, $3, 0, 0 FROM events
		WHERE position > (SELECT previous_position FROM event_queues WHERE name = $1)
		AND position <= (SELECT last_position FROM event_queues WHERE name = $1) AND $2 IN ('', topic)`, q.Name, q.Topic, now.UnixMilli())
	leaseEndMs := now.Add(q.Lease).UnixMilli()
	batch.Exec(`UPDATE event_tasks SET due_ms = $3, claim_token = $4, claim_count = claim_count + 1 WHERE (position, queue) IN (
		SELECT position, queue FROM event_tasks WHERE queue = $1 AND due_ms <= $2 ORDER BY due_ms, position LIMIT $5)`,
		q.Name, now.UnixMilli(), leaseEndMs, claimToken, limit)
	batch.Query(func(row database.Row) (err error) {
		task := &Task{claimToken: claimToken, leaseEndMs: leaseEndMs}
		task.Event, err = scanEvent(row, &task.position, &task.ClaimCount)
		tasks = append(tasks, task)
		return err
	}, `SELECT position, claim_count, `+eventColumns+` FROM event_tasks JOIN events USING (position)
		WHERE queue = $1 AND due_ms = $2 AND claim_token = $3 ORDER BY position`, q.Name, leaseEndMs, claimToken)
	if err := q.DB.Write(ctx, &batch); err != nil {
		return nil, false, err
	}
	return tasks, true, nil
}

// lockQueue orders the writers of one queue, which would otherwise deadlock on its tasks.
const lockQueue = `UPDATE event_queues SET previous_position = last_position WHERE name = $1`

// isClaimed names due_ms, so that either index of event_tasks leads to the rows of one claim only.
const isClaimed = `queue = $1 AND claim_token = $2 AND due_ms = $3 AND position IN (...)`

var (
	deleteTasks   = database.List{Query: `DELETE FROM event_tasks WHERE ` + isClaimed, Item: "?"}
	postponeTasks = database.List{Query: `UPDATE event_tasks SET due_ms = $4 WHERE ` + isClaimed, Item: "?"}
	returnTasks   = database.List{Query: `UPDATE event_tasks SET due_ms = $4, claim_count = claim_count - 1 WHERE ` + isClaimed, Item: "?"}
)

// ReleaseTasks postpones those tasks of one claim that are skipped or have a RetryDelay, and completes the others. It leaves a task that
// has been claimed again, or whose position a restore has given to another event.
func (q Queue) ReleaseTasks(ctx context.Context, tasks []*Task) error {
	if len(tasks) == 0 {
		return nil
	}
	positions := make(map[time.Duration][]any)
	var skipped []any
	for _, task := range tasks {
		if task.IsSkipped {
			skipped = append(skipped, task.position)
		} else {
			positions[task.RetryDelay] = append(positions[task.RetryDelay], task.position)
		}
	}
	var batch database.Batch
	batch.Exec(lockQueue, q.Name)
	batch.QueryList(nil, returnTasks, skipped, q.Name, tasks[0].claimToken, tasks[0].leaseEndMs, time.Now().UnixMilli())
	for delay, items := range positions {
		if delay == 0 {
			batch.QueryList(nil, deleteTasks, items, q.Name, tasks[0].claimToken, tasks[0].leaseEndMs)
		} else {
			batch.QueryList(nil, postponeTasks, items, q.Name, tasks[0].claimToken, tasks[0].leaseEndMs, time.Now().Add(delay).UnixMilli())
		}
	}
	return q.DB.Write(ctx, &batch)
}

// GetBacklogAge returns the age of the oldest event that the queue has not completed or passed, or 0 if there is none.
func (q Queue) GetBacklogAge(ctx context.Context) (time.Duration, error) {
	nowMs := time.Now().UnixMilli()
	appendMs := nowMs
	err := q.DB.Query(ctx, database.ScanInto(&appendMs), `SELECT append_ms FROM events WHERE position >= COALESCE(
		(SELECT MIN(position) FROM event_tasks WHERE queue = $1), (SELECT last_position + 1 FROM event_queues WHERE name = $1), 0)
		ORDER BY position LIMIT 1`, q.Name)
	return time.Duration(max(nowMs-appendMs, 0)) * time.Millisecond, err
}
