//go:build browser

package explorer

import (
	"fmt"
	"net/url"
	"slices"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/devnet"
	"github.com/proofrelay/proofrelay/protocol"
)

func TestBrowserFollowsTransfersToTheirOutcome(t *testing.T) {
	t.Parallel()
	tab := openTab(t)
	n := startWithoutRelayers(t)
	tab.checkConsoleIsEmpty(func() {
		tab.openPage(n.url)
		expiredID := n.saveExpiredTransfer()
		deliveredID := n.executeOperations(n.newTransfer(markupMemo + "\u202e"))
		tab.waitForText("[aria-label=Backlog] .legend", "kestrel → osprey 2 osprey → kestrel 0")
		tab.checkMemoIsText()
		tab.submitQuery(expiredID)
		tab.waitForText(".detail", "waits for a relayer to prove the timeout")
		tab.submitQuery(deliveredID)
		tab.waitForText(".detail", `waiting for a relayer to deliver it; refundable from osprey height \d+, about `)

		n.startProcesses(devnet.RoleRelayer)
		tab.waitForText(".timeline .complete", "^Saved kestrel height .* Credited osprey height .* Acknowledged kestrel height ")
		tab.waitForText(".fields", `Amount 1,500,000 uusd \(1\.5 USD\) Fee 30 uusd \(0\.00003 USD\) Sender`)
		tab.checkMemoIsText()
		tab.clickElement(".fields a[title^=osprey1]")
		tab.waitForText(".balances", `^1,000,000,000,000,000 uosp .* 1,500,000 kestrel/uusd \(1\.5 USD\)$`)
		tab.waitForText(".coverage", `heights 1 to \d+ of kestrel and heights 1 to \d+ of osprey\.$`)
		tab.waitForText("td .badge", "^acknowledged refunded$")
		tab.checkMemoIsText()

		tab.submitQuery(expiredID)
		tab.waitForText(".timeline .complete strong", "^Saved Refunded$")
		tab.waitForText(".fields", `Fee 30 uusd .* Returned 1,500,010 uusd .* Fee not returned 20 uusd `)
		tab.submitQuery(n.sender)
		tab.waitForText("td .badge", "^acknowledged refunded$")
		tab.clickElement(".filters [aria-current=false]")
		tab.waitForText("td .coin > span", `^\+1,500,010 uusd −30 uusd −1,500,000 uusd −30 uusd −1,500,000 uusd$`)

		tab.clickElement(".brand")
		tab.waitForText("[aria-label^=Escrow]", `uusd kestrel backed 1,500,010 uusd \S+ USD\) 1,500,010 uusd \S+ USD\) 0 uusd`)
		tab.waitForText("[aria-label^=Relayer] tbody", `^\S+ 0 2 20 uusd .* 1 0 10 kestrel/uusd `)
		tab.waitForText("[aria-label='Validators of osprey'] tbody", `^osprey1\S+ 100% [1-9]`)
		tab.waitForValue(`document.querySelectorAll(".chart:has(path[d^=M])").length`, "4")
		tab.waitForText(".ledger .badge, .warning", "^live live$")
		tab.waitForValue("document.title", "proofrelay explorer")
		tab.clickElement("[aria-label='Relayer earnings on osprey'] td a")
		tab.waitForText("[aria-current=true], td[data-title=Kind]", "^All balance changes delivery fee income$")
		tab.waitForText("head title", `^Address osprey1\S+ · proofrelay explorer$`)
		tab.clickElement(".filters [aria-current=false]")
		tab.waitForText("[aria-label=History]", "No payments here")
		tab.clickElement(".brand")

		n.killProcesses(n.ListProcesses(devnet.RoleRelayer)...)
		n.executeOperations(n.newTransfer(""))
		tab.waitForText(".warning", "relaying from kestrel to osprey is .* behind")
		tab.waitForText("[aria-label=osprey] .badge", "^not relayed to$")
		tab.waitForText("[aria-label=Latency] .legend", "^kestrel → osprey no recent data")
	})
}

