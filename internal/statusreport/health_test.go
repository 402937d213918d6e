package statusreport

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/genesis/networkfile"
	"github.com/proofrelay/proofrelay/internal/ledger/ledgertest"
	"github.com/proofrelay/proofrelay/internal/poll"
	"github.com/proofrelay/proofrelay/internal/sdk/chain"
)

func TestBlockDatedInTheFutureDoesNotRuleOutAStall(t *testing.T) {
	urls := []string{"http://127.0.0.1:1"}
	sdk, err := chain.New(networkfile.Build(ledgertest.NewPair(t, ledgertest.Options{}).Genesis, map[string][]string{"kestrel": urls, "osprey": urls}))
	require.NoError(t, err)
	defer sdk.Close()
	kestrel := sdk.Ledgers()[0]
	synctest.Test(t, func(t *testing.T) {
		require.Empty(t, DescribeStall(kestrel, time.Now().Add(30*time.Second)))
		require.Equal(t, "kestrel may be stalled, since its latest block is dated 48h0m0s ahead of the local clock",
			DescribeStall(kestrel, time.Now().Add(48*time.Hour)))

		waitForBlockAfter := func(delay time.Duration) func(context.Context) error {
			return func(ctx context.Context) error { return poll.Sleep(ctx, delay) }
		}
		require.Empty(t, waitForStall(t.Context(), kestrel, waitForBlockAfter(8*time.Second)))
		require.Equal(t, "kestrel is stalled, and has finalized no block for at least 9s", waitForStall(t.Context(), kestrel, waitForBlockAfter(time.Minute)))
	})
}
