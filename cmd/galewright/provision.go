package main

import (
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/galewright/galewright/internal/server/provision"
)

func newGenerateCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "generate CLUSTER_FILE",
		Short: "Generate a cluster's keys, certificates and per-node configuration",
		Long: `Generate keyring.yaml, nodes/ and operator/ beside a cluster file such as:

  cluster-id: production
  signaling:
    nodes:
      - {id: 1, host: 10.0.0.1, public-host: signaling-1.example.com, zone: a}
      - {id: 2, host: 10.0.0.2, public-host: signaling-2.example.com, zone: b}
      - {id: 3, host: 10.0.0.3, public-host: signaling-3.example.com, zone: c}
  relay:
    settings: {egress-mbps: 1000}
    nodes:
      - {id: 1, host: 10.0.1.1, public-host: 203.0.113.1}
  sfu:  # optional, for group calls
    nodes:
      - {id: 1, host: 10.0.2.1}

Nodes may also have a region. A layout in several regions must survive the loss of any one.
A later run keeps the keys, applies changes of the file, and renews all certificates for a year.`,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, args []string) error {
			paths, err := provision.Generate(args[0])
			return reportDirectories(command, paths, "Back up keyring.yaml, and keep it off the nodes.", err)
		},
	}
}

var rotationAdvice = map[provision.Phase]string{
	provision.PhaseAdd: "Once all nodes have reloaded, run the phase promote.",
	provision.PhasePromote: "Give the files in operator to their users. Once nothing uses the old " +
		"secrets, run the phase retire.",
	provision.PhaseRetire: "That completes the rotation.",
}

func newRotateCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "rotate CLUSTER_FILE add|promote|retire KIND...",
		Short: "Replace a cluster's secrets in three phases, without dropping calls",
		Long: fmt.Sprintf(`Apply one phase of a rotation, and generate the nodes' directories again.

  add      nodes also accept a new secret
  promote  the new secret is put into use
  retire   nodes no longer accept the old secret

Kinds: %v`, provision.Kinds),
		Args: cobra.MinimumNArgs(3),
		RunE: func(command *cobra.Command, args []string) error {
			phase := provision.Phase(args[1])
			var kinds []provision.Kind
			for _, name := range args[2:] {
				kinds = append(kinds, provision.Kind(name))
			}
			paths, err := provision.Rotate(args[0], phase, kinds)
			return reportDirectories(command, paths, rotationAdvice[phase], err)
		},
	}
}

func reportDirectories(command *cobra.Command, paths []string, advice string, err error) error {
	if err != nil {
		return err
	}
	fmt.Fprintln(command.OutOrStdout(), strings.Join(paths, "\n"))
	command.PrintErrln("Copy each directory in nodes to its node.", advice)
	return nil
}
