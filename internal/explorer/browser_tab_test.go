//go:build browser

package explorer

import (
	"context"
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/testprogram"
)

const markupMemo = `<img src=x onerror="document.title='changed'"><script>document.title='changed'</script><b>&amp;</b>` +
	"山田\u3000太郎 שלום\u200f 👩\u200d💻"

// browserTab is a tab of headless Chromium.
type browserTab struct {
	t   *testing.T
	ctx context.Context
}

func openTab(t *testing.T) browserTab {
	browserPath := testprogram.FindExecutable(t, "chromium", "chromium-browser", "google-chrome")
	options := append(chromedp.DefaultExecAllocatorOptions[:],
		chromedp.ExecPath(browserPath), chromedp.DisableGPU, chromedp.StartTimeout(testTimeout),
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
	b.waitForValue(`document.title.endsWith("proofrelay explorer")`, "true")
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

func (b browserTab) openPage(url string) {
	b.t.Helper()
	require.NoError(b.t, chromedp.Do(b.ctx, chromedp.EmulateViewport(1280, 740), chromedp.Navigate(url)))
}

func (b browserTab) clickElement(selector string) {
	b.t.Helper()
	b.waitForValue(fmt.Sprintf(`document.querySelector(%q).click()`, selector), "undefined")
}

// checkNothingIsClipped fails if any text is outside the screen's width or cut by its element.
func (b browserTab) checkNothingIsClipped() {
	b.t.Helper()
	b.waitForValue(`[...document.querySelectorAll("body *:not(svg *, input)")]
		.filter((element) => element.getBoundingClientRect().right > document.documentElement.clientWidth ||
			(element.clientWidth > 0 && element.scrollWidth > element.clientWidth + 1))
		.map((element) => element.outerHTML.slice(0, 200))`, "")
}
