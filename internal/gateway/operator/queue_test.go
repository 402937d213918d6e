package operator

import (
	"net/netip"
	"testing"

	"github.com/stretchr/testify/require"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/internal/trust"
)

func TestQueueSplitsABurstAndLimitsEachClient(t *testing.T) {
	q := newQueue()
	countAccepted := func(clientIndex, transactionBytes int) (count int) {
		submission := &proofrelayv1.ForwardedSubmission{Transaction: make([]byte, transactionBytes), Challenge: make([]byte, trust.ChallengeSize)}
		for count <= maxClientSubmissions && q.addSubmission(netip.AddrFrom4([4]byte{127, 0, 0, byte(clientIndex)}), submission, nil) {
			count++
		}
		return count
	}
	require.Zero(t, countAccepted(0, maxTransactionBytes+1))
	for clientIndex := range maxPendingSubmissions / maxClientSubmissions {
		require.Equal(t, maxClientSubmissions, countAccepted(clientIndex, maxTransactionBytes))
	}
	require.Zero(t, countAccepted(200, 1))
	batches := q.waitForBatches(t.Context())
	require.Len(t, batches, maxPendingSubmissions/MaxBatchLength)
	require.Len(t, batches[0].submissions, MaxBatchLength)
	require.Zero(t, countAccepted(0, 1), "a batch counts until it is released")
	q.releaseBatch(batches[0])
	require.Equal(t, MaxBatchLength, countAccepted(0, 1))
}
