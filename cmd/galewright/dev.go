//go:build !noharness

package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log"
	"os"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/galewright/galewright/internal/harness/localcluster"
	"github.com/galewright/galewright/internal/server/admin/api"
	"github.com/galewright/galewright/internal/server/callpage"
	"github.com/galewright/galewright/internal/wire/token"
)

// devTokenLifetime outlasts a working day.
const devTokenLifetime = 24 * time.Hour

func newDevCommand() *cobra.Command {
	var config localcluster.Config
	var pagePort uint16
	var restartDelay time.Duration
	command := &cobra.Command{
		Use:   "dev",
		Short: "Run a local cluster, one process a node, until interrupted",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return runDevCluster(command, config, pagePort, restartDelay)
		},
	}
	command.Flags().IntVar(&config.SignalingCount, "signaling", 5, "`count` of signaling nodes")
	command.Flags().IntVar(&config.RelayCount, "relays", 3, "`count` of relays")
	command.Flags().IntVar(&config.SFUCount, "sfus", 2, "`count` of SFUs, for group calls")
	command.Flags().StringVar(&config.DataDirectory, "data-dir", "", "keep sessions, secrets, addresses and logs in `DIR` (default: a temporary directory)")
	command.Flags().Uint16Var(&pagePort, "page-port", 0, "loopback `port` of the call page; browser storage is kept per port (default: a free one)")
	command.Flags().DurationVar(&restartDelay, "restart-delay", defaultRestartDelay,
		"time after which a node whose process was killed starts again")
	return command
}

func runDevCluster(
	command *cobra.Command, config localcluster.Config, pagePort uint16, restartDelay time.Duration,
) (err error) {
	page, err := callpage.Listen(fmt.Sprint("127.0.0.1:", pagePort))
	if err != nil {
		return err
	}
	defer page.Close()
	if config.DataDirectory == "" {
		if config.DataDirectory, err = os.MkdirTemp("", "galewright-dev-"); err != nil {
			return err
		}
		defer func() {
			// After a failure, the error refers to a node's log in the directory.
			if err == nil || errors.Is(err, localcluster.ErrInvalidConfig) || command.Context().Err() != nil {
				os.RemoveAll(config.DataDirectory)
			}
		}()
	}
	cluster, err := localcluster.Start(command.Context(), config)
	if err != nil {
		return err
	}
	defer cluster.Close()
	sessionID := "dev-" + time.Now().Format("20060102-150405")
	if err := createSessions(command.Context(), cluster, sessionID, sessionID+"-call"); err != nil {
		return err
	}
	if err := printDevNodes(command.Context(), command.OutOrStdout(), cluster); err != nil {
		return err
	}
	if err := printDevCluster(command.OutOrStdout(), cluster, page, config.DataDirectory, sessionID); err != nil {
		return err
	}
	if err := printDevGroupCall(command.Context(), command.OutOrStdout(), cluster, page, sessionID+"-group"); err != nil {
		return err
	}
	fmt.Fprintln(command.OutOrStdout(), "\nThe cluster is ready. Press Ctrl-C to stop it. Kill a node's process to try a failure.")
	var restarters sync.WaitGroup
	output := log.New(command.OutOrStdout(), "", log.Ltime)
	for _, node := range cluster.ListAllNodes() {
		restarters.Go(func() { restartAfterExits(command.Context(), node, restartDelay, output) })
	}
	restarters.Wait()
	return nil
}

func printDevNodes(ctx context.Context, output io.Writer, cluster *localcluster.Cluster) error {
	for _, node := range cluster.ListAllNodes() {
		stats, err := node.GetStats(ctx)
		if err != nil {
			return err
		}
		fmt.Fprintf(output, "%-14s %-26s process %d\n", node.Name, node.GetURL(), stats.ProcessID)
	}
	return nil
}

// createSessions keeps the printed tokens usable for their whole lifetime, since only a recent one creates its session.
func createSessions(ctx context.Context, cluster *localcluster.Cluster, ids ...string) error {
	client, err := cluster.NewAPIClient()
	if err != nil {
		return err
	}
	for _, id := range ids {
		if _, err := client.CreateSession(ctx, id, devTokenLifetime); err != nil {
			return err
		}
	}
	return nil
}

func printDevCluster(
	output io.Writer, cluster *localcluster.Cluster, page *callpage.Server, directory, sessionID string,
) error {
	fmt.Fprintf(output, "%-14s %s\n%-14s %s\n", "data and logs", directory, "token key", cluster.GetTokenKeyFlag())
	adminURL, apiKey := cluster.Signaling[0].GetAdminURL(), cluster.GetAPIKey()
	fmt.Fprintf(output, "%-14s %s/#key=%s\n", "console", adminURL, apiKey)
	fmt.Fprintf(output, "\nFor galewright token, sessions, calls and cluster:\n  export GALEWRIGHT_ADMIN_URL=%s GALEWRIGHT_API_KEY=%s\n", adminURL, apiKey)
	fmt.Fprintf(output, "\nTo move a file through the session %s, run in two terminals:\n", sessionID)
	commands := map[token.Role]string{token.RoleExpert: "receive inbox", token.RoleField: "send FILE"}
	for _, role := range []token.Role{token.RoleExpert, token.RoleField} {
		issued, err := cluster.IssueToken(sessionID, role, devTokenLifetime)
		if err != nil {
			return err
		}
		fmt.Fprintf(output, "  galewright %s --url %s --token %s\n", commands[role], cluster.ListURLs()[0], issued)
	}
	fmt.Fprintf(output, "\nTo make a call in the session %s-call, open each link in Chrome or Chromium:\n", sessionID)
	labels := map[token.Role]string{token.RoleField: "technician", token.RoleExpert: "expert"}
	for _, role := range []token.Role{token.RoleField, token.RoleExpert} {
		issued, err := cluster.IssueToken(sessionID+"-call", role, devTokenLifetime)
		if err != nil {
			return err
		}
		fmt.Fprintf(output, "  %-10s  %s\n", labels[role], page.FormatLink(issued, cluster.ListURLs()))
	}
	return nil
}

// printDevGroupCall creates a call of three people, if the cluster has an SFU.
func printDevGroupCall(ctx context.Context, output io.Writer, cluster *localcluster.Cluster, page *callpage.Server, callID string) error {
	if len(cluster.SFUs) == 0 {
		return nil
	}
	client, err := cluster.NewAPIClient()
	if err != nil {
		return err
	}
	participants := []api.NewParticipant{{Name: "Ana", Role: "field"}, {Name: "Ben", Role: "expert"}, {Name: "Chloe", Role: "expert"}}
	created, err := client.CreateCall(ctx, api.CreateCallRequest{ID: callID, Topology: "auto", Participants: participants})
	if err != nil {
		return err
	}
	fmt.Fprintf(output, "\nTo make the group call %s, in which Ana is the technician, open these; 'galewright calls add' invites more:\n", callID)
	for _, participant := range created.Call.Participants {
		fmt.Fprintf(output, "  %-10s  %s\n", participant.Name, page.FormatLink(created.Tokens[participant.ID].Token, cluster.ListURLs()))
	}
	return nil
}
