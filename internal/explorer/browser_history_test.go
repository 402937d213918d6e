//go:build browser

package explorer

import (
	"strings"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/devnet"
)

func TestBrowserShowsAllHistoryAndEarningsAfterARestart(t *testing.T) {
	t.Parallel()
	const transferCount = 1050
	const pageLength = 50
	const earningsPattern = `^\S+ 0 1,050 10,500 uusd .* 1,050 0 10,500 kestrel/uusd `
	tab := openTab(t)
	n := startWithoutRelayers(t)
	n.startProcesses(devnet.RoleRelayer)
	n.saveNumberedTransfers(transferCount)
	tab.openPage(n.url)
	tab.waitForText("[aria-label^=Relayer] tbody", earningsPattern)

	n.killProcesses(n.server)
	n.startProcesses(devnet.RoleGateway)
	require.NoError(t, n.WaitUntilReady(n.newContext()))
	tab.openPage(n.url)
	tab.waitForText("[aria-label^=Relayer] tbody", earningsPattern)

	tab.submitQuery(n.sender)
	tab.waitForText("p.identifier", n.sender)
	isListed := make(map[string]bool)
	for len(isListed) < transferCount {
		if len(isListed) > 0 {
			tab.clickElement("#older")
		}
		var memos []string
		const memosExpression = `[...document.querySelectorAll("td .memo")].map((element) => element.textContent)`
		tab.waitForResult(memosExpression, func(t *assert.CollectT, result string) {
			memos = strings.Split(result, ",")
			assert.Len(t, memos, pageLength)
			assert.False(t, isListed[memos[0]], "the previous page is still shown")
		})
		for _, memo := range memos {
			require.False(t, isListed[memo], "%s is listed twice", memo)
			isListed[memo] = true
		}
	}
	tab.waitForText("td .badge, .paging", "^(acknowledged ){50}← Newest$")
	require.NoError(t, chromedp.Do(tab.ctx, chromedp.SendKeys(chromedp.CSS("#memo"), "order 7"+kb.Enter)))
	tab.waitForText("td .memo, .paging", "^order 7$")
}

func TestBrowserFindsAWaitingTransferBehindOtherTraffic(t *testing.T) {
	t.Parallel()
	const batchCount = 70
	tab := openTab(t)
	n := startWithoutRelayers(t)
	n.executeOperations(n.newTransfer("waiting"))
	for range batchCount {
		n.executeOperations(n.newTransferToSelf("uusd", 1))
	}
	n.waitForBacklog(batchCount + 1)
	tab.openPage(n.url + "/#q=" + n.receiver)
	tab.waitForText("td .memo, td .badge", "^waiting saved$")
}

func TestBrowserUpdatesTheHistoryAfterAClickAndBack(t *testing.T) {
	t.Parallel()
	tab := openTab(t)
	n := startWithoutRelayers(t)
	n.executeOperations(n.newTransfer("earlier"))
	tab.openPage(n.url + "/#q=" + n.sender)
	tab.waitForText("td .memo", "^earlier$")
	require.NoError(t, chromedp.Do(tab.ctx, chromedp.Click(chromedp.CSS("td[data-title=ID] a"))))
	tab.waitForText(".timeline", "^Saved")
	tab.waitForValue("history.back()", "undefined")
	tab.waitForText("td .memo", "^earlier$")
	n.executeOperations(n.newTransfer("later"))
	tab.waitForText("td .memo", "^later earlier$")
}
