package client_test

import (
	"context"
	"slices"
	"strings"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/internal/ledger"
	"github.com/proofrelay/proofrelay/internal/ledger/ledgertest"
	"github.com/proofrelay/proofrelay/protocol"
)

// commitLargeBlock commits a Kestrel block whose batches total more than 8 MiB.
func (n *testNetwork) commitLargeBlock() *ledgertest.FinalizedBlock {
	setMemo := func(transfer *protocol.Transfer) { transfer.Memo = strings.Repeat("m", 256) }
	block := &ledger.Block{Proposer: ledgertest.ProposerAddress}
	for range 7 {
		transactions := make([]protocol.SignedTransaction, protocol.MaxBundleTransactions)
		for index := range transactions {
			transactions[index] = n.signTransfer(1, setMemo)
		}
		block.Bundles = append(block.Bundles, n.Kestrel.BuildBundle(transactions...))
	}
	return n.Kestrel.CommitBlock(block)
}

// restrictToBodies applies injected only to GetEventBodies.
func restrictToBodies(injected fault) fault {
	return func(ctx context.Context, response proto.Message) error {
		if _, ok := response.(*proofrelayv1.GetEventBodiesResponse); !ok {
			return nil
		}
		return injected(ctx, response)
	}
}

func TestLargeBlockIsDownloadedInVerifiedParts(t *testing.T) {
	n := startNetwork(t)
	n.Kestrel.CommitEmptyBlocks(1)
	expected := ledgertest.DecodeEvents[*protocol.BatchSent](t, n.commitLargeBlock())
	n.Kestrel.CommitEmptyBlocks(1)
	n.publishBlocks()
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout) // n.ctx also covered the signing.
	defer cancel()

	page, err := n.kestrel.sdk.Endpoints()[0].Service.GetBlockEvents(ctx, connect.NewRequest(&proofrelayv1.GetBlockEventsRequest{
		FirstHeight: 1, Kinds: []uint32{uint32(protocol.EventBatchSent)}, OmitLargeBodies: true,
	}))
	require.NoError(t, err)
	require.Len(t, page.Msg.GetBlocks(), 2, "the large block ends the page")
	require.Less(t, proto.Size(page.Msg), 16<<10)

	type bodies = proofrelayv1.GetEventBodiesResponse
	for name, injected := range map[string]fault{
		"honest":         editResponses(func(*bodies) {}),
		"altered body":   editResponses(func(b *bodies) { b.Bodies[0][100]++ }),
		"reordered body": editResponses(func(b *bodies) { slices.Reverse(b.Bodies) }),
		"omitted body":   editResponses(func(b *bodies) { b.Bodies = b.Bodies[:1] }),
		"extra body":     editResponses(func(b *bodies) { b.Bodies = append(b.Bodies, b.Bodies[0]) }),
		"unavailable":    restrictToBodies(failWithCode(connect.CodeUnavailable)),
		"withheld":       restrictToBodies(withholdResponses),
	} {
		injectFault(n.kestrel.validators[:3], injected)
		var actual []*protocol.BatchSent
		for block, err := range n.kestrel.sdk.FollowEvents(ctx, 1, protocol.EventBatchSent) {
			require.NoError(t, err, name)
			for _, event := range block.Events {
				actual = append(actual, event.(*protocol.BatchSent))
			}
			if block.Height() == n.Kestrel.Height() {
				break
			}
		}
		require.Equal(t, expected, actual, name)
	}
}
