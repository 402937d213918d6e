package ledger_test

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/alloctest"
	"github.com/proofrelay/proofrelay/internal/ledger"
	"github.com/proofrelay/proofrelay/internal/ledger/ledgertest"
	"github.com/proofrelay/proofrelay/internal/ledger/statetree"
	"github.com/proofrelay/proofrelay/protocol"
)

func encodeSnapshot(t require.TestingT, state *ledger.State) []byte {
	var buffer bytes.Buffer
	require.NoError(t, state.WriteSnapshot(&buffer))
	return buffer.Bytes()
}

func TestRestoredStateExecutesLaterBlocksIdentically(t *testing.T) {
	runOnBothVersions(t, func(t *testing.T, f fixture) {
		f.Kestrel.CommitBlock(f.buildMixedBlock())
		replaceValidators(f.Kestrel, f.Kestrel.DeriveValidators(1, 4))
		f.RelayUntilIdle()
		f.Kestrel.CommitRelays(buildEvidence(f.Kestrel))
		recoverClient(f.Kestrel)

		requireEverySnapshotContinues(t, f.Kestrel)
	})
}

func TestSizeEstimateCoversABacklogAndItsRefunds(t *testing.T) {
	pair := ledgertest.NewPair(t, ledgertest.Options{})
	pair.RelayUntilIdle()
	source := pair.Kestrel
	initial := source.State()
	transfers := make([]protocol.SignedTransaction, 1500)
	for index := range transfers {
		transfer := source.BuildTransfer(1)
		transfer.TimeoutHeight = pair.Osprey.Height() + 2
		transfers[index] = source.SignOperation(0, transfer)
	}
	backlog := source.CommitTransactions(transfers...)
	estimate := backlog.State.EstimateSize()
	growth := len(encodeSnapshot(t, backlog.State)) - len(encodeSnapshot(t, initial))
	require.InEpsilon(t, growth, estimate.SnapshotBytes-initial.EstimateSize().SnapshotBytes, 0.02)

	pair.Osprey.CommitEmptyBlocks(3)
	pair.RelayUntilIdle()
	refundCount, eventBytes := 0, uint64(0)
	for height := backlog.State.Height() + 1; height <= source.Height(); height++ {
		block := source.GetBlock(height)
		refundCount += block.Counts.RefundedPackets
		for _, event := range block.Events {
			eventBytes += uint64(len(event.Body))
		}
	}
	require.Equal(t, len(transfers), refundCount)
	require.Less(t, eventBytes, estimate.SettlementBytes)
	require.Zero(t, source.State().EstimateSize().SettlementBytes)
}

// requireEverySnapshotContinues executes each block on the restored state of its parent.
func requireEverySnapshotContinues(t *testing.T, host *ledgertest.Ledger) {
	for height := range host.Height() {
		original := host.GetBlock(height).State
		next := host.GetBlock(height + 1)
		restored, err := ledger.ReadUntrustedSnapshot(host.GetBlock(0).State, bytes.NewReader(encodeSnapshot(t, original)), getStateTrailer(host.GetBlock(height)))
		require.NoError(t, err)
		require.Equal(t, original.Channels().LiveCounts(), restored.Channels().LiveCounts())
		require.Error(t, restored.VerifyTrailer(next.Trailer))

		result, err := restored.WithBlockHash(getBlockHash(host.GetBlock(height))).Execute(next.Block)
		require.NoError(t, err)
		require.Equal(t, next.Trailer, result.Trailer)
		require.Equal(t, encodeSnapshot(t, next.State), encodeSnapshot(t, result.State))
	}
}

// A snapshot has no checksum other than the two roots, so this also shows that they cover all state.
func TestChangingAnyByteOfSnapshotIsDetected(t *testing.T) {
	runOnBothVersions(t, func(t *testing.T, f fixture) {
		snapshot := encodeSnapshot(t, f.Kestrel.CommitBlock(f.buildMixedBlock()).State)
		readSnapshot := func(encoded []byte) error {
			_, err := ledger.ReadSnapshot(f.Kestrel.Parameters, bytes.NewReader(encoded), readClaimedRoots(encoded))
			return err
		}
		for index := range snapshot {
			corrupted := bytes.Clone(snapshot)
			corrupted[index] ^= 1
			require.Error(t, readSnapshot(corrupted), "byte %d is changed", index)
			require.Error(t, readSnapshot(snapshot[:index]), "truncated to %d bytes", index)
		}
		require.ErrorContains(t, readSnapshot(append(snapshot, 0)), "expected the end of the snapshot")
	})
}

