package main

import (
	"context"
	"time"

	"github.com/spf13/cobra"

	"github.com/galewright/galewright/internal/server/admin/api"
	"github.com/galewright/galewright/internal/server/admin/display"
)

func newTokenCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "token SESSION field|expert",
		Short: "Issue a peer's token",
		Args:  cobra.ExactArgs(2),
	}
	lifetime := addLifetimeFlag(command)
	subject := command.Flags().String("subject", "", "the user's `NAME`, by which operators can find the session")
	site := command.Flags().String("site", "", "the `LABEL` of the technician's site, by which freezes are grouped")
	return configureAPICommand(
		command,
		display.WriteToken,
		func(ctx context.Context, client *api.Client, args []string) (api.Token, error) {
			return client.CreateToken(ctx, args[0], api.TokenRequest{
				Role: args[1], LifetimeSeconds: new(int64(lifetime.Seconds())), Subject: *subject, Site: *site,
			})
		},
	)
}

func addLifetimeFlag(command *cobra.Command) *time.Duration {
	return command.Flags().
		Duration("lifetime", api.DefaultTokenLifetimeSeconds*time.Second, "time for which a token is valid")
}
