package cli

import (
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/shapeshift-sync/shapeshift/internal/ops/admin"
	"github.com/shapeshift-sync/shapeshift/internal/ops/backup"
)

// progressEvery is how often a backup or a restore says how far it has got.
const progressEvery = time.Second

// backupResult is what both commands print.
type backupResult struct {
	Backup   string    `json:"backup"`
	Began    time.Time `json:"began"`
	Shards   int       `json:"shards"`
	Bytes    int64     `json:"bytes"`
	Revision int       `json:"revision"`
	Files    int       `json:"files"`
	// Lacking are the hashes of the files that the store had lost or damaged.
	Lacking []string `json:"lacking,omitempty"`
}

func newBackupCommand() *cobra.Command {
	var r remote
	cmd := &cobra.Command{
		Use:   "backup DIR",
		Short: "Copy a running cluster to a new directory",
		Long: `Copy a running cluster to a new directory. The backup holds every edit that was acknowledged
before it began. Each shard is copied at a moment of its own. If it is interrupted, run it again.
If the file store has lost or damaged a file, the backup is written without it, names it, and fails.`,
		Args: cobra.ExactArgs(1),
		RunE: r.run(func(cmd *cobra.Command, client *admin.Client, args []string) error {
			if _, err := backup.Take(cmd.Context(), client, args[0], showProgress(cmd.ErrOrStderr(), "copied")); err != nil {
				return err
			}
			b, err := backup.Open(args[0])
			if err != nil {
				return err
			}
			if err := printBackup(&r, cmd.OutOrStdout(), "Wrote", b); err != nil || b.Files.Lacking() == 0 {
				return err
			}
			return fmt.Errorf("the backup lacks %s that the file store should have; all the rest can be restored", plural(uint64(b.Files.Lacking()), "file"))
		}),
	}
	r.bind(cmd)
	return cmd
}

func newRestoreCommand() *cobra.Command {
	var r remote
	var checkOnly bool
	cmd := &cobra.Command{
		Use:   "restore DIR",
		Short: "Fill an empty cluster, of any size, from a backup",
		Long: `Check a backup, and fill an empty cluster from it. Start its nodes without --migrations: the backup
has the catalog. Devices and HTTP callers are told to wait until all is in. If the restore is
interrupted, run it again, and it goes on from the shards that are missing. A cluster that has
data, even from this backup, is left as it is, and the command fails.`,
		Args: cobra.ExactArgs(1),
		RunE: r.run(func(cmd *cobra.Command, client *admin.Client, args []string) error {
			b, err := backup.Open(args[0])
			if err != nil {
				return err
			}
			if err := b.Verify(cmd.Context(), showProgress(cmd.ErrOrStderr(), "checked")); err != nil {
				return err
			}
			if checkOnly {
				return printBackup(&r, cmd.OutOrStdout(), "Checked", b)
			}
			if err := b.Restore(cmd.Context(), client, showProgress(cmd.ErrOrStderr(), "restored")); err != nil {
				return err
			}
			fmt.Fprintf(cmd.ErrOrStderr(), "Whatever was erased after %s is back. Before you let devices in, run `shapeshift erase again FILE`\n"+
				"with the latest output of `shapeshift erase list`. Repeat any `shapeshift token revoke` since then too.\n", b.Began.Format(time.RFC3339))
			return printBackup(&r, cmd.OutOrStdout(), "Restored", b)
		}),
	}
	cmd.Flags().BoolVar(&checkOnly, "check", false, "only check the backup's files; this needs no cluster")
	r.bind(cmd)
	return cmd
}

func showProgress(out io.Writer, verb string) func(backup.Progress) {
	var shown time.Time
	return func(p backup.Progress) {
		if p.Done == p.Parts || time.Since(shown) >= progressEvery {
			shown = time.Now()
			fmt.Fprintf(out, "%s %d of %d shards, %.1f MB\n", verb, p.Done, p.Parts, float64(p.Bytes)/1e6)
		}
	}
}

func printBackup(r *remote, out io.Writer, verb string, b *backup.Backup) error {
	lacking := slices.Concat(b.Files.Damaged, b.Files.Lost)
	return r.print(out, backupResult{b.ID, b.Began, len(b.Parts), b.Bytes(), len(b.Catalog), b.Files.Count, lacking}, func() {
		fmt.Fprintf(out, "%s backup %.12s, with every edit acknowledged before %s and %d catalog entries.\n",
			verb, b.ID, b.Began.Format(time.RFC3339), len(b.Catalog))
		if f := b.Files; f.Count+f.Absent+f.Lacking() > 0 {
			fmt.Fprintf(out, "It has %d files, of %.1f MB. Another %d had not finished uploading.\n", f.Count, float64(f.Bytes)/1e6, f.Absent)
		}
		for _, hash := range b.Files.Damaged {
			fmt.Fprintf(out, "WARNING: it lacks the file %s, which is damaged in the file store.\n", hash)
		}
		for _, hash := range b.Files.Lost {
			fmt.Fprintf(out, "WARNING: it lacks the file %s, which is missing from the file store.\n", hash)
		}
		for _, hash := range b.Files.Rescued {
			fmt.Fprintf(out, "WARNING: the file %s is damaged or missing in the file store. The backup has a sound copy.\n", hash)
		}
	})
}
