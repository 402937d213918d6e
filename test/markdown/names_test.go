package markdown

import (
	"io/fs"
	"maps"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

var (
	sourcePathPattern = regexp.MustCompile(
		"(?:`| \\./)((?:cmd|deploy|docs|examples|internal|journal|scenarios|scripts|sdk|test)/[\\w@./*-]+)")
	testNamePattern     = regexp.MustCompile(`\b(?:Test|Benchmark|Fuzz)[A-Z]\w+`)
	testFunctionPattern = regexp.MustCompile(`(?m)^func (\w+)\(`)
)

// readCurrentPages omits the journal entries about a mechanism that a redesign has removed together with its tests.
func readCurrentPages(t *testing.T) map[string]string {
	t.Helper()
	pages := readFiles(t, repository, ".md")
	maps.DeleteFunc(pages, func(name, page string) bool {
		return strings.HasPrefix(name, "journal/") && strings.Contains(page, "\n**Superseded** by [")
	})
	return pages
}

func TestEveryNamedSourcePathExists(t *testing.T) {
	pathCount := 0
	for name, page := range readCurrentPages(t) {
		for _, match := range sourcePathPattern.FindAllStringSubmatch(page, -1) {
			pathCount++
			files, err := fs.Glob(repository, strings.TrimRight(match[1], "./"))
			require.NoError(t, err)
			if len(files) == 0 {
				t.Errorf("%s names the path %s, which does not exist", name, match[1])
			}
		}
	}
	require.Positive(t, pathCount)
}

func TestEveryNamedTestExists(t *testing.T) {
	isDeclared := map[string]bool{}
	for _, source := range readFiles(t, repository, "_test.go") {
		for _, match := range testFunctionPattern.FindAllStringSubmatch(source, -1) {
			isDeclared[match[1]] = true
		}
	}
	nameCount := 0
	for name, page := range readCurrentPages(t) {
		for _, testName := range testNamePattern.FindAllString(page, -1) {
			nameCount++
			if !isDeclared[testName] {
				t.Errorf("%s names the test %s, which does not exist", name, testName)
			}
		}
	}
	require.Positive(t, nameCount)
}
