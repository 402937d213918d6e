package ledger_test

import (
	"encoding/binary"
	"flag"
	"io"
	"log/slog"
	"math/rand/v2"
	"path/filepath"
	"runtime/debug"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/fileio/disk"
	"github.com/proofrelay/proofrelay/internal/genesis"
	"github.com/proofrelay/proofrelay/internal/ledger"
	"github.com/proofrelay/proofrelay/protocol"
)

var loadedAccountCount = flag.Int("loaded-accounts", 5_000_000, "number of accounts in BenchmarkLoadState")

// BenchmarkLoadState times the start of a validator from files in the page cache, into memory that is not yet mapped.
func BenchmarkLoadState(b *testing.B) {
	kestrel := newFixture(b).Kestrel
	host := genesis.Ledger{AccountsFile: filepath.Join(b.TempDir(), "accounts"), Denoms: make([]genesis.Denom, 2)}
	require.NoError(b, host.WriteAccounts(host.AccountsFile, drawSortedAccounts(*loadedAccountCount)))
	loadGenesis := func() (*ledger.State, error) { return ledger.NewGenesisState(kestrel.Parameters, host.ScanAccounts) }
	state, err := loadGenesis()
	require.NoError(b, err)
	trailer := protocol.Trailer{ProtocolRoot: state.ProtocolRoot(), BalancesRoot: state.BalancesRoot()}
	files, err := disk.Open(vfs.Default, b.TempDir(), slog.New(slog.DiscardHandler))
	require.NoError(b, err)
	defer files.Close()
	require.NoError(b, files.WritePageFile("checkpoint", state.WriteSnapshot))
	checkpoint, err := files.OpenPageFile("checkpoint")
	require.NoError(b, err)
	defer checkpoint.Close()

	b.Run("genesis", func(b *testing.B) { measureLoad(b, loadGenesis) })
	b.Run("checkpoint", func(b *testing.B) {
		measureLoad(b, func() (*ledger.State, error) {
			return ledger.ReadSnapshot(kestrel.Parameters, io.NewSectionReader(checkpoint, 0, checkpoint.Size()), trailer)
		})
		b.ReportMetric(float64(checkpoint.Size())/1e6, "file-MB")
	})
}

func drawSortedAccounts(accountCount int) []genesis.Account {
	accounts := make([]genesis.Account, accountCount)
	balances := slices.Repeat([]protocol.Amount{protocol.NewAmount(1e15)}, 2)
	prefix := 0.0
	for index := range accounts {
		prefix += 1 + rand.ExpFloat64()*0.99*(1<<48)/float64(accountCount)
		binary.BigEndian.PutUint64(accounts[index].Address[:], uint64(prefix)<<16)
		accounts[index].Balances = balances
	}
	return accounts
}

func measureLoad(b *testing.B, loadState func() (*ledger.State, error)) {
	defer debug.SetGCPercent(debug.SetGCPercent(40)) // as package gctuner does for a large heap
	var cpuTime time.Duration
	for b.Loop() {
		b.StopTimer()
		debug.FreeOSMemory()
		b.StartTimer()
		cpuTime -= getCPUTime(b)
		state, err := loadState()
		cpuTime += getCPUTime(b)
		require.NoError(b, err)
		require.Equal(b, *loadedAccountCount, state.AccountCount())
	}
	b.ReportMetric(float64(cpuTime)/float64(b.N**loadedAccountCount), "cpu-ns/account")
}
