package senders

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// countDelayedRequests starts send on 3,000 connections at once, and returns the number of calls that block.
func countDelayedRequests(send func(connectionID uint64)) int64 {
	var runningCount atomic.Int64
	var callers sync.WaitGroup
	defer callers.Wait()
	for connectionID := range uint64(3000) {
		runningCount.Add(1)
		callers.Go(func() {
			send(connectionID)
			runningCount.Add(-1)
		})
		synctest.Wait()
	}
	return runningCount.Load()
}

func TestThrottledUploadsOfOneAddressAreBounded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		budget := NewUploadBudget(64 << 20)
		for range 2 {
			require.EqualValues(t, 256, countDelayedRequests(func(connectionID uint64) {
				if upload, err := budget.StartUpload(t.Context(), newTestSender(1, connectionID, PriorityLow), nil); err == nil {
					upload.Close()
				}
			}))
		}
	})
}

func TestThrottledOffersOfOneAddressAreBounded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		registry := NewRegistry()
		for range 2 {
			require.EqualValues(t, 128, countDelayedRequests(func(connectionID uint64) {
				sender := registry.GetSender(ID{ConnectionID: connectionID})
				sender.Penalize(time.Hour)
				sender.unresponsiveOfferCount = freeUnresponsiveOffers
				_ = sender.ThrottleOffer(t.Context())
			}))
		}
	})
}

func TestFullWaitLimitAdmitsLightConnectionsAndOtherAddresses(t *testing.T) {
	limit := NewWaitLimit(2, 1)
	heavy, light, remote := newTestSender(1, 1, PriorityNew), newTestSender(1, 2, PriorityNew), newTestSender(2, 3, PriorityNew)
	admitted := []*Sender{heavy, heavy, light, remote, remote}
	for _, sender := range admitted {
		require.True(t, limit.TryAcquire(sender))
	}
	for _, sender := range admitted {
		require.False(t, limit.TryAcquire(sender))
	}
	for _, sender := range admitted {
		limit.Release(sender)
	}
	require.Empty(t, limit.addressCounts)
	require.Empty(t, limit.connectionCounts)
}

func TestStalledUploadsOfOneConnectionAreBounded(t *testing.T) {
	budget := NewUploadBudget(128 << 20)
	stalling := newTestSender(1, 1, PriorityNew)
	var uploads []*Upload
	for range 3000 {
		if upload, err := budget.StartUpload(t.Context(), stalling, func() {}); err == nil {
			uploads = append(uploads, upload)
		}
	}
	uploadCount := len(uploads)
	require.Equal(t, 256, uploadCount)
	uploads[0].Close()
	for _, sender := range []*Sender{stalling, newTestSender(1, 2, PriorityNew), newTestSender(1, 3, PriorityEstablished)} {
		_, err := budget.StartUpload(t.Context(), sender, func() {})
		require.NoError(t, err)
	}
}
