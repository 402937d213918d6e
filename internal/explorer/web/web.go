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

// NewFileHandler returns a handler that serves the page.
func NewFileHandler() http.Handler {
	static, _ := fs.Sub(files, "static") // fails only for an invalid path
	return http.FileServerFS(static)
}

// contentSecurityPolicy allows only this server's own files. Trusted Types with no policy make the
// browser refuse every API that parses a string as markup.
const contentSecurityPolicy = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; " +
	"base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'; trusted-types 'none'"

// AddSecurityHeaders wraps the handler of the page and its documents.
func AddSecurityHeaders(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		header := writer.Header()
		header.Set("Content-Security-Policy", contentSecurityPolicy)
		header.Set("X-Content-Type-Options", "nosniff")
		header.Set("Referrer-Policy", "no-referrer")
		header.Set("Cache-Control", "no-store")
		next.ServeHTTP(writer, request)
	})
}
