package bank_test

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/alloctest"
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
