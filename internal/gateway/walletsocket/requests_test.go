package walletsocket

import (
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"
	"golang.org/x/sync/semaphore"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
)

func TestOneSocketHasABoundedNumberOfRunningRequests(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &socket{Handler: &Handler{backgroundRequests: semaphore.NewWeighted(maxBackgroundRequests)}, outbox: newOutbox(nil, nil)}
		var startedCount atomic.Int64
		answered := make(chan struct{})
		go func() {
			for requestID := range uint32(maxBackgroundRequests) {
				answerRequest(s, requestID, 0, func(int) (*proofrelayv1.WalletResponse, error) {
					startedCount.Add(1)
					<-answered
					return new(proofrelayv1.WalletResponse), nil
				})
			}
		}()
		synctest.Wait()
		assert.EqualValues(t, 257, startedCount.Load(), "the reader waits for the last request")
		close(answered)
		synctest.Wait()
		assert.EqualValues(t, maxBackgroundRequests, startedCount.Load())
	})
}
