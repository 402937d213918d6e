//go:build browser

package explorer

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/devnet"
	"github.com/proofrelay/proofrelay/internal/devnet/devnettest"
	"github.com/proofrelay/proofrelay/protocol"
	"github.com/proofrelay/proofrelay/test/promisecheck/overlay"
)

func TestBrowserShowsPausesQuotasAndTheCauseOfADecline(t *testing.T) {
	t.Parallel()
	tab := openTab(t)
	n := startWithoutRelayers(t)
	n.startProcesses(devnet.RoleRelayer)
	tab.openPage(n.url)
	n.executeGovernance(n.Kestrel, &protocol.Governance{
		Action: protocol.ActionUpdateDenom, Denom: protocol.DenomParameters{Name: "ukes", Paused: true},
	})
	limit := protocol.FlowLimit{WindowSeconds: 3600, MaxInflow: protocol.NewAmount(3_000_020)}
	n.executeGovernance(n.Osprey, &protocol.Governance{
		Action: protocol.ActionUpdateDenom, Denom: protocol.DenomParameters{Name: "kestrel/uusd", FlowLimit: limit},
	})
	n.executeOperations(n.newTransfer("first"))
	tab.waitForText(".ledger .badge, .warning", "^Warning: ukes is paused on kestrel, .* denom paused live$")
	tab.waitForText("[aria-label^=Pauses] tbody",
		`^ukes kestrel paused no limit no limit – kestrel/uusd osprey limited no limit 1,500,010 of 3,000,020 kestrel/uusd \(3\.00002 USD\) 60 min$`)
	n.executeOperations(n.newTransfer("second"))
	tab.waitForText(".ledger .badge", "^denom paused quota exhausted$")

	tab.submitQuery(n.executeOperations(n.newTransfer("declined")))
	tab.waitForText(".detail", `exceeded the denom's inflow limit; refundable from osprey height 100000, about `)
	tab.waitForText(".timeline", `Declined over the inflow limit · destination height \d+ · refundable from about .* No refund is proven yet`)
	tab.waitForText("head title", `^Transaction \S+ · proofrelay explorer$`)

	// The timeout is 30 s ahead, because a transfer that is delivered after it has expired is not declined.
	tip, err := n.Osprey.WaitForBlock(n.newContext(), 0)
	require.NoError(t, err)
	tab.submitQuery(n.saveOnChannel(0, "uusd", tip.Height()+50))
	tab.waitForText(".detail", `returned to the sender .* exceeded the denom's inflow limit\.$`)
	tab.waitForText(".timeline .complete strong", "^Saved Declined Refunded$")
	tab.submitQuery(n.receiver)
	tab.waitForText("td .badge", "^refunded declined acknowledged acknowledged$")
}

func TestBrowserWarnsOfUnbackedVouchers(t *testing.T) {
	t.Parallel()
	tab := openTab(t)
	// Correct validators never have unbacked vouchers, so these do not burn the ones that return.
	overlayPath, err := overlay.Write(t.TempDir(), overlay.Edit{
		Path: "../ledger/tokens.go", Original: "subtractFrom(&totals.VoucherSupply, amount)",
	})
	require.NoError(t, err)
	executable := devnettest.BuildCommand(t, "proofrelay", "-overlay", overlayPath)
	n := createNetwork(t)
	n.Executable = executable
	require.NoError(t, n.Up(n.newContext()))
	n.waitForDetail(n.executeOperations(n.newTransferToSelf("uusd", 1000)), "^the credit was proven")
	tab.openPage(n.url)
	const badgeSelector = "[aria-label^=Escrow] [data-key='kestrel uusd'] .badge"
	tab.waitForText(badgeSelector, "^backed$")

	n.executeOnLedger(n.Osprey, n.newTransferToSelf("kestrel/uusd", 400))
	tab.waitForText(badgeSelector, "^unbacked$")
	tab.waitForText(".warning", "^Warning: the vouchers of uusd exceed their escrow on kestrel")
}

// newTransferToSelf pays alice's address on the other ledger.
func (n *testNetwork) newTransferToSelf(denom string, amount uint64) *protocol.Transfer {
	transfer := n.newTransfer("")
	transfer.Receiver = n.LoadAccount(n.t, "alice").Address()
	transfer.Denom = denom
	transfer.Amount = protocol.NewAmount(amount)
	return transfer
}
