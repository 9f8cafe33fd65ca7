package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/shapeshift-sync/shapeshift/internal/ops/backup"
	"github.com/shapeshift-sync/shapeshift/internal/ops/local"
	"github.com/shapeshift-sync/shapeshift/release01/upgrade"
)

func newUpgradeCommand() *cobra.Command {
	var undo bool
	cmd := &cobra.Command{
		Use:   "upgrade DIR",
		Short: "Convert a stopped node's data directory from release 0.1",
		Long: `Convert a stopped node's data directory from release 0.1. Stop every node of the cluster, run this on
each, and start them all with the flags that they had. They serve once each has brought its data.

It compares every record, at every version, with what release 0.1 reads. If anything differs, or cannot
be converted, it says so and leaves the directory as it was. If it is interrupted, run it again.

"shapeshift restore" converts a backup by itself, and "shapeshift dev" its own directory.`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			dir, out := args[0], cmd.OutOrStdout()
			if local.Exists(dir) {
				fmt.Fprintf(out, "%s is a local cluster, which `shapeshift dev` upgrades as it starts.\n", dir)
				return nil
			} else if undo {
				err := upgrade.Undo(dir)
				if err == nil {
					fmt.Fprintf(out, "Release 0.1 can use %s again.\n", dir)
				}
				return err
			}
			err := upgrade.Directory(cmd.Context(), dir, showConversion(cmd.ErrOrStderr()))
			if errors.Is(err, upgrade.ErrUpgraded) {
				fmt.Fprintf(out, "%s needs no upgrade.\n", dir)
				return nil
			} else if err == nil {
				fmt.Fprintf(out, "Upgraded %s. Until the new cluster has formed, `shapeshift upgrade --undo %[1]s` takes that back.\n", dir)
			}
			return err
		},
	}
	cmd.Flags().BoolVar(&undo, "undo", false, "give the directory back to release 0.1, if the new cluster has not formed")
	return cmd
}

func showConversion(out io.Writer) func(upgrade.Report) {
	shown := time.Now()
	return func(r upgrade.Report) {
		if r.Shards == r.OfShards || time.Since(shown) >= progressEvery {
			shown = time.Now()
			fmt.Fprintf(out, "converted and checked %d of %d shards: %d spaces, %d records, %d open conflicts, %d rejected edits\n",
				r.Shards, r.OfShards, r.Spaces, r.Records, r.Conflicts, r.KeptEdits)
		}
	}
}

// openBackup opens a backup of this release or of release 0.1. discard removes the converted copy that the latter needs.
func openBackup(cmd *cobra.Command, dir string) (b *backup.Backup, discard func(), err error) {
	if !upgrade.IsOldBackup(dir) {
		b, err = backup.Open(dir)
		return b, func() {}, err
	}
	converted, err := os.MkdirTemp("", "shapeshift-restore-")
	if err != nil {
		return nil, nil, err
	}
	discard = func() { _ = os.RemoveAll(converted) }
	if b, err = upgrade.Backup(cmd.Context(), dir, converted, showConversion(cmd.ErrOrStderr())); err != nil {
		discard()
	}
	return b, discard, err
}

// upgradeNodes upgrades the nodes of a local cluster that release 0.1 has left.
func upgradeNodes(ctx context.Context, notes io.Writer, cluster *local.Cluster) error {
	for _, n := range cluster.Only(isDown).Nodes {
		if upgrade.IsDue(n.Dir) {
			fmt.Fprintf(notes, "Upgrading %s from release 0.1.\n", n.Name)
			if err := upgrade.Directory(ctx, n.Dir, func(upgrade.Report) {}); err != nil {
				return err
			}
		}
	}
	return nil
}
