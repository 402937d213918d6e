package main

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/payout"
	"github.com/proofrelay/proofrelay/protocol"
)

func TestReusedIDWithAnotherPaymentIsAnError(t *testing.T) {
	runOnEachDatabase(t, func(t *testing.T, location string) {
		db, err := openDatabase(location)
		require.NoError(t, err)
		defer db.Close()
		const request = `{"id": "17", "receiver": "osprey1a", "denom": "uusd", "amount": "1000"}`
		require.NoError(t, acceptRequests(t.Context(), db, strings.NewReader(request+request)))
		for original, replacement := range map[string]string{"1000": "2000", "uusd": "ukes", "osprey1a": "osprey1b"} {
			input := strings.Replace(request, "17", "18", 1) + strings.Replace(request, original, replacement, 1)
			err := acceptRequests(t.Context(), db, strings.NewReader(input))
			require.ErrorIs(t, err, payout.ErrReusedID)
			require.ErrorContains(t, err, replacement)
		}
		contents, err := buildReport[*withdrawal](db)
		require.NoError(t, err)
		require.Len(t, contents.Open, 2)
		require.Equal(t, protocol.NewAmount(1000), contents.Open["17"].Amount)
	})
}
