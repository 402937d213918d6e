package markdown

import (
	"flag"
	"io/fs"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
	"testing/fstest"

	"github.com/stretchr/testify/require"
)

var (
	codeBlockPattern         = regexp.MustCompile("(?ms)^ *```.*?^ *```")
	codeSpanPattern          = regexp.MustCompile("`[^`\n]*`")
	linkPattern              = regexp.MustCompile(`\]\(([^)\s]+)\)`)
	headingPattern           = regexp.MustCompile(`(?m)^#+ +(.+)$`)
	anchorPunctuationPattern = regexp.MustCompile(`[^\pL\pN _-]`)
)

var linkRoot = flag.String("link-root", "../..", "`DIRECTORY` whose links are checked, such as an unpacked release archive")

// listAnchors returns the anchors that GitHub derives from the headings of page.
func listAnchors(page string) []string {
	var anchors []string
	for _, heading := range headingPattern.FindAllStringSubmatch(codeBlockPattern.ReplaceAllString(page, ""), -1) {
		title := anchorPunctuationPattern.ReplaceAllString(strings.ToLower(heading[1]), "")
		anchors = append(anchors, strings.ReplaceAll(title, " ", "-"))
	}
	return anchors
}

// findDeadLinks returns "PAGE: LINK" for each relative link in files whose file or anchor does not exist.
func findDeadLinks(t *testing.T, files fs.FS) []string {
	t.Helper()
	var deadLinks []string
	pages := readFiles(t, files, ".md")
	for name, page := range pages {
		prose := codeSpanPattern.ReplaceAllString(codeBlockPattern.ReplaceAllString(page, ""), "")
		for _, match := range linkPattern.FindAllStringSubmatch(prose, -1) {
			link := match[1]
			if strings.Contains(link, "://") {
				continue
			}
			relativePath, anchor, hasAnchor := strings.Cut(link, "#")
			target := name
			if relativePath != "" {
				target = path.Join(path.Dir(name), relativePath)
			}
			_, err := fs.Stat(files, target)
			if err != nil || hasAnchor && !slices.Contains(listAnchors(pages[target]), anchor) {
				deadLinks = append(deadLinks, name+": "+link)
			}
		}
	}
	slices.Sort(deadLinks)
	return deadLinks
}

func TestEveryRelativeLinkResolves(t *testing.T) {
	require.Empty(t, findDeadLinks(t, os.DirFS(*linkRoot)))
}

func TestFindDeadLinksReportsMissingFilesAndAnchors(t *testing.T) {
	files := fstest.MapFS{
		"README.md": {Data: []byte("# Top\n" +
			"[a](docs/page.md#where-is-my-k-of-n-key) [b](docs) [c](#top) [d](https://example.org) `[e](code)`\n" +
			"[f](missing.md) [g](docs/page.md#comment) [h](#bottom)\n")},
		"docs/page.md": {Data: []byte("## Where is my k-of-n `key`?\n" +
			"```sh\n# comment\n[i](code)\n```\n" +
			"[j](../README.md#top) ![k](README.md)\n")},
	}
	expected := []string{
		"README.md: #bottom",
		"README.md: docs/page.md#comment",
		"README.md: missing.md",
		"docs/page.md: README.md",
	}
	require.Equal(t, expected, findDeadLinks(t, files))
}
