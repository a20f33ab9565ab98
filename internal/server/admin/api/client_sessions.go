package api

import (
	"context"
	"crypto/rand"
	"maps"
	"net/http"
	"net/url"
	"strings"
	"time"

	"github.com/galewright/galewright/internal/wire/token"
)

// DefaultTokenLifetimeSeconds outlasts a shift, with an outage of hours in it.
const DefaultTokenLifetimeSeconds = 24 * 60 * 60

// GenerateSessionID returns an ID with 128 random bits.
func GenerateSessionID() string { return strings.ToLower(rand.Text()) }

// CallSession is [Call] for a session or, if subresource starts with a slash, a part of it.
func CallSession[Result any](
	ctx context.Context, client *Client, method, id, subresource string, body any,
) (result Result, err error) {
	if err := token.ValidateSessionID(id); err != nil {
		return result, NewError(CodeInvalidArgument, "%v", err)
	}
	return Call[Result](ctx, client, method, "/v1/sessions/"+id+subresource, body)
}

// CreateSession creates a session unless it exists, and issues both tokens.
func (c *Client) CreateSession(ctx context.Context, id string, tokenLifetime time.Duration) (CreatedSession, error) {
	request := CreateSessionRequest{ID: id, TokenLifetimeSeconds: new(int64(tokenLifetime.Seconds()))}
	return Call[CreatedSession](ctx, c, http.MethodPost, "/v1/sessions", request)
}

// CreateToken issues a token for one role of a session.
func (c *Client) CreateToken(ctx context.Context, sessionID string, request TokenRequest) (Token, error) {
	return CallSession[Token](ctx, c, http.MethodPost, sessionID, "/tokens", request)
}

// ListAllSessions concatenates all pages. An empty filter selects every session.
func (c *Client) ListAllSessions(ctx context.Context, filter url.Values) (SessionPage, error) {
	all := SessionPage{Sessions: []SessionSummary{}}
	query := url.Values{"limit": {"1000"}}
	maps.Copy(query, filter)
	for {
		page, err := Call[SessionPage](ctx, c, http.MethodGet, "/v1/sessions?"+query.Encode(), nil)
		if all.Sessions = append(all.Sessions, page.Sessions...); err != nil || page.Next == "" {
			return all, err
		}
		query.Set("after", page.Next)
	}
}
