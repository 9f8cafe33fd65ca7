package cli

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/url"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/ops/admin"
	"github.com/shapeshift-sync/shapeshift/internal/ops/backup"
	"github.com/shapeshift-sync/shapeshift/release01/upgrade"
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
	var f followFlags
	cmd := &cobra.Command{
		Use:   "backup DIR",
		Short: "Copy a running cluster to a new directory, or keep a backup of it current",
		Long: `Copy a running cluster to a new directory. The backup holds every edit that was acknowledged
before it began. Each shard is copied at a moment of its own. If it is interrupted, run it again.
If the file store has lost or damaged a file, the backup is written without it, names it, and fails.

With --follow it runs until it is stopped, and adds a restore point every minute, storing only what
is new. DIR may then be the URL of an S3 bucket. --status says how far such a backup is behind.`,
		Args: cobra.ExactArgs(1),
		RunE: r.run(func(cmd *cobra.Command, client *admin.Client, args []string) error {
			if err := f.check(cmd, args[0]); err != nil {
				return err
			} else if f.follow {
				return f.run(cmd, &r, client, args[0])
			} else if f.status {
				return f.printStatus(cmd, &r, args[0])
			}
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
	f.bind(cmd)
	r.bind(cmd)
	return cmd
}

func newRestoreCommand() *cobra.Command {
	var r remote
	var checkOnly, setAside, keepTokens bool
	var since []string
	var at string
	cmd := &cobra.Command{
		Use:   "restore DIR",
		Short: "Fill an empty cluster, of any size, from a backup",
		Long: `Check a backup, and fill an empty cluster from it. Start its nodes without --migrations: the backup
has the catalog. Devices and HTTP callers are told to wait until all is in. If the restore is
interrupted, run it again, and it goes on from the shards that are missing. A cluster that has
data, even from this backup, is left as it is, and the command fails. Only the shards that
"cluster abandon" has named as lacking the backup are filled again.

DIR may be the directory or the bucket of "backup --follow". Its latest restore point, or the latest
that had finished by --at, is first copied to $TMPDIR.

A backup of release 0.1 is converted first, in $TMPDIR. With --check, that rehearses an upgrade.

Devices then send again, by themselves, the edits that the backup lacks. If you restore in order to
undo those edits, give --set-aside.

Tokens stay revoked, and records and fields stay erased, if the backup knows of that, or any other
backup or "erase list" beside it, or the old cluster's file store, or whatever --since names. If only
backups are left, later erasures are undone, so at a terminal the command asks first. It then also
revokes every token but yours, unless you give --keep-tokens.

Unless those sources show that the scopes have not changed since the backup, no part of a space is
served until you publish the rules again.`,
		Args: cobra.ExactArgs(1),
		RunE: r.run(func(cmd *cobra.Command, client *admin.Client, args []string) error {
			b, discard, err := openBackupAt(cmd, args[0], at)
			if err != nil {
				return err
			}
			defer discard()
			if err := b.Verify(cmd.Context(), showProgress(cmd.ErrOrStderr(), "checked")); err != nil {
				return err
			}
			if checkOnly {
				return printBackup(&r, cmd.OutOrStdout(), "Checked", b)
			}
			if err := learnLists(cmd.Context(), cmd.ErrOrStderr(), b, client, since); err != nil {
				return err
			}
			if b.SetAside, b.KeepTokens = setAside, keepTokens; !b.HasAllErased && isTerminal(cmd.ErrOrStderr()) && isTerminal(os.Stdin) {
				if err := askToUndoErasures(cmd, b); err != nil {
					return err
				}
			}
			var unerased []error // these keep nobody out, since it may take an edit to mend them
			b.Erase = func() (err error) {
				unerased, err = eraseSinceBackup(cmd.Context(), client, b)
				return err
			}
			err = b.Restore(cmd.Context(), client, showProgress(cmd.ErrOrStderr(), "restored"))
			if errors.Is(err, backup.ErrRestored) && len(b.Refilled) > 0 {
				return reportRefill(cmd, &r, client, b)
			}
			var unrepaired error
			if admin.IsStillRepairing(err) { // all the rest is done, and must be reported
				unrepaired, err = err, nil
			}
			if errors.Is(err, backup.ErrRestored) { // the operator may have seen to an erasure that was refused
				if failure := b.Erase(); failure != nil {
					return errors.Join(err, failure)
				}
			}
			if err == nil || errors.Is(err, backup.ErrRestored) {
				err = errors.Join(err, reportErasures(cmd, b, unerased))
			}
			if err != nil {
				return errors.Join(err, unrepaired)
			}
			fmt.Fprintln(cmd.ErrOrStderr(), fateOfTokens(b))
			if b.RevokesScopes() {
				fmt.Fprintln(cmd.ErrOrStderr(), "The scopes may have changed since the backup, so tokens that hold a part of a space can read nothing until you run\n"+
					"`shapeshift rules publish` with your latest rules, even if those are the same. Their edits are still taken.")
			}
			fmt.Fprintln(cmd.ErrOrStderr(), fateOfLaterWork(b))
			return errors.Join(printBackup(&r, cmd.OutOrStdout(), "Restored", b), unrepaired)
		}),
	}
	cmd.Flags().StringVar(&at, "at", "", "go back to this `time`, such as 2027-01-08T14:30:00Z, in a backup that --follow has kept (default its latest)")
	cmd.Flags().BoolVar(&checkOnly, "check", false, "only check the backup's files; this needs no cluster")
	cmd.Flags().BoolVar(&setAside, "set-aside", false, "hand the edits that the backup lacks back to their apps, instead of applying them again")
	cmd.Flags().BoolVar(&keepTokens, "keep-tokens", false, "let tokens go on working, even if nothing says which were revoked since the backup")
	cmd.Flags().StringArrayVar(&since, "since", nil,
		"the old cluster's URL, its file store, one of its data directories, a later backup or a list of erasures, as a `source` of what was revoked or erased since; may be repeated")
	r.bind(cmd)
	return cmd
}

// reportRefill ends a restore that has only filled some shards again, and with them an unsafe recovery.
func reportRefill(cmd *cobra.Command, r *remote, client *admin.Client, b *backup.Backup) error {
	cmd.PrintErrf("Filled %s again, with what was acknowledged before %s. Devices send their later edits again when they reconnect.\n"+
		"Other work there since then is lost, and must be repeated. The other shards are as they were.\n",
		shardList(b.Refilled), b.Began.UTC().Format(backup.TimeLayout))
	recovery, err := awaitRecovery(cmd, client, nil)
	if err != nil {
		return err
	}
	unerased, err := eraseSinceBackup(cmd.Context(), client, b)
	if err != nil {
		return err
	}
	b.HasAllErased = b.HasAllErased || recovery.Listed
	if err := reportErasures(cmd, b, unerased); err != nil {
		return err
	}
	return printBackup(r, cmd.OutOrStdout(), "Restored", b)
}

// askToUndoErasures returns an error unless the operator agrees.
func askToUndoErasures(cmd *cobra.Command, b *backup.Backup) error {
	undone := "erased"
	if b.KeepTokens && !b.HasAllRevoked {
		undone = "erased or revoked"
	}
	fmt.Fprintf(cmd.ErrOrStderr(), "Nothing says what was %s after %s, so that would come back. If anything is left of the old\n"+
		"cluster, name it with --since. Restore all the same? [y/N] ", undone, b.ListsAsOf.UTC().Format(time.RFC3339))
	answer, _ := bufio.NewReader(cmd.InOrStdin()).ReadString('\n') // no answer is a no
	if !slices.Contains([]string{"y", "yes"}, strings.ToLower(strings.TrimSpace(answer))) {
		return errors.New("nothing was restored")
	}
	return nil
}

func fateOfLaterWork(b *backup.Backup) string {
	edits := "Devices send their later edits again when they reconnect."
	if b.SetAside {
		edits = "Devices' later edits are handed back to their apps."
	} else if len(model.WithOrders(b.Orders, b.LastSetAside)) > 0 {
		edits += " Those from before a restore with --set-aside stay aside, even if the backup of that restore had them."
	}
	return fmt.Sprintf("Everything that was acknowledged before %s is back. %s\n"+
		"Other work since then may be lost, and must be repeated: HTTP edits, imports, reverts, moves, uploads of files,\n"+
		"changes to the schema and the rules, and the edits of any device that never reconnects or no longer keeps them.", b.Began.UTC().Format(backup.TimeLayout), edits)
}

func fateOfTokens(b *backup.Backup) string {
	switch until := b.ListsAsOf.UTC().Format(time.RFC3339); {
	case b.HasAllRevoked:
		return "Tokens that were revoked stay revoked."
	case b.RevokesAll():
		return "Nothing says which tokens were revoked after " + until + ", so all but yours are. Devices keep their edits, and sync once they have new ones."
	default:
		return "Tokens that were revoked until " + until + " stay revoked. Repeat any later `shapeshift token revoke`."
	}
}

// eraseSinceBackup applies the erasures that the backup is known to lack, and returns an error for each that has failed.
func eraseSinceBackup(ctx context.Context, client *admin.Client, b *backup.Backup) (failures []error, _ error) {
	due, err := b.Unerased(ctx, client)
	if err != nil {
		return nil, err
	}
	return EraseAgain(ctx, client, due), nil
}

func reportErasures(cmd *cobra.Command, b *backup.Backup, failures []error) error {
	if len(failures) > 0 {
		return fmt.Errorf("the backup is restored, but these erasures are not in force; see to them, and run the command again:\n%w", errors.Join(failures...))
	} else if b.HasAllErased {
		fmt.Fprintln(cmd.ErrOrStderr(), "What was erased stays erased, so there is no need for `shapeshift erase again`.")
		return nil
	}
	fmt.Fprintf(cmd.ErrOrStderr(), "What was erased until %s stays erased. Whatever was erased later is back. Before you let devices in, run\n"+
		"`shapeshift erase again FILE` with the latest list from `shapeshift erase list`.\n", b.ListsAsOf.UTC().Format(time.RFC3339))
	return nil
}

// EraseAgain applies some erasures as "shapeshift erase again" does, and returns an error for each that has failed.
func EraseAgain(ctx context.Context, client *admin.Client, erasures []model.Erasure) (failures []error) {
	for i, err := range eraseAgain(ctx, client, erasures) {
		if err != nil {
			failures = append(failures, fmt.Errorf("%s: %w", cmp.Or(erasures[i].Field, erasures[i].Space), err))
		}
	}
	return failures
}

func learnLists(ctx context.Context, notes io.Writer, b *backup.Backup, client *admin.Client, sources []string) (err error) {
	if err := b.LearnFromNeighbours(notes); err != nil {
		return err
	}
	_, unread := upgrade.LearnLists(ctx, b, b.Neighbours()...)
	for _, err := range unread { // damage to a later backup is a usual reason to restore an earlier one
		fmt.Fprintln(notes, err)
	}
	for _, source := range sources {
		if strings.HasPrefix(source, "http://") || strings.HasPrefix(source, "https://") {
			err = learnFromURL(ctx, b, client, source)
		} else if found, unread := upgrade.LearnLists(ctx, b, source); found > 0 {
			err = errors.Join(unread...)
		} else if upgrade.IsOldBackup(source) {
			err = errors.New("it is a backup of another cluster")
		} else {
			err = b.LearnFromDirectory(source)
		}
		if err != nil {
			return fmt.Errorf("--since %s: %w", source, err)
		}
	}
	return b.LearnFromFileStores(ctx, client)
}

// learnFromURL reads the old cluster or a bucket. A bucket's URL has a path, as a cluster's may behind a proxy, and must not get the token.
func learnFromURL(ctx context.Context, b *backup.Backup, client *admin.Client, source string) error {
	old := &admin.Client{URLs: strings.Split(source, ","), Patience: client.Patience, HTTP: client.HTTP}
	if u, err := url.Parse(source); err == nil && len(old.URLs) == 1 && strings.Trim(u.Path, "/") != "" {
		if _, err := admin.Get[any](ctx, old, "/healthz"); err != nil {
			return b.LearnFromBucket(ctx, source)
		}
	}
	old.Token = client.Token
	return b.LearnFromCluster(ctx, old)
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
	return r.print(out, backupResult{b.ID, b.Began, len(b.Parts), b.Bytes(), len(b.Catalog), b.Files.Count, slices.Concat(b.Files.Damaged, b.Files.Lost)}, func() {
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
