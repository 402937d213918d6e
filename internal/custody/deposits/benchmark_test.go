package deposits

import (
	"crypto/rand"
	"fmt"
	"log/slog"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/custody/custodytest"
	"github.com/proofrelay/proofrelay/internal/custody/database"
	"github.com/proofrelay/proofrelay/internal/custody/events"
	"github.com/proofrelay/proofrelay/internal/devnet/devnettest"
	"github.com/proofrelay/proofrelay/internal/sdk/accounting"
	"github.com/proofrelay/proofrelay/protocol"
)

// BenchmarkCommitBlock stores one block of 36,000 deposits, which is 12 s at 3,000 per second, among a million addresses.
// It also reports the time to read those events.
func BenchmarkCommitBlock(b *testing.B) {
	const addressCount, depositCount = 1_000_000, 36_000
	network := devnettest.Create(b)
	for _, kind := range []string{"embedded", "postgres"} {
		b.Run(kind, func(b *testing.B) {
			location := filepath.Join(b.TempDir(), "custody.db")
			if kind == "postgres" {
				location = custodytest.StartPostgres(b).URL
			}
			service := &Service{DB: custodytest.OpenDatabase(b, location, events.Schema, Schema), Client: network.Client}
			addresses := make([]protocol.Address, addressCount)
			for index := range addresses {
				_, _ = rand.Read(addresses[index][:])
			}
			for chunk := range slices.Chunk(slices.SortedFunc(slices.Values(addresses), protocol.Address.Compare), MaxBulkLength) {
				var batch database.Batch
				var items []any
				for index := range chunk {
					items = append(items, chunk[index][:], fmt.Sprint("customer-", index), 1)
				}
				batch.QueryList(nil, upsertAddresses, items, "kestrel")
				require.NoError(b, service.DB.Write(b.Context(), &batch))
			}
			scanner := service.NewScanner(network.Kestrel, slog.Default(), nil)
			var readTime time.Duration
			page, cursor := client.DepositPage{Time: time.Now()}, ""
			for b.Loop() {
				b.StopTimer()
				page.Height, page.Deposits = page.Height+1, nil
				for index := range depositCount {
					id := protocol.HashBytes(fmt.Append(nil, page.Height, index))
					page.Deposits = append(page.Deposits, client.Deposit{
						ID: "kestrel:" + id.String(), Kind: protocol.OperationSend, Time: page.Time, SourceLedgerID: "kestrel", TransactionID: id,
						Receiver: addresses[(int(page.Height)*depositCount+index)%addressCount], Denom: "uusd", Amount: protocol.NewAmount(5000),
					})
				}
				b.StartTimer()
				_, err := scanner.commitPages(b.Context(), []accounting.CreditPage{{DepositPage: page}})
				require.NoError(b, err)
				b.StopTimer()
				startTime := time.Now()
				for eventCount := 0; eventCount < depositCount; {
					read, err := events.ReadPage(b.Context(), service.DB, cursor, 10_000)
					require.NoError(b, err)
					require.NotEmpty(b, read.Events)
					cursor, eventCount = read.Cursor, eventCount+len(read.Events)
				}
				readTime += time.Since(startTime)
				b.StartTimer()
			}
			b.ReportMetric(readTime.Seconds()/float64(b.N), "read-s/op")
		})
	}
}
