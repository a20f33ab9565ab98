package main

import (
	"context"
	"io"
	"net/http"

	"github.com/spf13/cobra"

	"github.com/galewright/galewright/internal/server/admin/api"
	"github.com/galewright/galewright/internal/server/admin/display"
)

func newSessionsCommand() *cobra.Command {
	return newCommandGroup("sessions", "Create, list, inspect and end sessions",
		newCreateSessionCommand(), newListSessionsCommand(),
		newSessionCommand("inspect", "Show a session's status, peers, paths, attempts and transfers", http.MethodGet, "", display.WriteSession),
		newSessionCommand("attempts", "Show a session's attempts and their evidence", http.MethodGet, "/attempts", display.WriteAttempts),
		newSessionCommand("transfers", "Show a session's transfers", http.MethodGet, "/transfers", display.WriteTransfers),
		newSessionCommand("end", "End a session and fail its unfinished transfers", http.MethodDelete, "", display.WriteSession),
	)
}

// newSessionCommand returns a command that makes one request to a session or to its subresource.
func newSessionCommand[Result any](name, summary, method, subresource string, writeText func(io.Writer, Result) error) *cobra.Command {
	command := &cobra.Command{Use: name + " SESSION", Short: summary, Args: cobra.ExactArgs(1)}
	return configureAPICommand(command, writeText, func(ctx context.Context, client *api.Client, args []string) (Result, error) {
		return api.CallSession[Result](ctx, client, method, args[0], subresource, nil)
	})
}

func newCreateSessionCommand() *cobra.Command {
	command := &cobra.Command{Use: "create [SESSION]", Short: "Create a session, by default with a random ID, and both tokens", Args: cobra.MaximumNArgs(1)}
	lifetime := addLifetimeFlag(command)
	return configureAPICommand(command, display.WriteCreatedSession, func(ctx context.Context, client *api.Client, args []string) (api.CreatedSession, error) {
		if len(args) == 0 {
			return client.CreateSession(ctx, api.GenerateSessionID(), *lifetime)
		}
		return client.CreateSession(ctx, args[0], *lifetime)
	})
}

func newListSessionsCommand() *cobra.Command {
	command := &cobra.Command{Use: "list", Short: "List all sessions, sorted by ID", Args: cobra.NoArgs}
	statuses := command.Flags().StringSlice("status", nil, "only these `statuses`: connecting, healthy, recovering, degraded, paused, ended")
	return configureAPICommand(command, display.WriteSessions, func(ctx context.Context, client *api.Client, _ []string) (api.SessionPage, error) {
		return client.ListAllSessions(ctx, *statuses)
	})
}
