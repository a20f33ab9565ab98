package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/netip"
	"strings"
	"time"

	"github.com/galewright/galewright/client"
)

// requestTimeout exceeds the time in which a node answers or refuses a request.
const requestTimeout = 30 * time.Second

var errSessionNotFound = errors.New("the session has ended or no longer exists")

// apiResponse has the fields that this program needs of a session, a token or an error.
type apiResponse struct{ Status, Token, Code, Message string }

// checkSession precedes a first connection, because its token would create a session that has ended and been deleted.
func (p *receiverPool) checkSession(ctx context.Context, sessionID string) error {
	session, err := p.callAPI(ctx, http.MethodGet, sessionID, "")
	if session.Code == "not_found" {
		// A cluster that awaits a restore has no sessions, and accepts peers only once it has them.
		if err := p.checkPeerListener(ctx); err != nil {
			return fmt.Errorf("the session is missing, but the cluster accepts no peers and may await a restore: %w", err)
		}
		session, err = p.callAPI(ctx, http.MethodGet, sessionID, "")
	}
	if session.Status == "ended" || session.Code == "not_found" {
		return errSessionNotFound
	}
	return err
}

// checkPeerListener succeeds if any node accepts a peer's socket.
func (p *receiverPool) checkPeerListener(ctx context.Context) (err error) {
	dialer := p.dialer
	if dialer == nil {
		dialer = client.NewWebSocketDialer(nil, nil)
	}
	for _, nodeURL := range p.urls {
		dialContext, cancel := context.WithTimeout(ctx, requestTimeout)
		socket, dialErr := dialer.DialSocket(dialContext, nodeURL, netip.Addr{})
		if cancel(); dialErr == nil {
			_ = socket.Close() // Nothing was written.
			return nil
		}
		err = errors.Join(err, dialErr)
	}
	return err
}

func (p *receiverPool) fetchToken(ctx context.Context, sessionID string) (string, error) {
	issued, err := p.callAPI(ctx, http.MethodPost, sessionID+"/tokens", `{"role": "expert"}`)
	return issued.Token, err
}

func (p *receiverPool) callAPI(ctx context.Context, method, path, body string) (decoded apiResponse, err error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, method, p.adminURL+"/v1/sessions/"+path, strings.NewReader(body))
	if err != nil {
		return decoded, err
	}
	request.Header.Set("Authorization", "Bearer "+p.apiKey)
	// A connection that is kept could be dead at the next request.
	request.Close = true
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return decoded, err
	}
	defer response.Body.Close()
	if err := json.NewDecoder(response.Body).Decode(&decoded); err != nil || response.StatusCode != http.StatusOK {
		return decoded, errors.Join(fmt.Errorf("%s %s: %s %s", method, request.URL.Path, response.Status, decoded.Message), err)
	}
	return decoded, nil
}
