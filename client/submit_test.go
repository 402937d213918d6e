package client_test

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/internal/apiserver/admission"
	"github.com/proofrelay/proofrelay/internal/ledger/ledgertest"
	"github.com/proofrelay/proofrelay/protocol"
)

func rejectSubmissions(code protocol.Code, reason string) fault {
	return editResponses(func(response *proofrelayv1.SubmitTransactionsResponse) {
		for _, result := range response.GetResults() {
			result.Rejection = &proofrelayv1.Rejection{Code: string(code), Reason: reason}
		}
	})
}

func TestSubmitSplitsRequestsAndKeepsTheOrder(t *testing.T) {
	n := startNetwork(t)
	var valid []protocol.SignedTransaction
	for range protocol.MaxBundleTransactions + 1 {
		valid = append(valid, n.signTransfer(1))
	}

	rejections, err := n.kestrel.sdk.Submit(n.ctx, append(valid, protocol.SignedTransaction("truncated"))...)
	require.NoError(t, err)
	require.NoError(t, errors.Join(rejections[:len(valid)]...))
	require.Equal(t, protocol.CodeMalformed, protocol.GetRejectionCode(rejections[len(valid)]))
	require.Equal(t, valid[:protocol.MaxBundleTransactions], listPooled(n.kestrel.validators...)[:protocol.MaxBundleTransactions])
}

func TestOneByzantineValidatorChoosesNeitherARejectionNorItsCode(t *testing.T) {
	n := startNetwork(t)
	injectFault(n.kestrel.validators[:1], rejectSubmissions(protocol.CodeExpired, ""))
	injectFault(n.kestrel.validators[1:], delayResponses(50*time.Millisecond))
	valid := n.signTransfer(1)
	unfunded := n.signTransfer(ledgertest.InitialBalance)

	rejections, err := n.kestrel.sdk.Submit(n.ctx, valid, unfunded)
	require.NoError(t, err)
	require.NoError(t, rejections[0])
	require.Contains(t, listPooled(n.kestrel.validators[1:]...), valid)
	require.Equal(t, protocol.CodeInsufficientFunds, protocol.GetRejectionCode(rejections[1]))
}

func TestSubmitFailsOverAfterAWrongResultCount(t *testing.T) {
	n := startNetwork(t)
	injectFault(n.kestrel.validators[:1], clearResponses)

	rejections, err := n.kestrel.sdk.Submit(n.ctx, n.signTransfer(1))
	require.NoError(t, err)
	require.Equal(t, []error{nil}, rejections)
	require.NotEmpty(t, listPooled(n.kestrel.validators[1:]...))
}

func TestRejectionTextIsPrintable(t *testing.T) {
	n := startNetwork(t)
	injectFault(n.kestrel.validators, rejectSubmissions(protocol.CodeExpired, "too\x1b\n late"))

	rejections, err := n.kestrel.sdk.Submit(n.ctx, n.signTransfer(1))
	require.NoError(t, err)
	require.EqualError(t, rejections[0], "too late")
}

func TestSubmitRetriesWhileTheLedgerIsOverloaded(t *testing.T) {
	n := startNetwork(t)
	var refusalCount atomic.Int64
	refuse := func(delay time.Duration) fault {
		return func(context.Context, proto.Message) error {
			if refusalCount.Add(1) > 2*int64(len(n.kestrel.validators)) {
				return nil
			}
			return admission.NewRetryError(errors.New("pool is full"), delay)
		}
	}
	injectFault(n.kestrel.validators[:1], refuse(time.Hour))
	injectFault(n.kestrel.validators[1:], refuse(10*time.Millisecond))

	rejections, err := n.kestrel.sdk.Submit(n.ctx, n.signTransfer(1))
	require.NoError(t, err)
	require.Equal(t, []error{nil}, rejections)
}

func TestResubmissionsReachOtherValidators(t *testing.T) {
	const blockInterval = time.Millisecond
	n := startNetwork(t)
	n.config.Ledgers[0].BlockInterval.Duration = blockInterval
	n.openClient()
	signed := n.signTransfer(1)

	for range 30 {
		_, err := n.kestrel.sdk.Submit(n.ctx, signed)
		require.NoError(t, err)
		time.Sleep(blockInterval)
	}
	require.NotEmpty(t, listPooled(n.kestrel.validators[1:]...))
}
