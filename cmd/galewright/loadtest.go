//go:build !noharness

package main

import (
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/galewright/galewright/internal/harness/loadtest"
	"github.com/galewright/galewright/internal/harness/loadtest/peer"
	"github.com/galewright/galewright/internal/harness/loadtest/report"
	"github.com/galewright/galewright/internal/harness/loadtest/scenario"
	"github.com/galewright/galewright/internal/server/keys"
)

type loadtestFlags struct {
	options                              loadtest.Options
	existing                             loadtest.ExistingCluster
	api                                  apiFlags
	outputs                              reportOutputs
	seed                                 int64
	historyPath, listenAddress, tokenKey string
	timelineIDs                          []string
}

func newLoadtestCommand() *cobra.Command {
	var f loadtestFlags
	command := &cobra.Command{
		Use:   "loadtest FILE",
		Short: "Run a scenario with simulated peers and check every promise",
		Long: "Start a cluster, run the scenario in FILE against it, and report on every invariant and expectation.\n" +
			"The exit code is 0 if every invariant and every promise and floor expectation holds, 1 if one does\n" +
			"not, 2 on bad input, and 3 if the generator was overloaded or lost a worker. A missed goal is only reported.",
		Args: cobra.ExactArgs(1),
		RunE: f.runLoadtest,
	}
	f.addWorkloadFlags(command.Flags())
	f.addPlacementFlags(command.Flags())
	f.outputs.addFlags(command)
	command.Flags().StringVar(&f.historyPath, "history", "", "write the history, for the check command, to `FILE`")
	command.Flags().StringSliceVar(&f.timelineIDs, "timeline", nil,
		"print the detailed timeline of these session `IDs`, such as s17")
	command.MarkFlagsRequiredTogether("cluster", "token-key", "relay-network")
	for _, name := range []string{"cluster", "listen", "webrtc-share", "start-at", "tls"} {
		command.MarkFlagsMutuallyExclusive("virtual-time", name)
	}
	command.AddCommand(newJoinCommand())
	return command
}

func (f *loadtestFlags) addWorkloadFlags(flags *pflag.FlagSet) {
	o := &f.options
	flags.Float64Var(&o.Scale, "scale", 1, "`factor` on sessions, nodes and admission rate, from 0.01 to 10")
	flags.Float64Var(&o.ByteScale, "byte-scale", 1, "`share` of each payload that udp sessions really send and store")
	flags.Int64Var(&f.seed, "seed", 0, "replace the scenario's seed")
	flags.StringVar(&o.TraceDirectory, "traces", "", "`DIR` that holds the scenario's link traces")
	flags.Float64Var(&o.WebRTCShare, "webrtc-share", 0, "`share` of the sessions that use WebRTC, always at full bytes")
	flags.StringVar(&o.Policy, "policy", peer.LadderPolicy,
		"recovery policy: "+strings.Join(peer.ListPolicies(), ", ")+"; all but the first are models")
	flags.StringSliceVar(&o.Disabled, "disable", nil,
		"recovery `mechanisms` to switch off: "+strings.Join(peer.ListMechanisms(), ", "))
	flags.StringVar(&o.VariantSet, "variant-set", "", "apply --policy and --disable only to this `set` of the scenario")
	flags.Float64Var(&o.AdmissionPerSecond, "admission-per-s", 0,
		"replace the scenario's admission `rate`, before scaling")
	flags.TimeVar(&o.StartAt, "start-at", time.Time{}, []string{time.RFC3339},
		"delay time 0 of the scenario until this RFC 3339 `time`")
	flags.BoolVar(&o.Speech, "speech", false, "let both users talk, if the scenario has no speech of its own")
	flags.BoolVar(&o.TLS, "tls", false, "secure the peers' sockets to the signaling nodes with TLS")
	flags.BoolVar(&o.SkipPeerSync, "skip-peer-sync", false,
		"omit the peers' real fsync calls, when they would saturate a shared disk")
}

