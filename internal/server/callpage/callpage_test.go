package callpage

import (
	"io"
	"net/http"
	"strings"
	"testing"
)

func TestServerServesThePageAndItsModule(t *testing.T) {
	server, err := Listen("127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer server.Close()
	base, fragment, _ := strings.Cut(server.FormatLink("secret", []string{"ws://a:1"}), "#")
	if fragment != "token=secret&url=ws%3A%2F%2Fa%3A1" {
		t.Errorf("fragment = %q", fragment)
	}
	for _, asset := range []struct{ name, contentType, prefix string }{
		{"", "text/html", "<!doctype html>"},
		{"engine-worker.js", "text/javascript", "// Code generated"},
		{"engine.wasm", "application/wasm", "\x00asm"},
	} {
		response, err := http.Get(base + asset.name)
		if err != nil {
			t.Fatal(err)
		}
		body, err := io.ReadAll(response.Body)
		response.Body.Close()
		contentType := response.Header.Get("Content-Type")
		if err != nil || !strings.HasPrefix(contentType, asset.contentType) || !strings.HasPrefix(string(body), asset.prefix) {
			t.Errorf("/%s: Content-Type %q, body %.20q, error %v", asset.name, contentType, body, err)
		}
	}
}
