package api

import (
	"context"
	"crypto/rand"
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
func CallSession[Result any](ctx context.Context, client *Client, method, id, subresource string, body any) (result Result, err error) {
	if err := token.ValidateSessionID(id); err != nil {
		return result, NewError(CodeInvalidArgument, "%v", err)
	}
	return Call[Result](ctx, client, method, "/v1/sessions/"+id+subresource, body)
}

// CreateSession creates a session unless it exists, and issues both tokens.
func (c *Client) CreateSession(ctx context.Context, id string, tokenLifetime time.Duration) (CreatedSession, error) {
	return Call[CreatedSession](ctx, c, http.MethodPost, "/v1/sessions", CreateSessionRequest{id, new(int64(tokenLifetime.Seconds()))})
}

// CreateToken issues a token for one role of a session.
func (c *Client) CreateToken(ctx context.Context, sessionID, role string, lifetime time.Duration) (Token, error) {
	return CallSession[Token](ctx, c, http.MethodPost, sessionID, "/tokens", TokenRequest{role, new(int64(lifetime.Seconds()))})
}

// ListAllSessions concatenates all pages. Empty statuses select every session.
func (c *Client) ListAllSessions(ctx context.Context, statuses []string) (SessionPage, error) {
	all := SessionPage{Sessions: []SessionSummary{}}
	for query := (url.Values{"status": statuses, "limit": {"1000"}}); ; {
		page, err := Call[SessionPage](ctx, c, http.MethodGet, "/v1/sessions?"+query.Encode(), nil)
		if all.Sessions = append(all.Sessions, page.Sessions...); err != nil || page.Next == "" {
			return all, err
		}
		query.Set("after", page.Next)
	}
}
