// Package events is the custody service's append-only log of deposits and withdrawal states.
//
// Each append first updates the one row of event_log, and holds its lock until the commit. Positions therefore become
// visible in ascending order, and a reader that has passed a position never misses a lower one. Any older copy of the
// database has a prefix of the log.
//
// After a restore, the same positions are assigned to other events. Each append therefore stores a random token with its
// events. Two copies of the database that have the same token at a position have the same events up to that position,
// which is how a cursor finds the part of the log that it has really passed.
package events

import (
	"crypto/rand"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"time"

	"github.com/proofrelay/proofrelay/internal/custody/database"
	"github.com/proofrelay/proofrelay/internal/parallel"
)

// Schema has the log and the tables of its queues.
var Schema = database.Schema{Name: "events", Migrations: [][]string{{
	`CREATE TABLE event_log (last_position BIGINT NOT NULL)`,
	`CREATE TABLE events (position BIGINT PRIMARY KEY, token BIGINT NOT NULL, append_ms BIGINT NOT NULL, height BIGINT NOT NULL,
		id TEXT NOT NULL, type TEXT NOT NULL, topic TEXT NOT NULL, data TEXT NOT NULL, UNIQUE (height, id))`,
	`CREATE TABLE event_queues (name TEXT PRIMARY KEY, previous_position BIGINT NOT NULL, last_position BIGINT NOT NULL)`,
	`CREATE TABLE event_tasks (queue TEXT, position BIGINT, due_ms BIGINT NOT NULL, claim_token BIGINT NOT NULL,
		claim_count BIGINT NOT NULL, PRIMARY KEY (position, queue))`,
	`CREATE INDEX event_tasks_by_due_time ON event_tasks (queue, due_ms, position)`,
}, {
	`INSERT INTO event_log VALUES (0)`, // PostgreSQL prepares a whole batch before it creates a table.
}, {
	// PostgreSQL refuses to update a published table that has neither a primary key nor this setting.
	`ALTER TABLE event_log REPLICA IDENTITY FULL` + database.PostgresOnly,
}}}

// Event is one entry of the log.
type Event struct {
	// ID must depend only on the fact that the event reports, so that it is the same after any restore.
	ID   string `json:"id"`
	Type string `json:"type"`
	// Timestamp is when the event was appended. Append ignores it.
	Timestamp time.Time `json:"timestamp"`
	// Data must be encodable as JSON. In an event that was read it is a json.RawMessage.
	Data any `json:"data"`

	// Height is 0, or the block that the event comes from. It must be the same whenever an ID is appended. It keeps the
	// index entries of one block together, which spares a page write per event.
	Height uint64 `json:"-"`
	// Topic, if not empty, selects the event for the queues of that topic.
	Topic string `json:"-"`
}

var insertEvents = database.List{
	Query: `INSERT INTO events (position, token, append_ms, height, id, type, topic, data)
		SELECT (SELECT last_position FROM event_log) - column1, $1, $2, column2, column3, column4, column5, column6
		FROM (VALUES ...) AS added WHERE TRUE ON CONFLICT (height, id) DO NOTHING`,
	Item: `(CAST(? AS BIGINT), CAST(? AS BIGINT), ?, ?, ?, ?)`,
}

// Append adds the statements that append those of events whose IDs are new. They lock the log until the commit, so they
// should be the last of batch.
func Append(batch *database.Batch, events ...Event) {
	if len(events) == 0 {
		return
	}
	const itemSize = 6
	items := make([]any, itemSize*len(events))
	parallel.ForEach(len(events), func(index int) {
		event := &events[index]
		data, err := json.Marshal(event.Data)
		if err != nil {
			panic(fmt.Sprintf("encode the data of event %s: %v", event.ID, err))
		}
		copy(items[itemSize*index:], []any{int64(len(events) - 1 - index), int64(event.Height), event.ID, event.Type, event.Topic, string(data)})
	})
	batch.Exec(`UPDATE event_log SET last_position = last_position + $1`, len(events))
	batch.QueryList(nil, insertEvents, items, GenerateToken(), time.Now().UnixMilli())
}

// GenerateToken returns a random value that tells one write from every other, also from those that a restore has lost.
func GenerateToken() int64 {
	var token [8]byte
	_, _ = rand.Read(token[:]) // It never fails.
	return int64(binary.BigEndian.Uint64(token[:]))
}

// eventColumns are the last columns of a row that scanEvent reads.
const eventColumns = `append_ms, height, id, type, data`

func scanEvent(row database.Row, firstColumns ...any) (event Event, _ error) {
	var appendMs, height int64
	var data []byte
	err := row.Scan(append(firstColumns, &appendMs, &height, &event.ID, &event.Type, &data)...)
	event.Timestamp, event.Height, event.Data = time.UnixMilli(appendMs).UTC(), uint64(height), json.RawMessage(data)
	return event, err
}
