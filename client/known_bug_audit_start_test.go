//go:build knownbugs

package client_test

import (
	"context"
	"errors"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
)

// See journal/bugs/audit-skips-served-blocks.md.
func TestKnownBugDefaultAuditSkipsBlocksThatOneEndpointServes(t *testing.T) {
	n := startVersion3Network(t)
	n.commitDeposits()
	n.publishBlocks()
	claimHeight2 := editResponses(func(status *proofrelayv1.GetStatusResponse) { status.EarliestHeight = 2 })
	injectFault(n.kestrel.validators[1:], func(ctx context.Context, response proto.Message) error {
		return errors.Join(claimHeight2(ctx, response), hideBlocks(1)(ctx, response))
	})
	servedHeight, err := n.kestrel.sdk.FindOldestHeight(n.ctx)
	require.NoError(t, err)
	require.EqualValues(t, 1, servedHeight)

	startHeight, err := n.kestrel.sdk.GetFirstGaplessHeight(n.ctx)
	require.NoError(t, err)
	require.Equal(t, servedHeight, startHeight, "BUG: the default start of an audit is above a block that one validator serves")
}
