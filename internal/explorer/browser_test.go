//go:build browser

package explorer

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/devnet"
	"github.com/proofrelay/proofrelay/internal/devnet/devnettest"
)

const markupMemo = `<img src=x onerror="document.title='changed'"><script>document.title='changed'</script><b>&amp;</b>`

// browserTab is a tab of headless Chromium.
type browserTab struct {
	t   *testing.T
	ctx context.Context
}

func findBrowser(t *testing.T) string {
	names := []string{"chromium", "chromium-browser", "google-chrome"}
	for _, name := range names {
		if path, err := exec.LookPath(name); err == nil {
			return path
		}
	}
	require.NotEqual(t, "true", os.Getenv("CI"), "none of %q is on PATH", names)
	t.Skipf("none of %q is on PATH", names)
	return ""
}

func openTab(t *testing.T) browserTab {
	options := append(chromedp.DefaultExecAllocatorOptions[:],
		chromedp.ExecPath(findBrowser(t)), chromedp.DisableGPU, chromedp.StartTimeout(testTimeout),
		chromedp.Flag("disable-quic", true), chromedp.Flag("disable-component-update", true),
		chromedp.Flag("no-sandbox", os.Geteuid() == 0), // Chromium's sandbox does not start as root.
	)
	allocatorCtx, stopBrowser := chromedp.NewExecAllocator(t.Context(), options...)
	t.Cleanup(stopBrowser)
	ctx, closeTab := chromedp.NewContext(allocatorCtx)
	t.Cleanup(closeTab)
	return browserTab{t, ctx}
}

func (b browserTab) submitQuery(query string) {
	b.t.Helper()
	b.waitForValue(`document.getElementById("query").value = ""`, "")
	require.NoError(b.t, chromedp.Do(b.ctx, chromedp.SendKeys(chromedp.CSS("#query"), query+kb.Enter)))
}

func (b browserTab) waitForResult(expression string, checkResult func(t *assert.CollectT, result string)) {
	b.t.Helper()
	require.EventuallyWithT(b.t, func(t *assert.CollectT) {
		result, err := chromedp.Run(b.ctx, chromedp.Evaluate[string]("String("+expression+")"))
		require.NoError(t, err)
		checkResult(t, result)
	}, testTimeout, testPollInterval, expression)
}

func (b browserTab) waitForValue(expression, expected string) {
	b.t.Helper()
	b.waitForResult(expression, func(t *assert.CollectT, result string) { assert.Equal(t, expected, result) })
}

// waitForText matches pattern against the rendered text of selector, with whitespace collapsed.
func (b browserTab) waitForText(selector, pattern string) {
	b.t.Helper()
	expression := fmt.Sprintf(`[...document.querySelectorAll(%q)].map((element) => element.innerText).join(" ")`, selector)
	b.waitForResult(expression, func(t *assert.CollectT, text string) {
		assert.Regexp(t, pattern, strings.Join(strings.Fields(text), " "))
	})
}

func (b browserTab) checkMemoIsText() {
	b.t.Helper()
	b.waitForValue(`document.querySelector(".memo")?.textContent`, markupMemo+`\u202e`)
	b.waitForValue(`document.querySelectorAll("main :is(img, script, b)").length`, "0")
	b.waitForValue(`document.title`, "proofrelay explorer")
}

// checkConsoleIsEmpty fails if browse causes an exception, a policy violation or a failed request.
func (b browserTab) checkConsoleIsEmpty(browse func()) {
	b.t.Helper()
	messages := chromedp.Console(b.ctx)
	browse()
	b.waitForValue(`console.log("sentinel")`, "undefined")
	for message, err := range messages {
		require.NoError(b.t, err)
		if message.Text == "sentinel" {
			return
		}
		b.t.Errorf("unexpected console message: %s", message)
	}
}

func TestBrowserFollowsTransfersToTheirOutcome(t *testing.T) {
	tab := openTab(t)
	network := devnettest.Create(t, func(options *devnet.Options) { options.SetValidatorCount(1) })
	explorer := startExplorer(t, network)
	tab.checkConsoleIsEmpty(func() {
		require.NoError(t, chromedp.Do(tab.ctx, chromedp.Navigate(explorer.url)))
		tab.waitForText(".ledger", "kestrel waiting for a block")
		startValidators(t, network)
		expiredID := saveTransfer(t, network, "expired", 1)
		deliveredID := saveTransfer(t, network, markupMemo+"\u202e", 0)
		tab.waitForText("[aria-label=Backlog] .legend", "kestrel → osprey 2 osprey → kestrel 0")
		tab.checkMemoIsText()

		tab.submitQuery(expiredID)
		tab.waitForText(".detail", "waits for a relayer to prove the timeout")
		tab.submitQuery(" 0x" + strings.ToUpper(deliveredID))
		tab.waitForText(".detail", `waiting for a relayer to deliver it; refundable from osprey height \d+, about `)
		require.NoError(t, network.StartHost(""))
		tab.waitForText(".timeline .complete", "^Saved kestrel height .* Credited osprey height .* Acknowledged kestrel height ")
		tab.checkMemoIsText()

		require.NoError(t, chromedp.Do(tab.ctx, chromedp.Click(chromedp.CSS(".fields a[title^=osprey1]"))))
		tab.waitForText(".figures", "^uosp 1,000,000,000,000,000 kestrel/uusd 1,000$")
		tab.waitForText(".coverage", `heights 1 to \d+ of kestrel and heights 1 to \d+ of osprey\.$`)
		tab.waitForText("td .badge", "^acknowledged refunded$")
		tab.checkMemoIsText()
		tab.submitQuery(expiredID)
		tab.waitForText(".timeline .complete strong", "^Saved Refunded$")

		require.NoError(t, chromedp.Do(tab.ctx, chromedp.Click(chromedp.CSS(".brand"))))
		tab.waitForText("[aria-label^=Escrow]", "uusd kestrel backed 1,010 1,010 0")
		tab.waitForText("[aria-label^=Relayer] table", `Fees in uusd \S+ 0 2 20 .* Fees in kestrel/uusd \S+ 1 0 10$`)
		tab.waitForText("[aria-label='Validators of osprey'] tbody", `^osprey1\S+ 100% [1-9]`)
		tab.waitForValue(`document.querySelectorAll(".chart:has(path[d^=M])").length`, "4")
		killLedger(t, network, "osprey")
		tab.waitForText("[aria-label=osprey]", "latest known block is .* old")
	})
}

func TestBrowserReportsErrorsAndRefusesMarkup(t *testing.T) {
	tab := openTab(t)
	explorer := startExplorer(t, devnettest.Start(t, func(options *devnet.Options) { options.SetValidatorCount(1) }))
	require.NoError(t, chromedp.Do(tab.ctx, chromedp.EmulateViewport(360, 740), chromedp.Navigate(explorer.url)))
	tab.waitForText("[aria-label^=Escrow]", "backed")
	tab.waitForValue(`document.documentElement.scrollWidth <= innerWidth`, "true")
	_, err := chromedp.Run(tab.ctx, chromedp.Evaluate[string](`document.body.innerHTML = "<b>markup</b>"`))
	require.ErrorContains(t, err, "TrustedHTML")

	tab.submitQuery("<b>typo</b>")
	tab.waitForText("#error", `^Invalid input: address "<b>typo</b>": not a bech32m address`)
	tab.submitQuery(strings.Repeat("0", 64))
	tab.waitForText(".badge", "^unknown$")
	explorer.stopServer()
	tab.waitForText("#error", "not up to date")
	tab.waitForText(".badge", "^unknown$")
}
