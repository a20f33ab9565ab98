package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"time"
)

// requestTimeout exceeds the time in which a node answers or refuses a request.
const requestTimeout = 30 * time.Second

var errSessionNotFound = errors.New("the session has ended or no longer exists")

// apiResponse has the fields that this program needs of a session, a token or an error.
type apiResponse struct{ Status, Token, Code, Message string }

// fetchToken first reads the session, because a new token would create one that has ended and been deleted.
func (p *receiverPool) fetchToken(ctx context.Context, sessionID string) (string, error) {
	session, err := p.callAPI(ctx, http.MethodGet, sessionID, "")
	if err != nil {
		return "", err
	}
	// A store that has taken part in an ended session may still have a verified file to publish.
	_, err = os.Stat(filepath.Join(p.outputDirectory, sessionID))
	if session.Status == "ended" && errors.Is(err, os.ErrNotExist) {
		return "", errSessionNotFound
	}
	issued, err := p.callAPI(ctx, http.MethodPost, sessionID+"/tokens", `{"role": "expert"}`)
	if err != nil {
		return "", errors.New("issue a token: " + err.Error())
	}
	return issued.Token, nil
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
	switch err := json.NewDecoder(response.Body).Decode(&decoded); {
	case decoded.Code == "not_found":
		return decoded, errSessionNotFound
	case err != nil || response.StatusCode != http.StatusOK:
		return decoded, errors.Join(fmt.Errorf("%s %s: %s %s", method, request.URL.Path, response.Status, decoded.Message), err)
	}
	return decoded, nil
}
