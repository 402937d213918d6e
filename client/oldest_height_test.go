package client_test

import (
	"context"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/lightclient"
)

func TestGapExcludesTheBlocksOfASlowOrFailingArchive(t *testing.T) {
	n := startVersion3Network(t)
	n.Kestrel.CommitEmptyBlocks(6)
	pruneHistory(n.kestrel.validators[1:], 4)
	n.publishBlocks()
	archive := n.kestrel.validators[:1]

	injectFault(archive, failWithCode(connect.CodeInternal))
	_, err := n.kestrel.sdk.FindOldestHeight(n.ctx)
	require.ErrorIs(t, err, client.ErrArchiveUnavailable)

	injectFault(archive, func(ctx context.Context, response proto.Message) error {
		if _, isPage := response.(*proofrelayv1.GetBlockEventsResponse); isPage {
			return delayResponses(6*time.Second)(ctx, response)
		}
		return nil
	})
	height, err := n.kestrel.sdk.FindOldestHeight(n.ctx)
	require.NoError(t, err)
	require.EqualValues(t, 1, height)
}

func TestGapEndsAtTheSetOfTheNetworkFile(t *testing.T) {
	for name, prunedCount := range map[string]int{"every endpoint has the earlier blocks": 0, "one has them": 3} {
		t.Run(name, func(t *testing.T) {
			n := startVersion3Network(t)
			n.replaceValidators(4)
			n.config.Ledgers[0].Validators = n.Kestrel.State().Validators()
			n.Kestrel.CommitEmptyBlocks(3)
			pruneHistory(n.kestrel.validators[:prunedCount], 4)
			n.publishBlocks()
			n.openClient()
			injectFault(n.kestrel.validators, refuseArchive)

			gap, err := n.kestrel.sdk.FindGap(n.ctx, 1)
			require.NoError(t, err)
			require.Equal(t, client.Gap{NextHeight: 3, HasUnverifiableBlocks: true}, gap)
			height, err := n.kestrel.sdk.FindOldestHeightFrom(n.ctx, 1)
			require.NoError(t, err)
			require.EqualValues(t, 3, height)

			n.config.Ledgers[0].Validators = n.Kestrel.DeriveValidators(8, 4)
			n.openClient()
			_, err = n.kestrel.sdk.FindGap(n.ctx, 1)
			require.ErrorIs(t, err, lightclient.ErrUntrustedValidators, "the file matches no block")
		})
	}
}
