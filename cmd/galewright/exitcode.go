package main

import (
	"errors"
	"runtime/debug"

	"github.com/spf13/cobra"

	"github.com/galewright/galewright/internal/peer/filecopy"
	"github.com/galewright/galewright/internal/server/admin/api"
	"github.com/galewright/galewright/internal/server/daemon"
	"github.com/galewright/galewright/internal/server/provision"
)

// Exit codes other than 0.
const (
	// exitFailed: an invariant or a required expectation does not hold, or the command could not do its job.
	exitFailed = 1
	// exitBadInput: a flag, an argument or an input file is invalid.
	exitBadInput = 2
)

// abortOnPanic makes a panic end the process with SIGABRT, because Go's default exit code is exitBadInput.
func abortOnPanic() { debug.SetTraceback("crash") }

// exitError is an error that selects the exit code of the process.
type exitError struct {
	code int
	err  error
}

func (e *exitError) Error() string { return e.err.Error() }

func (e *exitError) Unwrap() error { return e.err }

// withExitCode makes the process exit with code if a command returns the result.
// classifyRunErrors handles the other errors. It returns nil if err is nil.
func withExitCode(code int, err error) error {
	if err == nil {
		return nil
	}
	return &exitError{code: code, err: err}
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
			if isInputError(err) {
				return withExitCode(exitBadInput, err)
			}
			return withExitCode(exitFailed, err)
		}
	}
	for _, subcommand := range command.Commands() {
		classifyRunErrors(subcommand)
	}
}

func isInputError(err error) bool {
	response, isResponse := errors.AsType[*api.Error](err)
	return isResponse && response.Code == api.CodeInvalidArgument || daemon.IsConfigError(err) ||
		errors.Is(err, provision.ErrInvalidInput) || errors.Is(err, filecopy.ErrInvalidInput) || isHarnessInputError(err)
}

func getExitCode(err error) int {
	if exit, classified := errors.AsType[*exitError](err); classified {
		return exit.code
	}
	return exitBadInput
}
