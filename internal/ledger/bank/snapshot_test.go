package bank_test

import (
	"bytes"
	"encoding/binary"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/alloctest"
	"github.com/proofrelay/proofrelay/internal/balanceleaf"
	"github.com/proofrelay/proofrelay/internal/ledger/bank"
	"github.com/proofrelay/proofrelay/lightclient"
	"github.com/proofrelay/proofrelay/protocol"
)

func TestSnapshotRestoresStateAndLeavesLaterBytesUnread(t *testing.T) {
	for _, accountCount := range []int{0, 40} {
		editor := buildFundedState(t, accountCount, deriveAddress).Edit()
		editor.Totals(2).Escrow = protocol.NewAmount(77)
		state := editor.Commit()
		var stream bytes.Buffer
		require.NoError(t, state.WriteSnapshot(&stream))
		for length := range stream.Len() {
			_, err := bank.ReadSnapshot(bytes.NewReader(stream.Bytes()[:length]), denomCount)
			require.Error(t, err, "snapshot truncated to %d bytes", length)
		}

		stream.WriteString("next section")
		restored, err := bank.ReadSnapshot(&stream, denomCount)
		require.NoError(t, err)
		require.Equal(t, state.Root(), restored.Root())
		require.Equal(t, state.TotalsDigest(), restored.TotalsDigest())
		require.Equal(t, "next section", stream.String())
	}
}

func FuzzReadSnapshot(f *testing.F) {
	var seed bytes.Buffer
	require.NoError(f, buildFundedState(f, 20, deriveAddress).WriteSnapshot(&seed))
	f.Add(seed.Bytes())
	f.Add(bytes.Repeat([]byte{0xff}, 8))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		const bufferBytes = 2 << 20
		alloctest.RequireAtMost(t, bufferBytes+alloctest.DefaultBytesPerInputByte*len(encoded), func() {
			_, _ = bank.ReadSnapshot(bytes.NewReader(encoded), denomCount)
		})
		state, err := bank.ReadSnapshot(bytes.NewReader(encoded), denomCount)
		if err != nil {
			return
		}
		for address, expected := range state.Accounts() {
			actual, err := lightclient.VerifyBalances(state.Root(), address, state.ProveBalances(address))
			require.NoError(t, err)
			require.Equal(t, expected, actual)
		}
	})
}

func TestSnapshotWithInvalidRecordsIsRejected(t *testing.T) {
	var empty bytes.Buffer
	require.NoError(t, buildFundedState(t, 0, deriveAddress).WriteSnapshot(&empty))
	encodeRecord := func(address protocol.Address) []byte {
		return balanceleaf.AppendRecord(nil, &address, []bank.Balance{{Amount: protocol.NewAmount(1)}})
	}
	first, second, nextShard := encodeRecord(protocol.Address{1, 1}), encodeRecord(protocol.Address{1, 2}), encodeRecord(protocol.Address{2})
	for name, test := range map[string]struct {
		frames        [][]byte
		expectedError string
	}{
		"valid":             {[][]byte{first, slices.Concat(second, nextShard)}, ""},
		"repeated address":  {[][]byte{first, first}, "out of order"},
		"descending":        {[][]byte{second, first, nextShard}, "out of order"},
		"descending shards": {[][]byte{first, nextShard, second}, "out of order"},
		"truncated record":  {[][]byte{slices.Concat(first, second[:len(second)-1])}, "truncated"},
		"leading zero":      {[][]byte{slices.Concat(first[:len(first)-1], []byte{0}), nextShard}, "not canonical"},
	} {
		encoded := bytes.Clone(empty.Bytes()[:empty.Len()-4])
		for _, frame := range append(test.frames, nil) {
			encoded = append(binary.BigEndian.AppendUint32(encoded, uint32(len(frame))), frame...)
		}
		state, err := bank.ReadSnapshot(bytes.NewReader(encoded), denomCount)
		if test.expectedError != "" {
			require.ErrorContains(t, err, test.expectedError, name)
			continue
		}
		require.NoError(t, err)
		require.Equal(t, 3, state.AccountCount())
	}
}

// The test is not parallel, because it measures the heap.
func TestSharedSnapshotCostsOnlyItsChangedAccounts(t *testing.T) {
	const accountCount = 200_000
	base := buildFundedState(t, accountCount, deriveAddress)
	expected := buildFundedState(t, accountCount+500, deriveAddress)
	var stream bytes.Buffer
	require.NoError(t, expected.WriteSnapshot(&stream))
	heapBytes := measureHeapBytes()
	restored, err := base.ReadSharedSnapshot(bytes.NewReader(stream.Bytes()), denomCount)
	require.NoError(t, err)
	require.Less(t, measureHeapBytes()-heapBytes, float64(stream.Len())/2)

	var rewritten bytes.Buffer
	require.NoError(t, restored.WriteSnapshot(&rewritten))
	require.True(t, bytes.Equal(stream.Bytes(), rewritten.Bytes()))
	require.Equal(t, expected.Root(), restored.Root())
	require.Equal(t, accountCount, base.AccountCount())
}
