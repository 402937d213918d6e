package main

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/payout"
	"github.com/proofrelay/proofrelay/protocol"
)

func TestReusedIDWithAnotherPaymentIsAnError(t *testing.T) {
	runOnEachDatabase(t, func(t *testing.T, location string) {
		db, err := openDatabase(location, false)
		require.NoError(t, err)
		defer db.Close()
		const request = `{"id": "17", "receiver": "osprey1a", "denom": "uusd", "amount": "1000"}`
		require.NoError(t, acceptRequests(t.Context(), db, strings.NewReader(request+request), nil))
		for original, replacement := range map[string]string{"1000": "2000", "uusd": "ukes", "osprey1a": "osprey1b"} {
			input := strings.Replace(request, "17", "18", 1) + strings.Replace(request, original, replacement, 1)
			err := acceptRequests(t.Context(), db, strings.NewReader(input), nil)
			require.ErrorIs(t, err, payout.ErrReusedID)
			require.ErrorContains(t, err, replacement)
		}
		contents, err := buildReport[*withdrawal](db)
		require.NoError(t, err)
		require.Len(t, contents.Open, 2)
		require.Equal(t, protocol.NewAmount(1000), contents.Open["17"].Amount)
	})
}

func TestUndecodableIDOrAmountIsClosedAsInvalid(t *testing.T) {
	c := startPayerTest(t)
	e := c.openExchange(nil)
	var input strings.Builder
	for _, fields := range []string{
		`"id": "1", "amount": "-5"`, `"id": "2", "amount": "1.5"`, `"id": "3", "amount": 5`,
		`"id": "", "amount": "5"`, `"amount": "6"`, `"id": 4, "amount": "5"`, `"id": "valid", "amount": "5"`,
	} {
		fmt.Fprintf(&input, `{%s, "denom": "uusd", "receiver": %q}`, fields, protocol.FormatAddress("osprey", protocol.Address{1}))
	}
	for range 2 {
		require.NoError(t, acceptRequests(t.Context(), e.db, strings.NewReader(input.String()), nil))
		c.closeWithdrawals(e)
	}
	contents, err := buildReport[*withdrawal](e.db)
	require.NoError(t, err)
	require.Len(t, contents.Closed, 7)
	require.Equal(t, outcomePaid, contents.Closed["valid"].Outcome)
	delete(contents.Closed, "valid")
	for _, closed := range contents.Closed {
		require.Regexp(t, "^invalid (id|amount)", closed.Outcome)
	}
	require.Contains(t, contents.Closed["1"].Outcome, "-5")
}
