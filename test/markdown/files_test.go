// Package markdown checks that the repository's Markdown files refer only to things that exist.
package markdown

import (
	"io/fs"
	"os"
	"path"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

var repository = os.DirFS("../..")

// ignoredDirectories hold build outputs and fetched packages.
var ignoredDirectories = []string{".git", "bin", "dist", "node_modules", "reports"}

// readFiles returns the contents, by path, of every file in files whose name ends with suffix.
func readFiles(t *testing.T, files fs.FS, suffix string) map[string]string {
	t.Helper()
	contents := map[string]string{}
	err := fs.WalkDir(files, ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		// The README's devnet may be running, and deletes files during the walk.
		if entry.IsDir() && (name == "devnet" || slices.Contains(ignoredDirectories, path.Base(name))) {
			return fs.SkipDir
		}
		if entry.IsDir() || !strings.HasSuffix(name, suffix) {
			return nil
		}
		data, err := fs.ReadFile(files, name)
		contents[name] = string(data)
		return err
	})
	require.NoError(t, err)
	require.NotEmpty(t, contents)
	return contents
}
