// Package web embeds the explorer's page. The browser loads the files of static/ as they are: there
// is no build step and no external asset. The scripts add data to the page only as text nodes.
package web

import (
	"embed"
	"io/fs"
	"net/http"
)

//go:embed static
var files embed.FS

// NewHandler returns a handler that serves the page.
func NewHandler() http.Handler {
	static, _ := fs.Sub(files, "static") // fails only for an invalid path
	return http.FileServerFS(static)
}
