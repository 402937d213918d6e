package deposits

import (
	"fmt"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/custody/custodytest"
	"github.com/proofrelay/proofrelay/internal/custody/database"
	"github.com/proofrelay/proofrelay/internal/custody/events"
	"github.com/proofrelay/proofrelay/protocol"
)

// PostgreSQL keeps the plans that it chose for an empty table. The work per row must not grow with the table all the same.
func TestPlansOfEmptyTablesReadFewRows(t *testing.T) {
	const roundCount, rowsPerRound, maxReadsPerRow = 30, 256, 30
	for _, preparation := range []string{"SELECT 1", "ANALYZE"} {
		t.Run(preparation, func(t *testing.T) {
			t.Parallel()
			server := custodytest.StartPostgres(t)
			db := custodytest.OpenDatabase(t, server.URL, events.Schema, Schema)
			server.RunSQL(preparation)
			queue := events.Queue{DB: db, Name: "test", Lease: time.Hour}
			for round := range roundCount {
				var addresses []protocol.Address
				var items []any
				var appended []events.Event
				for index := range rowsPerRound {
					address := protocol.Address{byte(index), byte(round)}
					addresses, items = append(addresses, address), append(items, address[:], "customer", 1)
					appended = append(appended, events.Event{ID: fmt.Sprint(address)})
				}
				var batch database.Batch
				batch.QueryList(nil, upsertAddresses, items, "kestrel")
				records := queryAddresses(&batch, "kestrel", addresses)
				events.Append(&batch, appended...)
				require.NoError(t, db.Write(t.Context(), &batch))
				require.Len(t, records, rowsPerRound)
				tasks, _, err := queue.ClaimTasks(t.Context(), rowsPerRound)
				require.NoError(t, err)
				for _, task := range tasks[1:] {
					task.RetryDelay = 2 * time.Hour
				}
				require.NoError(t, queue.ReleaseTasks(t.Context(), tasks))
			}
			require.NoError(t, db.Close()) // A session reports its statistics when it ends.
			require.EventuallyWithT(t, func(t *assert.CollectT) {
				require.Equal(t, "3\n", server.RunSQL(fmt.Sprint(`SELECT COUNT(*) FROM pg_stat_user_tables WHERE n_tup_ins = `, roundCount*rowsPerRound)))
			}, time.Minute, 50*time.Millisecond)
			for _, table := range []string{"deposit_addresses", "events", "event_tasks"} {
				readCount, err := strconv.Atoi(strings.TrimSpace(server.RunSQL(`SELECT seq_tup_read +
					(SELECT SUM(idx_tup_read) FROM pg_stat_user_indexes i WHERE i.relid = t.relid) FROM pg_stat_user_tables t WHERE relname = '` + table + `'`)))
				require.NoError(t, err)
				assert.Less(t, readCount, maxReadsPerRow*roundCount*rowsPerRound, table)
			}
		})
	}
}