func TestBrowserShowsFrozenStalledAndHungLedgers(t *testing.T) {
	t.Parallel()
	tab := openTab(t)
	n := startWithoutRelayers(t, func(options *devnet.Options) { options.Ledgers[1].ValidatorCount = 4 })
	sendID := n.executeOperations(&protocol.Send{Payment: n.newTransfer("").Payment})
	transferID := n.executeOperations(n.newTransfer(""))
	tab.openPage(n.url)
	checkCause := func(expectedBadge, detailPattern string) {
		t.Helper()
		tab.clickElement(".brand")
		tab.waitForText("[aria-label=osprey] .card-heading .badge", "^"+expectedBadge+"$")
		tab.submitQuery(transferID)
		tab.waitForText(".detail", detailPattern)
	}

	n.executeGovernance(n.Osprey, &protocol.Governance{Action: protocol.ActionFreezeClient})
	checkCause("frozen", "cannot be delivered now, because the light client on osprey is frozen")

	validators := n.ListValidators("osprey")
	n.killProcesses(validators[:2]...)
	checkCause("stalled", `osprey is stalled, .*; refundable from osprey height 100000, which is \d+ blocks after it resumes\.$`)
	tab.waitForText(".fields", "Timeout destination height 100,000$")

	n.pauseProcesses(validators[2:]...)
	checkCause("unreachable", `may have been credited: this server cannot get the latest blocks of osprey\.$`)
	tab.waitForValue(fmt.Sprintf(`void Array.from({ length: 40 }, () => fetch("api/addresses/%s"))`, n.receiver), "undefined")
	tab.submitQuery(sendID)
	tab.waitForText(".badge", "^executed$")
	tab.submitQuery(n.sender)
	tab.waitForText(".balances", "999,999,996,999,940 uusd")
	tab.submitQuery(n.receiver)
	tab.waitForText(".warning", `: ledger osprey is unavailable to this server\.$`)
	tab.waitForText("td .badge", "^undetermined$")
}

func TestBrowserLooksUpAPastedReference(t *testing.T) {
	t.Parallel()
	tab := openTab(t)
	n := startWithoutRelayers(t)
	tab.openPage(n.url)
	tab.submitQuery(fmt.Sprintf(`{"reference":"%s"}`, n.signUnsentTransfer()))
	tab.waitForText(".badge", "^not_included$")
}

func TestBrowserNamesTheExpiredPacketThatClosedAnOrderedChannel(t *testing.T) {
	t.Parallel()
	tab := openTab(t)
	n := startWithoutRelayers(t)
	tab.openPage(n.url)
	n.openOrderedChannel()
	n.saveOnChannel(1, "uusd", 1)
	tab.submitQuery(n.saveOnChannel(1, "uusd", 100_000))
	tab.waitForText(".detail", `because sequence 0 of its ordered channel has expired, and waits for a relayer[a-z ]*\.$`)
	tab.waitForText(".fields", "Timeout destination height 100,000$")

	n.startProcesses(devnet.RoleRelayer)
	// The relayer may deliver the batch before it proves the timeout.
	tab.waitForText(".timeline .complete strong", "^Saved (Declined )?Refunded$")
}

func TestBrowserKeepsFocusSelectionAndScrollOnABusyAddress(t *testing.T) {
	t.Parallel()
	tab := openTab(t)
	n := startWithoutRelayers(t)
	sendPayments := func(memo string, count int) {
		n.executeOperations(slices.Repeat([]protocol.Operation{&protocol.Send{Payment: n.newTransfer(memo).Payment}}, count)...)
	}
	sendPayments("invoice 7", 1)
	sendPayments("earlier", 59)
	tab.openPage(n.url + "/#q=" + n.sender)
	tab.waitForText(".balances", "999,999,909,998,200 uusd")
	tab.waitForText("td .memo", "^(earlier ?){50}$")
	tab.waitForValue(`(() => {
		const link = document.querySelector("tbody tr:nth-child(30) a");
		getSelection().selectAllChildren(link.closest("tr").querySelector(".memo"));
		link.focus();
		window.pausedCoverage = document.querySelector(".coverage").textContent;
		const top = link.getBoundingClientRect().top;
		window.describeLink = () => [document.activeElement === link, Math.round(link.getBoundingClientRect().top - top), getSelection()];
		return scrollY > 0;
	})()`, "true")

	sendPayments("later", 60)
	tab.waitForText(".balances", "999,999,819,996,400 uusd")
	tab.waitForValue("describeLink()", "true,0,earlier")
	tab.waitForValue(`document.querySelector(".coverage").textContent === pausedCoverage`, "true")
	tab.waitForValue("document.activeElement.click()", "undefined")
	tab.waitForText(".timeline", "^Executed")
	tab.waitForValue("history.back()", "undefined")
	tab.waitForValue("describeLink()", "true,0,earlier")

	tab.waitForValue("[document.activeElement.blur(), getSelection().empty()].length", "2")
	tab.waitForText("td .memo", "^(later ?){50}$")
	require.NoError(t, chromedp.Do(tab.ctx, chromedp.SendKeys(chromedp.CSS("#older"), kb.Enter)))
	tab.waitForText("td .memo", "^(later ){10}(earlier ?){40}$")
	tab.waitForValue("document.activeElement.id", "older")
	require.NoError(t, chromedp.Do(tab.ctx, chromedp.SendKeys(chromedp.CSS("#older"), kb.Enter)))
	tab.waitForText("td .memo, .paging", "^(earlier ){19}invoice 7 ← Newest$")
	tab.waitForValue("document.activeElement.id", "newest")
	require.NoError(t, chromedp.Do(tab.ctx, chromedp.SendKeys(chromedp.CSS("#memo"), "invoice 7"+kb.Enter)))
	tab.waitForText("td .memo, .paging", "^invoice 7$")
	tab.waitForValue("document.activeElement.id", "memo")
}

