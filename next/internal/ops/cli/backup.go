package cli

import (
	"context"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/shapeshift-sync/shapeshift/internal/ops/admin"
	shared "github.com/shapeshift-sync/shapeshift/internal/ops/cli"
	"github.com/shapeshift-sync/shapeshift/next/internal/ops/backup"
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
}

// Backup returns the command that takes a backup.
func Backup() *cobra.Command {
	var r shared.Remote
	cmd := &cobra.Command{
		Use:   "backup DIR",
		Short: "Copy a running cluster to a new directory",
		Long: `Copy a running cluster to a new directory. The backup holds every edit that was acknowledged
before it began. Each shard is copied at a moment of its own. If it is interrupted, run it again.`,
		Args: cobra.ExactArgs(1),
		RunE: r.Run(func(cmd *cobra.Command, client *admin.Client, args []string) error {
			if _, err := backup.Take(cmd.Context(), client, args[0], showProgress(cmd.ErrOrStderr(), "copied")); err != nil {
				return err
			}
			b, err := backup.Open(args[0])
			if err != nil {
				return err
			}
			return printBackup(&r, cmd.OutOrStdout(), "Wrote", b)
		}),
	}
	r.Bind(cmd)
	return cmd
}

// Restore returns the command that checks a backup, and restores it.
func Restore() *cobra.Command {
	var r shared.Remote
	var checkOnly, setAside bool
	var since []string
	cmd := &cobra.Command{
		Use:   "restore DIR",
		Short: "Fill an empty cluster, of any size, from a backup",
		Long: `Check a backup, and fill an empty cluster from it. Start its nodes without --migrations: the backup
has the catalog. Devices and HTTP callers are told to wait until all is in. If the restore is
interrupted, run it again, and it goes on from the shards that are missing. A cluster that has
data, even from this backup, is left as it is, and the command fails.

Devices then send again, by themselves, the edits that the backup lacks. If you restore in order to
undo those edits, give --set-aside.

Tokens stay revoked if the backup knows of that, or any other backup of the cluster beside it, or
whatever --since names.`,
		Args: cobra.ExactArgs(1),
		RunE: r.Run(func(cmd *cobra.Command, client *admin.Client, args []string) error {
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
			if err := learnLists(cmd.Context(), b, client, since); err != nil {
				return err
			}
			b.SetAside = setAside
			if err := b.Restore(cmd.Context(), client, showProgress(cmd.ErrOrStderr(), "restored")); err != nil {
				return err
			}
			fmt.Fprintf(cmd.ErrOrStderr(), "Tokens that were revoked until %s stay revoked. Repeat any later `shapeshift token revoke`.\n",
				b.ListsAsOf.UTC().Format(time.RFC3339))
			return printBackup(&r, cmd.OutOrStdout(), "Restored", b)
		}),
	}
	cmd.Flags().BoolVar(&checkOnly, "check", false, "only check the backup's files; this needs no cluster")
	cmd.Flags().BoolVar(&setAside, "set-aside", false, "hand the edits that the backup lacks back to their apps, instead of applying them again")
	cmd.Flags().StringArrayVar(&since, "since", nil,
		"the old cluster's URL, one of its data directories or a later backup, as a `source` of what was revoked since; may be repeated")
	r.Bind(cmd)
	return cmd
}

func learnLists(ctx context.Context, b *backup.Backup, client *admin.Client, sources []string) (err error) {
	b.LearnFromNeighbours()
	for _, source := range sources {
		if strings.HasPrefix(source, "http://") || strings.HasPrefix(source, "https://") {
			err = b.LearnFromCluster(ctx, &admin.Client{URLs: strings.Split(source, ","), Token: client.Token, Patience: client.Patience, HTTP: client.HTTP})
		} else {
			err = b.LearnFromDirectory(source)
		}
		if err != nil {
			return fmt.Errorf("--since %s: %w", source, err)
		}
	}
	return nil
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

func printBackup(r *shared.Remote, out io.Writer, verb string, b *backup.Backup) error {
	return r.Print(out, backupResult{b.ID, b.Began, len(b.Parts), b.Bytes(), len(b.Catalog)}, func() {
		fmt.Fprintf(out, "%s backup %.12s, with every edit acknowledged before %s and %d catalog entries.\n",
			verb, b.ID, b.Began.Format(time.RFC3339), len(b.Catalog))
	})
}
