package gateway

import (
	"net/netip"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/apiserver"
	"github.com/proofrelay/proofrelay/internal/apiserver/admission"
	"github.com/proofrelay/proofrelay/internal/apiserver/membudget"
	"github.com/proofrelay/proofrelay/internal/gateway/walletsocket"
)

func TestFullBudgetsFitAGatewayOfFourCoresAndFourGigabytes(t *testing.T) {
	classes := buildMemoryClasses(4)
	mounted := []admission.Class{classes.wallet, classes.lookup, classes.lookup, operatorClass, {MemoryBytes: walletsocket.AnswerBudgetBytes}}
	for _, ledger := range []apiserver.Classes{classes.walletListener, classes.walletListener, classes.relayListener, classes.relayListener} {
		mounted = append(mounted, ledger.Submit, ledger.Query, ledger.History, ledger.RelayQuery, ledger.RelayUpload)
	}
	controller := admission.NewController(admission.DefaultLimits, nil)
	fillBudgets := func() (totalBytes int64) {
		var leases []*membudget.Lease
		for _, class := range mounted {
			lease := controller.NewBudget(class).NewLease(netip.Addr{}, 0, nil)
			for lease.ReserveBytes(1 << 20) {
				totalBytes += 1 << 20
			}
			require.GreaterOrEqual(t, lease.GetUsage().Bytes, class.MemoryBytes/8, "a full pool must not starve a budget")
			leases = append(leases, lease)
		}
		for _, lease := range leases {
			lease.Release()
		}
		return totalBytes
	}
	totalBytes := fillBudgets()
	require.Less(t, totalBytes, int64(2500<<20))
	require.Equal(t, totalBytes, fillBudgets())
}
