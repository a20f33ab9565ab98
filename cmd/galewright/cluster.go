package main

import (
	"context"
	"time"

	"github.com/spf13/cobra"

	"github.com/galewright/galewright/internal/server/admin/api"
	"github.com/galewright/galewright/internal/server/admin/display"
)

// defaultChangeTimeout covers copying every replica of a node over a slow network.
const defaultChangeTimeout = 10 * time.Minute

func newClusterCommand() *cobra.Command {
	status := configureAPICommand(
		&cobra.Command{Use: "status", Short: "Show signaling nodes, shards, relays and SFUs", Args: cobra.NoArgs},
		display.WriteCluster,
		func(ctx context.Context, client *api.Client, _ []string) (api.Cluster, error) {
			return client.FetchClusterStatus(ctx)
		},
	)
	var zone string
	add := newChangeCommand(
		"add ID HOST:PORT",
		"Add a running signaling node by its mesh address, and wait until it holds its replicas",
		2,
		func(ctx context.Context, client *api.Client, args []string) (api.Cluster, error) {
			return client.AddNode(ctx, args[0], api.Member{Address: args[1], Zone: zone})
		},
	)
	remove := newChangeCommand("remove ID", "Move all replicas off a signaling node, running or not, and remove it", 1,
		func(ctx context.Context, client *api.Client, args []string) (api.Cluster, error) {
			return client.RemoveNode(ctx, args[0])
		})
	replace := newChangeCommand(
		"replace OLD_ID NEW_ID HOST:PORT",
		"Add a running signaling node, then remove another",
		3,
		func(ctx context.Context, client *api.Client, args []string) (api.Cluster, error) {
			return client.ReplaceNode(ctx, args[0], args[1], api.Member{Address: args[2], Zone: zone})
		},
	)
	for _, command := range []*cobra.Command{add, replace} {
		command.Flags().StringVar(&zone, "zone", "", "failure domain of the new node")
	}
	var isCancellation, isSignaling, isSFU bool
	var drain *cobra.Command
	drain = newChangeCommand("drain ID", "Move all sessions off a relay, a signaling node or an SFU, and wait for that", 1,
		func(ctx context.Context, client *api.Client, args []string) (api.Cluster, error) {
			if isSignaling {
				return client.SetNodeDraining(ctx, args[0], !isCancellation)
			}
			if isSFU {
				return client.SetSFUDraining(ctx, args[0], !isCancellation)
			}
			if !isCancellation {
				warnOfLastRelay(ctx, drain, client, args[0])
			}
			return client.SetDraining(ctx, args[0], !isCancellation)
		})
	drain.Flags().BoolVar(&isCancellation, "cancel", false, "let the node take sessions again")
	drain.Flags().BoolVar(&isSignaling, "signaling", false, "the ID is that of a signaling node, not of a relay")
	drain.Flags().BoolVar(&isSFU, "sfu", false, "the ID is that of an SFU, not of a relay")
	drain.MarkFlagsMutuallyExclusive("signaling", "sfu")
	return newCommandGroup("cluster", "Show and change signaling nodes, relays and SFUs",
		status, add, remove, replace, drain, newBackupCommand(), newRestoreCommand())
}

func newChangeCommand(
	usage, summary string,
	argumentCount int,
	change func(context.Context, *api.Client, []string) (api.Cluster, error),
) *cobra.Command {
	command := &cobra.Command{Use: usage, Short: summary, Args: cobra.ExactArgs(argumentCount)}
	timeout := command.Flags().
		Duration("timeout", defaultChangeTimeout, "longest wait; a change that has begun continues afterwards")
	return configureAPICommand(
		command,
		display.WriteCluster,
		func(ctx context.Context, client *api.Client, args []string) (api.Cluster, error) {
			ctx, cancel := context.WithTimeout(ctx, *timeout)
			defer cancel()
			return change(ctx, client, args)
		},
	)
}

// warnOfLastRelay leaves a failed request to the drain that follows.
func warnOfLastRelay(ctx context.Context, command *cobra.Command, client *api.Client, id string) {
	if cluster, err := client.FetchClusterStatus(ctx); err == nil && cluster.IsLastUsableRelay(id) {
		command.PrintErrf("warning: %s is the last usable relay, so its sessions have nowhere to move; "+
			"new calls without a direct path fail, and so do its relayed calls when it stops\n", id)
	}
}
