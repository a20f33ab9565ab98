package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
)

// adminAPI calls the cluster's HTTP API for one inspection.
type adminAPI struct{ url, key, inspectionID string }

// sessionAccess is what one peer needs to join.
type sessionAccess struct {
	URLs  []string `json:"urls"`
	Token string   `json:"token"`
}

// fetchAccess creates the inspection's session for purpose, unless it exists, and returns a new token for role.
func (a *adminAPI) fetchAccess(ctx context.Context, purpose, role string) (sessionAccess, error) {
	body, err := json.Marshal(map[string]string{"id": a.inspectionID + "." + purpose})
	if err != nil {
		return sessionAccess{}, err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, a.url+"/v1/sessions", bytes.NewReader(body))
	if err != nil {
		return sessionAccess{}, err
	}
	request.Header.Set("Authorization", "Bearer "+a.key)
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return sessionAccess{}, err
	}
	defer response.Body.Close()
	var created struct {
		URLs    []string
		Field   struct{ Token string } `json:"field_token"`
		Expert  struct{ Token string } `json:"expert_token"`
		Message string
	}
	if err := json.NewDecoder(response.Body).Decode(&created); err != nil || response.StatusCode >= 300 {
		return sessionAccess{}, errors.Join(fmt.Errorf("create session: %s %s", response.Status, created.Message), err)
	}
	if role == "expert" {
		return sessionAccess{created.URLs, created.Expert.Token}, nil
	}
	return sessionAccess{created.URLs, created.Field.Token}, nil
}
