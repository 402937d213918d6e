package senders

import (
	"net/netip"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/protocol"
)

func buildKey(index uint64) protocol.RelayKey {
	return protocol.RelayKey{Kind: protocol.RelayReceiveBatch, Index: index}
}

func newTestSender(addressByte byte, connectionID uint64, priority Priority) *Sender {
	sender := NewSender(ID{Address: netip.AddrFrom4([4]byte{127, 0, 0, addressByte}), ConnectionID: connectionID})
	if priority >= PriorityNew {
		sender.RecordRequest(buildKey(0))
	}
	if priority == PriorityEstablished {
		sender.RecordDelivery()
	}
	return sender
}

func TestPenaltyAppliesToOneConnectionAndExpires(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		registry := NewRegistry()
		hostile := registry.GetSender(ID{ConnectionID: 1})
		honest := registry.GetSender(ID{ConnectionID: 2})
		for _, sender := range []*Sender{hostile, honest} {
			require.Equal(t, PriorityLow, sender.GetPriority())
			sender.RecordRequest(buildKey(0))
			sender.RecordDelivery()
		}
		hostile.Penalize(time.Minute)
		hostile.Penalize(time.Second)
		time.Sleep(30 * time.Second)
		require.Equal(t, PriorityLow, registry.GetSender(ID{ConnectionID: 1}).GetPriority())
		require.Equal(t, PriorityEstablished, honest.GetPriority())
		time.Sleep(30 * time.Second)
		require.Equal(t, PriorityNew, hostile.GetPriority())
	})
}

func TestOneRequestCoversOneUploadOfItsKey(t *testing.T) {
	sender := newTestSender(1, 1, PriorityNew)
	require.False(t, sender.ConsumeRequest(buildKey(1)))
	require.True(t, sender.ConsumeRequest(buildKey(0)))
	require.False(t, sender.ConsumeRequest(buildKey(0)))
}

func TestWithholdingSenderIsUnresponsiveUntilItUploads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		sender := newTestSender(1, 1, PriorityNew)
		require.True(t, sender.IsResponsive())
		time.Sleep(2 * withholdingThreshold)
		sender.RecordRequest(buildKey(1))
		require.False(t, sender.IsResponsive())
		sender.ConsumeRequest(buildKey(1))
		require.True(t, sender.IsResponsive())
	})
}

func TestRequestedKeysAreBounded(t *testing.T) {
	sender := NewSender(ID{})
	for index := range uint64(10 * maxRequestedKeys) {
		sender.RecordRequest(buildKey(index))
	}
	require.LessOrEqual(t, len(sender.requested[0])+len(sender.requested[1]), 2*maxRequestedKeys)
	require.True(t, sender.ConsumeRequest(buildKey(9*maxRequestedKeys+1)))
}

func TestPersistentWithholderIsThrottledUntilItUploads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		sender := newTestSender(1, 1, PriorityNew)
		time.Sleep(2 * withholdingThreshold)
		start := time.Now()
		for range freeUnresponsiveOffers + 3 {
			require.NoError(t, sender.ThrottleOffer(t.Context()))
		}
		require.Equal(t, 3*unresponsiveOfferDelay, time.Since(start))
		sender.ConsumeRequest(buildKey(0))
		require.NoError(t, sender.ThrottleOffer(t.Context()))
		require.Equal(t, 3*unresponsiveOfferDelay, time.Since(start))
	})
}

// A gateway's connection carries the concurrent uploads of several relayers.
func TestTwoRequestsCoverTwoUploadsOfOneKey(t *testing.T) {
	sender := newTestSender(1, 1, PriorityNew)
	sender.RecordRequest(buildKey(0))
	require.True(t, sender.ConsumeRequest(buildKey(0)))
	require.True(t, sender.ConsumeRequest(buildKey(0)))
	require.False(t, sender.ConsumeRequest(buildKey(0)))
}
