package api

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
)

// Client calls the API of one signaling node.
type Client struct {
	// URL is the root of the node's admin listener.
	URL        string
	APIKey     string
	HTTPClient *http.Client
}

// Call sends body, unless it is nil, to an escaped path and decodes the response.
// An error response is returned as an [*Error].
func Call[Result any](ctx context.Context, client *Client, method, path string, body any) (result Result, err error) {
	var encoded []byte
	if body != nil {
		if encoded, err = json.Marshal(body); err != nil {
			return result, err
		}
	}
	request, err := http.NewRequestWithContext(ctx, method, strings.TrimSuffix(client.URL, "/")+path, bytes.NewReader(encoded))
	if err != nil {
		return result, err
	}
	request.Header.Set("Authorization", "Bearer "+client.APIKey)
	request.Header.Set("Content-Type", "application/json")
	response, err := client.HTTPClient.Do(request)
	if err != nil {
		return result, err
	}
	defer response.Body.Close()
	switch decoder := json.NewDecoder(response.Body); response.StatusCode {
	case http.StatusOK:
		err = decoder.Decode(&result)
	case http.StatusAccepted, http.StatusNoContent:
	default:
		failure := new(Error)
		if err = failure; decoder.Decode(failure) != nil || failure.Code == "" {
			err = fmt.Errorf("%s %s: status %d without an API error; expected the admin listener of a signaling node", method, request.URL, response.StatusCode)
		}
	}
	return result, err
}
