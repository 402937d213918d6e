package operator

import (
	"net/netip"
	"testing"

	"github.com/stretchr/testify/require"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/internal/trust"
)

func TestQueueLimitsEachClientAndEachBatch(t *testing.T) {
	q := newQueue()
	countAccepted := func(clientIndex, transactionBytes int) (count int) {
		submission := &proofrelayv1.ForwardedSubmission{Transaction: make([]byte, transactionBytes), Challenge: make([]byte, trust.ChallengeSize)}
		for count <= MaxBatchLength && q.addSubmission(netip.AddrFrom4([4]byte{127, 0, 0, byte(clientIndex)}), submission, nil) {
			count++
		}
		return count
	}
	require.Zero(t, countAccepted(0, maxTransactionBytes+1))
	for clientIndex := range MaxBatchLength / maxClientSubmissions {
		require.Equal(t, maxClientSubmissions, countAccepted(clientIndex, maxTransactionBytes))
	}
	require.Zero(t, countAccepted(200, 1))
	require.Len(t, q.waitForBatch(t.Context()).submissions, MaxBatchLength)
	require.Equal(t, maxClientSubmissions, countAccepted(0, 1))
}
