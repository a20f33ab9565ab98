package httpclient

import (
	"fmt"
	"net/url"
	"slices"
)

// ValidateNodeURL accepts the URL of a signaling node.
func ValidateNodeURL(nodeURL string) error {
	parsed, err := url.Parse(nodeURL)
	if err != nil || parsed.Host == "" || !slices.Contains([]string{"ws", "wss", "http", "https"}, parsed.Scheme) {
		return fmt.Errorf("signaling URL %q, expected wss://host:port", nodeURL)
	}
	return nil
}