func TestBrowserFitsANarrowScreenAndAcceptsPastedText(t *testing.T) {
	t.Parallel()
	tab := openTab(t)
	n := startWithoutRelayers(t)
	n.startProcesses(devnet.RoleRelayer)
	transfer := n.newTransfer(strings.Repeat("W", protocol.MaxMemoSize))
	transfer.Amount = protocol.NewAmount(999_999_999_999_903)
	id := n.executeOperations(transfer)
	tab.openPage(n.url)
	tab.waitForText("[aria-label^=Latest]", "999,999,999,999,903 uusd .* acknowledged")
	// The long memo wraps, and no amount does.
	tab.waitForValue(`[...document.querySelectorAll("[aria-label^=Latest] .coin > *")].map((part) =>
		part.getBoundingClientRect().height < 2 * parseFloat(getComputedStyle(part).fontSize))`, "true,true")
	tab.checkNothingIsClipped()
	require.NoError(t, chromedp.Do(tab.ctx, chromedp.EmulateViewport(390, 740)))
	tab.checkNothingIsClipped()
	_, err := chromedp.Run(tab.ctx, chromedp.Evaluate[string](`document.body.innerHTML = "<b>markup</b>"`))
	require.ErrorContains(t, err, "TrustedHTML")

	for text, expectedIdentifier := range map[string]string{
		"https://explorer.example/#q=" + id:                        id,
		"https://mail.example/?u=" + url.QueryEscape("/#q="+id):    id,
		`"id": "` + id + `",`:                                      id,
		"“ 0x" + strings.ToUpper(id) + "\u200b”":                   id,
		"<https://explorer.example/#q=" + n.receiver + "&limit=5>": n.receiver,
		"'" + strings.ToUpper(n.sender) + "'":                      n.sender,
	} {
		tab.submitQuery(id[1:])
		tab.waitForText("#error", `^Invalid input: a transaction ID has 64 hexadecimal digits, but this has 63\.$`)
		tab.submitQuery(text)
		tab.waitForText("p.identifier", "^"+expectedIdentifier+"$")
		tab.checkNothingIsClipped()
	}
	tab.submitQuery("<b>typo</b>")
	tab.waitForText("#error", `^Invalid input: "<b>typo</b>" contains neither`)
	tab.submitQuery(strings.Repeat("0", 64))
	tab.waitForText(".badge", "^unknown$")
	n.killProcesses(n.server)
	tab.waitForText("#error", `not up to date, and retries by itself: this server does not answer\.$`)
	tab.waitForText(".badge", "^unknown$")
}

func TestBrowserShowsPrunedHistory(t *testing.T) {
	t.Parallel()
	tab := openTab(t)
	n := createNetwork(t, useExplorerCommand, configureShortHistory)
	n.startProcesses(devnet.RoleValidator)
	id := n.executeOperations(n.newTransfer("pruned"))
	n.waitUntilNextBlocksArePruned()
	n.startProcesses(devnet.RoleExplorer)
	waitForDocument(n, "/api/overview", func(t *assert.CollectT, report overviewResponse) { assert.NotEmpty(t, report.Backing) })

	tab.openPage(n.url + "/#q=" + id)
	tab.waitForText(".detail", `does not prove that it failed; no archive that this server reaches has the blocks of kestrel below height \d+`)
	tab.submitQuery(n.sender)
	tab.waitForText(".coverage", "Earlier blocks of kestrel are not copied yet")
}
