package client_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/bootclock"
)

func TestConfirmationExpiresDuringSuspension(t *testing.T) {
	n := startNetworkOfSize(t, 4) // Unlike startNetwork, it does not make the test parallel.
	n.Kestrel.CommitEmptyBlocks(1)
	n.publishBlocks()
	_, err := n.kestrel.sdk.GetTip(n.ctx)
	require.NoError(t, err)

	bootclock.SimulateSuspension(client.ConfirmationLifetime + time.Second)
	n.replaceValidators(4)
	n.publishBlocks()

	signedByRetired := n.Kestrel.GetHeaderTemplate(1)
	signedByRetired.Height = 4
	_, err = n.kestrel.sdk.VerifyHeader(n.ctx, n.kestrel.sdk.Endpoints()[0], n.Kestrel.SignHeader(signedByRetired).Encode())
	require.Error(t, err, "the confirmation from before the suspension accepted a header of the retired set")
	requireGenuineHeader(n, 4)
}
