package client_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/ledger/ledgertest"
	"github.com/proofrelay/proofrelay/lightclient"
	"github.com/proofrelay/proofrelay/protocol"
)

func TestAncestorNeedsItsHashAndItsCommit(t *testing.T) {
	n := startNetwork(t)
	fork := n.forkFirstValidator(ledgertest.Options{})
	commitDeposit(fork)
	fork.CommitEmptyBlocks(5)
	n.Kestrel.CommitEmptyBlocks(6)
	n.publishBlocks()
	ledger := n.kestrel.sdk
	ancestry := client.Ancestry{Descendant: n.Kestrel.GetBlock(5).Header}
	ancestry.FindSigners = func(protocol.Hash) protocol.ValidatorSet { return ledger.GetValidators(ancestry.Descendant) }
	for _, blockCount := range []int{2, 4} {
		ledger.UseFileOrder()
		blocks, err := ledger.GetAncestorBlocks(n.ctx, ancestry, 1, blockCount)
		require.NoError(t, err)
		require.Equal(t, n.Kestrel.GetBlock(1).Header.Hash(), blocks[0].Header.Hash(), "the first validator serves the fork")
	}

	injectFault(n.kestrel.validators[1:], editResponses(func(page *proofrelayv1.GetBlockEventsResponse) {
		header := *n.Kestrel.GetBlock(page.GetBlocks()[0].GetHeight()).Header
		header.Commit.Votes = slices.Repeat([]*lightclient.Vote{nil}, len(header.Commit.Votes))
		page.GetBlocks()[0].Header = header.Encode()
	}))
	_, err := ledger.GetAncestorBlocks(n.ctx, ancestry, 1, 4)
	require.ErrorIs(t, err, client.ErrUnavailable)
}
