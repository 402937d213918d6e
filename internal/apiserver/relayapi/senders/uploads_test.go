package senders

import (
	"net/netip"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestFullBudgetAbortsOnlyInferiorUploads(t *testing.T) {
	cases := map[string]struct {
		holder, requester Priority
		holderAge         time.Duration
		isReceived        bool
		expectedAbort     bool
	}{
		"lower priority yields":      {holder: PriorityNew, requester: PriorityEstablished, expectedAbort: true},
		"equal priority stays":       {holder: PriorityNew, requester: PriorityNew},
		"slow upload yields":         {holder: PriorityEstablished, requester: PriorityNew, holderAge: time.Second, expectedAbort: true},
		"low priority aborts nobody": {holder: PriorityNew, requester: PriorityLow, holderAge: time.Second},
		"received upload stays":      {holder: PriorityLow, requester: PriorityEstablished, isReceived: true},
	}
	for name, testCase := range cases {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				budget := NewUploadBudget(1 << 20)
				isAborted := false
				holder, err := budget.StartUpload(t.Context(), newTestSender(1, 1, testCase.holder), func() { isAborted = true })
				require.NoError(t, err)
				require.NoError(t, holder.ChargeBytes(800<<10))
				if testCase.isReceived {
					require.NoError(t, holder.FinishReceiving())
				}
				time.Sleep(testCase.holderAge)

				requester, err := budget.StartUpload(t.Context(), newTestSender(1, 2, testCase.requester), nil)
				require.NoError(t, err)
				require.Equal(t, testCase.expectedAbort, requester.ChargeBytes(800<<10) == nil)
				require.Equal(t, testCase.expectedAbort, isAborted)
				holder.Close()
				requester.Close()
				require.True(t, budget.memory.NewLease(netip.Addr{}, 0, nil).ReserveBytes(1<<20), "all memory is free again")
			})
		})
	}
}

func TestUnrequestedBandwidthIsLimitedAcrossReconnects(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		budget := NewUploadBudget(64 << 20)
		start := time.Now()
		admittedBytes := 0
		for connectionID := uint64(0); time.Since(start) < 400*time.Second; connectionID++ {
			if upload, err := budget.StartUpload(t.Context(), newTestSender(1, connectionID, PriorityLow), nil); err == nil {
				require.NoError(t, upload.ChargeBytes(8<<20))
				upload.Close()
				admittedBytes += 8 << 20
			}
		}
		require.InEpsilon(t, lowPriorityBurst+400*lowPriorityBytesPerSecond, admittedBytes, 0.1)

		start = time.Now()
		_, err := budget.StartUpload(t.Context(), newTestSender(1, 0, PriorityNew), nil)
		require.NoError(t, err)
		require.Zero(t, time.Since(start), "a requested upload from the same address must not wait")
	})
}
