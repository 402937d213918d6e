//go:build browser

package explorer

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/client"
)

func TestBrowserFindsACancelByItsPaymentID(t *testing.T) {
	t.Parallel()
	tab := openTab(t)
	n := startWithoutRelayers(t)
	tab.checkConsoleIsEmpty(func() {
		tab.openPage(n.url)
		tab.submitQuery(n.sender)
		tab.waitForText("#payment-id-search button", "^Find$")
		tab.waitForValue(`document.getElementById("payment-id").value = "Order #7"`, "Order #7")
		tab.clickElement("#payment-id-search button")
		tab.waitForText(".detail", `^For the text "Order #7", the payment ID is unused up to kestrel height`)

		_, err := n.Kestrel.CancelPayment(n.newContext(), n.LoadAccount(t, "alice").Signer(), client.CancelRequest{ID: "Order #7", FeeDenom: "uusd"})
		require.NoError(t, err)
		tab.waitForText(".badge", "^cancelled$")
		tab.waitForText(".fields", "Kind cancel_payment Payment ID [0-9a-f]{32} Fee .* uusd .* Sender "+n.sender)
	})
}
