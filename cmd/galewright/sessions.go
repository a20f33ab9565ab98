package main

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"time"

	"github.com/spf13/cobra"

	"github.com/galewright/galewright/internal/server/admin/api"
	"github.com/galewright/galewright/internal/server/admin/display"
)

func newSessionsCommand() *cobra.Command {
	return newCommandGroup(
		"sessions",
		"Create, list, inspect and end sessions",
		newCreateSessionCommand(),
		newListSessionsCommand(),
		newSessionCommand(
			"inspect",
			"Show a session's status, peers, paths, attempts and transfers",
			http.MethodGet,
			"",
			display.WriteSession,
		),
		newSessionCommand(
			"attempts",
			"Show a session's attempts and their evidence",
			http.MethodGet,
			"/attempts",
			display.WriteAttempts,
		),
		newSessionCommand("freezes", "Show a session's freezes", http.MethodGet, "/freezes", display.WriteFreezes),
		newSessionCommand(
			"transfers",
			"Show a session's transfers",
			http.MethodGet,
			"/transfers",
			display.WriteTransfers,
		),
		newSessionCommand(
			"end",
			"End a session and fail its unfinished transfers",
			http.MethodDelete,
			"",
			display.WriteSession,
		),
	)
}

// newSessionCommand returns a command that makes one request to a session or to its subresource.
func newSessionCommand[Result any](
	name, summary, method, subresource string,
	writeText func(io.Writer, Result) error,
) *cobra.Command {
	command := &cobra.Command{Use: name + " SESSION", Short: summary, Args: cobra.ExactArgs(1)}
	return configureAPICommand(
		command,
		writeText,
		func(ctx context.Context, client *api.Client, args []string) (Result, error) {
			return api.CallSession[Result](ctx, client, method, args[0], subresource, nil)
		},
	)
}

func newCreateSessionCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "create [SESSION]",
		Short: "Create a session, by default with a random ID, and both tokens",
		Args:  cobra.MaximumNArgs(1),
	}
	var request api.CreateSessionRequest
	lifetime := addLifetimeFlag(command)
	addTenantFlag(command, &request.Tenant)
	return configureAPICommand(
		command,
		display.WriteCreatedSession,
		func(ctx context.Context, client *api.Client, args []string) (api.CreatedSession, error) {
			if request.ID, request.TokenLifetimeSeconds = api.GenerateSessionID(), new(int64(lifetime.Seconds())); len(args) > 0 {
				request.ID = args[0]
			}
			return api.Call[api.CreatedSession](ctx, client, http.MethodPost, "/v1/sessions", request)
		},
	)
}

func newListSessionsCommand() *cobra.Command {
	command := &cobra.Command{Use: "list", Short: "List or search sessions", Args: cobra.NoArgs}
	var tenant string
	addTenantFlag(command, &tenant)
	flags := command.Flags()
	statuses := flags.StringSlice("status", nil,
		"only these `statuses`: connecting, healthy, recovering, degraded, absent, paused, ended")
	search := flags.String("search", "", "only sessions with this `TEXT` in their ID, their site or a token's subject")
	subject := flags.String("subject", "", "only sessions of the token subject `NAME`")
	order := flags.String("order", "id",
		"id, or for the sessions that have frozen: latest_freeze, longest_freeze or total_freeze")
	minFreeze := flags.Duration("min-freeze", 0, "only sessions whose longest freeze lasted this long")
	frozenWithin := flags.Duration("frozen-within", 0, "only sessions that were frozen this recently")
	listSessions := func(ctx context.Context, client *api.Client, _ []string) (api.SessionPage, error) {
		filter := url.Values{
			"status": *statuses, "search": {*search}, "subject": {*subject}, "order": {*order}, "tenant": {tenant},
			"min_freeze_ms": {fmt.Sprint(minFreeze.Milliseconds())},
		}
		if *frozenWithin != 0 {
			filter.Set("frozen_after", time.Now().Add(-*frozenWithin).Format(time.RFC3339Nano))
		}
		return client.ListAllSessions(ctx, filter)
	}
	return configureAPICommand(command, display.WriteSessions, listSessions)
}
