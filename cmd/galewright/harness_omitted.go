//go:build noharness

package main

import "github.com/spf13/cobra"

// The tag noharness builds the binary of the container image, which contains no code that injects faults.

func listHarnessCommands() []*cobra.Command { return nil }

func runHarnessChild() {}

func isHarnessInputError(error) bool { return false }
