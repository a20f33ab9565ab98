// Galewright is the session layer's one binary: production nodes, a local
// cluster, the load generator and the operator's tools.
//
// This package only parses flags. Each command has its own file, which calls
// registerCommand from an init function.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/galewright/galewright/internal/loadtest"
)

// Exit codes other than 0.
const (
	// exitFailed: an invariant or a required expectation does not hold, or the command could not do its job.
	exitFailed = 1
	// exitBadInput: a flag, an argument or an input file is invalid.
	exitBadInput = 2
	// exitOverloaded: the load generator lagged, so the run is invalid.
	exitOverloaded = 3
)

// exitError is an error that selects the exit code of the process.
type exitError struct {
	code int
	err  error
}

func (e *exitError) Error() string { return e.err.Error() }
func (e *exitError) Unwrap() error { return e.err }

// withExitCode makes the process exit with code if a command returns the result.
// A command's other errors give exitFailed. It returns nil if err is nil.
func withExitCode(code int, err error) error {
	if err == nil {
		return nil
	}
	return &exitError{code: code, err: err}
}

var commandConstructors []func() *cobra.Command

// registerCommand adds a subcommand to the root command.
func registerCommand(constructor func() *cobra.Command) {
	commandConstructors = append(commandConstructors, constructor)
}

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:           "galewright",
		Short:         "Session layer for live video and file transfer over unreliable links",
		Version:       formatVersion(),
		SilenceUsage:  true,
		SilenceErrors: true,
	}
	for _, constructor := range commandConstructors {
		root.AddCommand(constructor())
	}
	classifyRunErrors(root)
	return root
}

// classifyRunErrors gives an exit code to every error that a command's RunE returns.
// An error that has none therefore comes from cobra's validation of flags and arguments.
func classifyRunErrors(command *cobra.Command) {
	if run := command.RunE; run != nil {
		command.RunE = func(command *cobra.Command, args []string) error {
			err := run(command, args)
			if _, classified := errors.AsType[*exitError](err); classified {
				return err
			}
			return withExitCode(exitFailed, err)
		}
	}
	for _, subcommand := range command.Commands() {
		classifyRunErrors(subcommand)
	}
}

func getExitCode(err error) int {
	if exit, classified := errors.AsType[*exitError](err); classified {
		return exit.code
	}
	return exitBadInput
}

func main() {
	loadtest.RunChildIfSelected()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop) // A second signal terminates the process at once.
	if err := newRootCommand().ExecuteContext(ctx); err != nil {
		fmt.Fprintln(os.Stderr, "galewright:", err)
		os.Exit(getExitCode(err))
	}
}
