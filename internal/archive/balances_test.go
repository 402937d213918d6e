package archive_test

import (
	"bytes"
	"io"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/archive"
	"github.com/proofrelay/proofrelay/internal/archive/archivestore"
	"github.com/proofrelay/proofrelay/internal/archive/archivetest"
	"github.com/proofrelay/proofrelay/internal/archive/layout"
	"github.com/proofrelay/proofrelay/internal/ledger/bank"
	"github.com/proofrelay/proofrelay/lightclient"
	"github.com/proofrelay/proofrelay/protocol"
)

// buildBalances returns accountCount random accounts, of which clusterCount share a prefix of 144 bits.
func buildBalances(t testing.TB, accountCount, clusterCount int) (bank.State, *lightclient.Header) {
	addresses := make([]protocol.Address, accountCount)
	for index := range addresses {
		hash := protocol.HashBytes(protocol.AppendUvarint(nil, uint64(index)))
		if addresses[index] = protocol.Address(hash[:]); index < clusterCount {
			addresses[index] = protocol.Address{0: 0x55, 18: byte(index >> 8), 19: byte(index)}
		}
	}
	slices.SortFunc(addresses, protocol.Address.Compare)
	builder := bank.NewBuilder(1)
	for index := range addresses {
		require.NoError(t, builder.AddRecords(bank.AppendAccount(nil, &addresses[index], []protocol.Amount{protocol.NewAmount(uint64(index) + 1)})))
	}
	state, err := builder.Build()
	require.NoError(t, err)
	return state, &lightclient.Header{Consensus: lightclient.ConsensusHeader{Height: 1}, Trailer: protocol.Trailer{BalancesRoot: state.Root()}}
}

func putBalances(t testing.TB, store *archivestore.Store, height uint64, state bank.State) {
	require.NoError(t, store.PutBalances(height, func(output io.Writer) ([]byte, error) { return layout.WriteBalances(output, state.Accounts()) }))
}

func TestBalanceSnapshotProvesEveryAccountAndAbsence(t *testing.T) {
	h := buildHistory(archivetest.Options{}, 1)
	for _, counts := range [][2]int{{0, 0}, {1, 0}, {4096, 0}, {4097, 0}, {4097, 4097}, {20_000, 9000}} {
		state, header := buildBalances(t, counts[0], counts[1])
		original, copied := h.buildStore(t), h.buildStore(t)
		putBalances(t, original, 1, state)
		require.NoError(t, h.newReader(original).CopyBalances(t.Context(), header, copied.PutBalances))
		addresses := []protocol.Address{{}, {0x55, 1}, protocol.Address(bytes.Repeat([]byte{0xff}, protocol.AddressSize))}
		for address := range state.Accounts() {
			if len(addresses) < 100 || address[19]%16 == 0 {
				addresses = append(addresses, address)
			}
		}
		balances, err := h.newReader(copied).ReadBalances(t.Context(), header, addresses)
		require.NoError(t, err)
		for index, address := range addresses {
			require.Equal(t, state.GetBalances(address), balances[index])
		}
	}
}

func TestChangedBalanceSnapshotNeverChangesResult(t *testing.T) {
	h := buildHistory(archivetest.Options{}, 1)
	state, header := buildBalances(t, 5000, 0)
	honest := h.buildStore(t)
	putBalances(t, honest, 1, state)
	addresses := []protocol.Address{{}, {0xff}} // Each is in one of the two chunks.
	for _, suffix := range []string{layout.IndexSuffix, layout.AccountsSuffix} {
		name := layout.FormatBalancesName(1, suffix)
		content := readFile(t, honest, name)
		for offset := 0; offset < len(content); offset += 1 + len(content)/100 {
			changed := slices.Clone(content)
			changed[offset] ^= 1
			for _, forged := range [][]byte{changed, content[:offset]} {
				_, err := h.newReader(replaceFile(honest, name, forged)).ReadBalances(t.Context(), header, addresses)
				require.ErrorIs(t, err, archive.ErrUnavailable, "%s at offset %d", name, offset)
			}
		}
		copied := h.buildStore(t)
		truncated := replaceFile(honest, name, content[:len(content)-1])
		require.ErrorIs(t, h.newReader(truncated).CopyBalances(t.Context(), header, copied.PutBalances), archive.ErrUnavailable)
		require.Empty(t, copied.ListBalanceHeights())
		require.NoError(t, h.newReader(truncated, honest).CopyBalances(t.Context(), header, copied.PutBalances))
	}
}

func TestBalanceSnapshotsAreReopenedCheckedAndDropped(t *testing.T) {
	h := buildHistory(archivetest.Options{ActivationHeight: 1}, testBlockCount)
	state, _ := buildBalances(t, 10, 0)
	memory := vfs.NewCrashableMem()
	store, err := archivestore.Open(memory, "archive", h.Identity)
	require.NoError(t, err)
	require.NoError(t, store.SetFirstHeight(1))
	for _, block := range h.blocks {
		require.NoError(t, store.Append(block))
	}
	putBalances(t, store, 20, state)
	putBalances(t, store, 10, state)
	store, err = archivestore.Open(memory.CrashClone(vfs.CrashCloneCfg{}), "archive", h.Identity)
	require.NoError(t, err)
	require.Equal(t, []uint64{10, 20}, store.ListBalanceHeights())
	// The headers of this chain commit to other balances.
	expected := []string{layout.FormatBalancesName(10, layout.IndexSuffix), layout.FormatBalancesName(20, layout.IndexSuffix)}
	require.Equal(t, expected, listFaults(t, h.newCheck(store)))
	require.NoError(t, store.DropBelow(testBlockCount))
	require.Equal(t, []uint64{20}, store.ListBalanceHeights())

	putBalances(t, store, testBlockCount, state)
	_, err = store.CheckSegment(t.Context(), testBlockCount)
	require.NoError(t, err)
	require.Equal(t, []uint64{20}, store.ListBalanceHeights(), "the scrub removes a snapshot that does not match its block")
}

// BenchmarkBalanceSnapshot writes a snapshot, and reads one account from it.
func BenchmarkBalanceSnapshot(b *testing.B) {
	const accountCount = 10_000_000
	h := buildHistory(archivetest.Options{}, 1)
	state, header := buildBalances(b, accountCount, 0)
	for b.Loop() {
		store, err := archivestore.Open(vfs.Default, b.TempDir(), h.Identity)
		require.NoError(b, err)
		startedAt := time.Now()
		putBalances(b, store, 1, state)
		b.ReportMetric(time.Since(startedAt).Seconds(), "write-s")
		var requestCount, byteCount atomic.Int64
		startedAt = time.Now()
		_, err = h.newReader(countTraffic(store, &requestCount, &byteCount)).ReadBalances(b.Context(), header, []protocol.Address{{1}})
		require.NoError(b, err)
		b.ReportMetric(time.Since(startedAt).Seconds()*1000, "read-ms")
		b.ReportMetric(float64(byteCount.Load()), "read-bytes")
		require.NoError(b, store.Close())
	}
}
