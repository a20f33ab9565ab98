package main

import (
	"context"
	"time"

	"github.com/spf13/cobra"

	"github.com/galewright/galewright/internal/server/admin/api"
	"github.com/galewright/galewright/internal/server/admin/display"
)

func newTokenCommand() *cobra.Command {
	command := &cobra.Command{Use: "token SESSION field|expert", Short: "Issue a peer's token", Args: cobra.ExactArgs(2)}
	lifetime := addLifetimeFlag(command)
	return configureAPICommand(command, display.WriteToken, func(ctx context.Context, client *api.Client, args []string) (api.Token, error) {
		return client.CreateToken(ctx, args[0], args[1], *lifetime)
	})
}

func addLifetimeFlag(command *cobra.Command) *time.Duration {
	return command.Flags().Duration("lifetime", api.DefaultTokenLifetimeSeconds*time.Second, "time for which a token is valid")
}
