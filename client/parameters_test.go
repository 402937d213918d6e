package client_test

import (
	"context"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/protocol"
)

func TestParametersOfASharedQueryAreNotBelowAVerifiedHeader(t *testing.T) {
	n := startNetwork(t)
	n.publishFirstBlocks()
	// With the first validator down, the proof is the last step of a tip query. Its response is delayed.
	built, reportBuilt := context.WithCancel(n.ctx)
	released, release := context.WithCancel(n.ctx)
	injectFault(n.kestrel.validators[:1], failWithCode(connect.CodeUnavailable))
	injectFault(n.kestrel.validators[1:], editResponses(func(*proofrelayv1.GetStateProofResponse) {
		reportBuilt()
		<-released.Done()
	}))
	var firstCall sync.WaitGroup
	defer firstCall.Wait()
	defer release()
	firstCall.Go(func() { _, _ = n.kestrel.sdk.GetParameters(n.ctx) })
	<-built.Done()

	n.Kestrel.UpdateDenom("uusd", func(denom *protocol.DenomParameters) { denom.Paused = true })
	n.publishBlocks()
	_, err := n.kestrel.sdk.GetHeader(n.ctx, n.Kestrel.Height())
	require.NoError(t, err)
	time.AfterFunc(20*time.Millisecond, release)
	parameters, err := n.kestrel.sdk.GetParameters(n.ctx)
	require.NoError(t, err)
	require.True(t, parameters.FindDenom("uusd").Paused)
}