func (f *loadtestFlags) addPlacementFlags(flags *pflag.FlagSet) {
	o := &f.options
	flags.IntVar(&o.WorkerCount, "workers", 0, "`count` of worker processes (default: by sessions and cores)")
	flags.BoolVar(&o.VirtualTime, "virtual-time", false, "simulate the scenario in this process, with a model transport")
	addDirectoryFlags(flags, &o.DataDirectory, &o.LogDirectory)
	flags.TextVar(&o.LogLevel, "log-level", slog.LevelInfo, "`level` of the nodes' logs")
	flags.StringVar(&f.listenAddress, "listen", "",
		"wait at this `address` for workers and nodes that run 'loadtest join'; needs --workers")
	flags.StringSliceVar(&f.existing.URLs, "cluster", nil, "use the running cluster with these signaling `URLs`")
	flags.StringVar(&f.tokenKey, "token-key", "", "with --cluster: `ID=FILE` of a key that the cluster accepts")
	flags.Func("signaling-network", "with --cluster: a `CIDR` that holds signaling nodes (repeatable)",
		appendPrefix(&f.existing.SignalingNetworks))
	flags.Func("relay-network", "with --cluster: a `CIDR` that holds relays (repeatable)",
		appendPrefix(&f.existing.RelayNetworks))
	f.api.addFlags(flags)
	flags.StringSliceVar(&f.existing.RelayAdminURLs, "relay-admin-url", nil,
		"with --cluster and --admin-url: admin `URLs` of the relays to sample")
}

func addDirectoryFlags(flags *pflag.FlagSet, dataDirectory, logDirectory *string) {
	flags.StringVar(dataDirectory, "data-dir", "", "create the temporary disks of nodes and peers in `DIR`")
	flags.StringVar(logDirectory, "log-dir", "", "keep one log per process in `DIR`")
}

func appendPrefix(prefixes *[]netip.Prefix) func(string) error {
	return func(text string) error {
		prefix, err := netip.ParsePrefix(text)
		*prefixes = append(*prefixes, prefix)
		return err
	}
}

func (f *loadtestFlags) runLoadtest(command *cobra.Command, args []string) error {
	if err := f.completeOptions(command, args[0]); err != nil {
		return withExitCode(exitBadInput, err)
	}
	if f.historyPath != "" {
		file, err := os.Create(f.historyPath)
		if err != nil {
			return withExitCode(exitBadInput, err)
		}
		defer file.Close()
		f.options.History = file
	}
	result, err := loadtest.Run(command.Context(), f.options)
	if errors.Is(err, loadtest.ErrWorkerLost) {
		return withExitCode(exitInvalid, err)
	} else if err != nil {
		return err
	}
	if len(result.Histories) < len(f.timelineIDs) {
		command.PrintErrf("--timeline: only %d of the IDs %v name a session\n", len(result.Histories), f.timelineIDs)
	}
	for _, session := range result.Histories {
		if err := report.WriteDetailedTimeline(command.OutOrStdout(), result.Run, session); err != nil {
			return err
		}
	}
	if err := f.outputs.writeReport(command.OutOrStdout(), result.Report); err != nil {
		return err
	}
	return getVerdictError(result.Report)
}

func (f *loadtestFlags) completeOptions(command *cobra.Command, scenarioPath string) (err error) {
	o := &f.options
	o.Progress = command.ErrOrStderr()
	o.KeepHistory = func(sessionID string) bool { return slices.Contains(f.timelineIDs, sessionID) }
	if command.Flags().Changed("seed") {
		o.Seed = &f.seed
	}
	if o.Scenario, err = scenario.ReadFile(scenarioPath); err != nil {
		return err
	}
	if len(f.existing.URLs) > 0 {
		if f.existing.TokenKey, err = keys.ReadTokenKey(f.tokenKey); err != nil {
			return fmt.Errorf("--token-key %q: %w", f.tokenKey, err)
		}
		if len(f.api.urls)+len(f.existing.RelayAdminURLs) > 0 {
			if f.existing.API, err = f.api.newClient(); err != nil {
				return err
			}
		}
		o.Existing = &f.existing
	}
	if f.listenAddress != "" {
		o.Remote = &loadtest.RemoteOptions{}
		if o.Remote.Secret, err = getLoadtestSecret(); err != nil {
			return err
		}
		o.Remote.Listener, err = net.Listen("tcp", f.listenAddress)
	}
	return err
}
