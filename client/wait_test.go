package client_test

import (
	"context"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/ledger/ledgertest"
	"github.com/proofrelay/proofrelay/protocol"
)

func TestWaitReportsEachStateAfterAnOutage(t *testing.T) {
	n := startNetwork(t)
	reference := n.commitTransfer(7)
	n.publishFirstBlocks()
	injectFault(n.listValidators(), failWithCode(connect.CodeUnavailable))
	time.AfterFunc(100*time.Millisecond, func() {
		injectFault(n.osprey.validators, nil)
		injectFault(n.kestrel.validators, nil)
	})

	var states []client.State
	_, err := n.kestrel.sdk.Wait(n.ctx, reference, client.WaitOptions{OnProgress: func(status *client.Status) {
		states = append(states, status.State)
		n.RelayOnce()
		n.publishBlocks()
	}})
	require.NoError(t, err)
	require.Equal(t, []client.State{client.StateSaved, client.StateCredited, client.StateAcknowledged}, states)
}

func TestWaitReturnsTheLastStatusWhenCanceled(t *testing.T) {
	n := startNetwork(t)
	reference := n.commitTransfer(7)
	n.publishFirstBlocks()
	ctx, cancel := context.WithCancel(n.ctx)
	defer cancel()

	status, err := n.kestrel.sdk.Wait(ctx, reference, client.WaitOptions{OnProgress: func(*client.Status) { cancel() }})
	require.ErrorIs(t, err, context.Canceled)
	require.Equal(t, client.StateSaved, status.State)
}

func TestSubmitAndWaitResubmitsWhatAValidatorDropped(t *testing.T) {
	n := startNetwork(t)
	signed := n.signTransfer(7)
	statuses := make(chan *client.Status, 1)
	go func() {
		status, err := n.kestrel.sdk.SubmitAndWait(n.ctx, signed, client.WaitOptions{Until: client.StateSaved})
		assert.NoError(t, err)
		statuses <- status
	}()

	// No block includes the pool of validator 0.
	for len(listPooled(n.kestrel.validators[1:]...)) == 0 {
		require.Less(t, n.Kestrel.Height(), n.Kestrel.Parameters.MaxValidityBlocks)
		n.Kestrel.CommitEmptyBlocks(1)
		n.publishBlocks()
		time.Sleep(200 * time.Millisecond)
	}
	n.Kestrel.CommitTransactions(signed)
	n.publishBlocks()
	require.Equal(t, client.StateSaved, (<-statuses).State)
}

func TestSubmitAndWaitReportsTheOutcomeOfAnEarlierSubmission(t *testing.T) {
	n := startNetwork(t)
	included := n.signTransfer(7)
	unfunded := n.signTransfer(ledgertest.InitialBalance)
	n.Kestrel.CommitTransactions(included)
	n.RelayUntilIdle()
	n.publishBlocks()
	status, err := n.kestrel.sdk.SubmitAndWait(n.ctx, unfunded, client.WaitOptions{})
	require.Equal(t, protocol.CodeInsufficientFunds, protocol.GetRejectionCode(err))
	require.False(t, status.State.IsFinal())

	n.Kestrel.CommitEmptyBlocks(int(n.Kestrel.Parameters.MaxValidityBlocks))
	n.publishBlocks()
	for expected, signed := range map[client.State]protocol.SignedTransaction{client.StateAcknowledged: included, client.StateNotIncluded: unfunded} {
		status, err = n.kestrel.sdk.SubmitAndWait(n.ctx, signed, client.WaitOptions{})
		require.NoError(t, err)
		require.Equal(t, expected, status.State)
	}
}

func TestWaitUntilSavedReportsAnEarlierRefund(t *testing.T) {
	n := startNetwork(t)
	signed := n.signTransfer(7, setTimeoutHeight(2))
	n.Kestrel.CommitTransactions(signed)
	n.Osprey.CommitEmptyBlocks(2)
	n.RelayUntilIdle()
	n.publishBlocks()
	options := client.WaitOptions{Until: client.StateSaved}

	status, err := n.kestrel.sdk.SubmitAndWait(n.ctx, signed, options)
	require.NoError(t, err)
	require.Equal(t, client.StateRefunded, status.State)
	status, err = n.kestrel.sdk.Wait(n.ctx, n.newReference(signed), options)
	require.NoError(t, err)
	require.Equal(t, client.StateRefunded, status.State)
}
