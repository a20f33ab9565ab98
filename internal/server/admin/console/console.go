// Package console serves the operator's console: static files, without a build
// step, that read the API with a key that the operator supplies.
package console

import (
	"embed"
	"net/http"
)

//go:embed index.html assets
var files embed.FS

// contentSecurityPolicy permits only the console's own files. Trusted Types make any use of a string as HTML an error.
const contentSecurityPolicy = "default-src 'self'; img-src data:; media-src blob:; base-uri 'none'; form-action 'none'; " +
	"frame-ancestors 'none'; require-trusted-types-for 'script'"

// AddRoutes serves the console at the root of mux.
func AddRoutes(mux *http.ServeMux) {
	fileServer := http.FileServerFS(files)
	serveFile := func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set("Content-Security-Policy", contentSecurityPolicy)
		writer.Header().Set("X-Content-Type-Options", "nosniff")
		writer.Header().Set("Cache-Control", "no-cache")
		fileServer.ServeHTTP(writer, request)
	}
	mux.HandleFunc("GET /{$}", serveFile)
	mux.HandleFunc("GET /assets/{name}", serveFile)
}
