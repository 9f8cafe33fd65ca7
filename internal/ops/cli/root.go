// Package cli holds the commands of the shapeshift binary, one family to a file.
//
// A command reads flags, calls another package and prints. Its results go to standard output, and
// progress to standard error. It fails by returning an error, which [Main] prints. Its context ends
// on SIGINT or SIGTERM. docs/reference/cli.md is the reference for users.
package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/shapeshift-sync/shapeshift/internal/node"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// Main runs the command line, and returns the exit code. The shapeshift binary passes nothing; the
// fault suite's binary adjusts the node that `serve` runs, to give it a faulty disk and network.
func Main(adjust ...func(*node.Config)) int {
	root := newRootCommand(func(config node.Config) (Node, error) {
		for _, change := range adjust {
			change(&config)
		}
		return node.Start(config)
	})
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	if err := root.ExecuteContext(ctx); errors.Is(err, errLogIsStuck) {
		return 1
	} else if err != nil {
		fmt.Fprintln(os.Stderr, "shapeshift:", err)
		return 1
	}
	return 0
}

func newRootCommand(start StartNode) *cobra.Command {
	root := &cobra.Command{
		Use:           "shapeshift",
		Short:         "Offline-first sync for data that changes shape",
		Version:       wire.Release,
		SilenceUsage:  true,
		SilenceErrors: true,
		PersistentPreRunE: func(cmd *cobra.Command, _ []string) error {
			if err := readEnvironment(cmd.Flags()); err != nil {
				return err
			}
			return checkVariables(cmd, os.Environ())
		},
	}
	root.SetFlagErrorFunc(func(cmd *cobra.Command, err error) error {
		return fmt.Errorf("%w; see `%s --help`", err, cmd.CommandPath())
	})
	root.AddCommand(
		newInitCommand(),
		newDevCommand(),
		newServeCommand(start),
		newMigrateCommand(),
		newRulesCommand(),
		newGenCommand(),
		newLogCommand(),
		newSpaceCommand(),
		newDevicesCommand(),
		newRevertCommand(),
		newEraseCommand(),
		newExportCommand(),
		newImportCommand(),
		newSinkCommand(),
		newSourceCommand(),
		newBackupCommand(),
		newRestoreCommand(),
		newUpgradeCommand(),
		newTokenCommand(),
		newFleetCommand(),
		newClusterCommand(),
		newVersionCommand(),
	)
	return root
}

// newGroup returns a command that only holds others. Unlike cobra's default, it fails on a
// subcommand that it does not have.
func newGroup(name, short string, commands ...*cobra.Command) *cobra.Command {
	group := &cobra.Command{
		Use:   name,
		Short: short,
		Args:  cobra.NoArgs,
		RunE:  func(cmd *cobra.Command, _ []string) error { return cmd.Help() },
	}
	group.AddCommand(commands...)
	return group
}
