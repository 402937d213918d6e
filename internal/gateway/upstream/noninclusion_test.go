package upstream

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/internal/ledger/ledgertest"
	"github.com/proofrelay/proofrelay/protocol"
)

// attestingValidator is the only member of its ledger, and attests to every height from firstHeight on.
type attestingValidator struct {
	prunedValidator
	firstHeight uint64
}

func (v attestingValidator) GetTransaction(
	context.Context, *connect.Request[proofrelayv1.GetTransactionRequest],
) (*connect.Response[proofrelayv1.GetTransactionResponse], error) {
	attestation := protocol.NonInclusion{
		NetworkID: v.ledger.Parameters.NetworkID, LedgerID: v.ledger.ID, FirstHeight: v.firstHeight, LastHeight: v.ledger.Height(),
	}
	key := v.ledger.GetValidatorKey(v.ledger.State().Validators()[0].PublicKey)
	signature := key.Sign(attestation.GetSignedBytes())
	return connect.NewResponse(&proofrelayv1.GetTransactionResponse{
		FirstHeight: attestation.FirstHeight, LastHeight: attestation.LastHeight,
		NonInclusion: &proofrelayv1.NonInclusion{PublicKey: key.PublicKey().String(), Signature: signature[:]},
	}), nil
}

func TestNonInclusionNeedsTheWholeWindow(t *testing.T) {
	pair := ledgertest.NewPair(t, ledgertest.Options{ValidatorCount: 1})
	pair.Kestrel.CommitEmptyBlocks(200)
	source := openSource(t, pair, attestingValidator{prunedValidator{ledger: pair.Kestrel}, 10})
	tip := pair.Kestrel.GetBlock(200).Header

	attestations, err := source.CollectNonInclusion(t.Context(), Reference{FirstValidHeight: 10, ValidUntilHeight: 200}, tip)
	require.NoError(t, err)
	require.Len(t, attestations, 1)
	for _, firstValidHeight := range []uint64{0, 9} {
		attestations, err := source.CollectNonInclusion(t.Context(), Reference{FirstValidHeight: firstValidHeight, ValidUntilHeight: 200}, tip)
		require.Empty(t, attestations)
		require.Equal(t, connect.CodeOutOfRange, connect.CodeOf(err))
	}
}

// restartingValidator fails until isReady is set.
type restartingValidator struct {
	attestingValidator
	isReady atomic.Bool
}

func (v *restartingValidator) GetTransaction(
	ctx context.Context, request *connect.Request[proofrelayv1.GetTransactionRequest],
) (*connect.Response[proofrelayv1.GetTransactionResponse], error) {
	if !v.isReady.Load() {
		return nil, connect.NewError(connect.CodeUnavailable, nil)
	}
	return v.attestingValidator.GetTransaction(ctx, request)
}

func TestFailedNonInclusionIsCollectedAgainWithoutANewBlock(t *testing.T) {
	pair := ledgertest.NewPair(t, ledgertest.Options{ValidatorCount: 1})
	pair.Kestrel.CommitEmptyBlocks(2)
	validator := &restartingValidator{attestingValidator: attestingValidator{prunedValidator{ledger: pair.Kestrel}, 1}}
	source := openSource(t, pair, validator)
	isProven := func() bool {
		attestations, _ := source.CollectNonInclusion(t.Context(), Reference{FirstValidHeight: 1, ValidUntilHeight: 2}, pair.Kestrel.GetBlock(2).Header)
		return len(attestations) > 0
	}
	require.False(t, isProven())
	validator.isReady.Store(true)
	require.Eventually(t, isProven, 30*time.Second, 20*time.Millisecond)
}
