package statusreport

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/genesis/networkfile"
	"github.com/proofrelay/proofrelay/internal/ledger/ledgertest"
)

func TestBlockDatedInTheFutureDoesNotRuleOutAStall(t *testing.T) {
	urls := []string{"http://127.0.0.1:1"}
	sdk, err := client.New(networkfile.Build(ledgertest.NewPair(t, ledgertest.Options{}).Genesis, map[string][]string{"kestrel": urls, "osprey": urls}))
	require.NoError(t, err)
	defer sdk.Close()
	kestrel := sdk.Ledgers()[0]
	synctest.Test(t, func(t *testing.T) {
		require.Empty(t, DescribeStall(kestrel, time.Now().Add(30*time.Second)))
		require.Equal(t, "kestrel may be stalled, since its latest block is dated 48h0m0s ahead of the local clock",
			DescribeStall(kestrel, time.Now().Add(48*time.Hour)))
	})
}