// The tree panics on a write of a key that differs from a stored one only by trailing zeros.
func TestSnapshotWithAnExtendedKeyIsRefused(t *testing.T) {
	f := newFixture(t)
	snapshot := encodeSnapshot(t, f.Kestrel.State())
	for _, prefix := range []byte{protocol.KeyPrefixInternal, protocol.KeyPrefixChannelCounters} {
		field := []byte{0, 0, 0, 1, prefix, 0, 0, 0}
		require.Equal(t, 1, bytes.Count(snapshot, field))
		forged := bytes.Replace(snapshot, field, []byte{0, 0, 0, 2, prefix, 0, 0, 0, 0}, 1)
		_, err := ledger.ReadSnapshot(f.Kestrel.Parameters, bytes.NewReader(forged), readClaimedRoots(forged))
		require.Error(t, err)
	}
}

// readClaimedRoots returns the roots that follow the format and the version of snapshot.
func readClaimedRoots(snapshot []byte) protocol.Trailer {
	reader := protocol.NewReader(snapshot)
	reader.ReadFixed("format", 8)
	return protocol.Trailer{ProtocolRoot: reader.ReadHash("protocol_root"), BalancesRoot: reader.ReadHash("balances_root")}
}

// restoreState returns a copy, from a snapshot, of the state of host at height.
func restoreState(t require.TestingT, host *ledgertest.Ledger, height uint64) *ledger.State {
	block := host.GetBlock(height)
	restored, err := ledger.ReadSnapshot(host.Parameters, bytes.NewReader(encodeSnapshot(t, block.State)), getStateTrailer(block))
	require.NoError(t, err)
	return restored.WithBlockHash(getBlockHash(block))
}

// getStateTrailer also serves the genesis, which has no trailer.
func getStateTrailer(block *ledgertest.FinalizedBlock) protocol.Trailer {
	return cmp.Or(block.Trailer, buildRoots(block.State))
}

func buildRoots(state *ledger.State) protocol.Trailer {
	return protocol.Trailer{ProtocolRoot: state.ProtocolRoot(), BalancesRoot: state.BalancesRoot()}
}

func TestFalseSnapshotOfTinyEntriesIsRefusedBeforeItsTreesAreBuilt(t *testing.T) {
	f := newFixture(t)
	state := f.Kestrel.State()
	snapshot := encodeSnapshot(t, state)
	var unreadTrees bytes.Buffer
	require.NoError(t, state.Channels().WriteSnapshot(&unreadTrees))

	const entryCount = 100_000
	falseTree := binary.BigEndian.AppendUint64(nil, entryCount)
	for index := range uint32(entryCount) {
		falseTree = binary.BigEndian.AppendUint32(append(falseTree, 0, 0, 0, 4), index<<8)
		falseTree = append(falseTree, 0, 0, 0, 1, 1)
	}
	for _, expectedError := range []string{"protocol_root", "internal digest", "internal digest"} {
		forged := append(bytes.Clone(snapshot[:len(snapshot)-unreadTrees.Len()]), falseTree...)
		_, err := statetree.ReadSnapshot(&unreadTrees, statetree.DecodeBytes)
		require.NoError(t, err)
		forged = append(forged, unreadTrees.Bytes()...)
		alloctest.RequireAtMost(t, 4<<20+3*len(forged), func() {
			_, err = ledger.ReadUntrustedSnapshot(state, bytes.NewReader(forged), buildRoots(state))
		})
		require.ErrorContains(t, err, expectedError)
	}
}

func TestSnapshotOfOtherLedgerIsRefused(t *testing.T) {
	f := newFixture(t)
	_, err := ledger.ReadSnapshot(f.Osprey.Parameters, bytes.NewReader(encodeSnapshot(t, f.Kestrel.State())), buildRoots(f.Kestrel.State()))
	require.ErrorContains(t, err, "genesis_hash")
}

func TestWriteSnapshotReportsWriteError(t *testing.T) {
	reader, writer := io.Pipe()
	require.NoError(t, reader.Close())
	require.ErrorIs(t, newFixture(t).Kestrel.State().WriteSnapshot(writer), io.ErrClosedPipe)
}

// getBlockHash returns zero at height 0.
func getBlockHash(block *ledgertest.FinalizedBlock) protocol.Hash {
	if block.Header == nil {
		return protocol.Hash{}
	}
	return block.Header.Hash()
}
