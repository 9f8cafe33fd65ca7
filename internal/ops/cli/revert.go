package cli

import (
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/edge/auth"
	"github.com/shapeshift-sync/shapeshift/internal/ops/admin"
	"github.com/shapeshift-sync/shapeshift/internal/ops/revert"
)

// revertPatience lets a revert that has begun outlast the failure of a node.
const revertPatience = time.Minute

var leftBecause = map[string]string{
	model.LeftChanged:     "somebody has since written it, or another part of the same value",
	model.LeftDeleted:     "it is deleted, or is or would be below a deleted record",
	model.LeftInUse:       "somebody else has worked on it, or refers to it",
	model.LeftNoHistory:   "its history no longer reaches back so far",
	model.LeftErased:      "it referred to a record that has been erased",
	model.LeftUnwritable:  "no version can write what it held",
	model.LeftFormula:     "it has its formula's present value, but no longer follows the formula",
	model.LeftStarted:     "somebody added to it while its formula may have read the damage",
	model.LeftItemMoved:   "an item has moved to or from another record",
	model.LeftMoved:       "a move has no author, so it stays in its new space",
	model.LeftElsewhere:   "it has moved to a space that --spaces leaves out",
	model.LeftRejected:    "the edit was rejected",
	model.LeftQuarantined: "the space is in quarantine",
	model.LeftUnsettled:   "it kept changing",
}

func newRevertCommand() *cobra.Command {
	var r remote
	var job revert.Job
	cmd := &cobra.Command{
		Use:   "revert --subject SUBJECT --since TIME",
		Short: "Undo what a subject has written, and keep everybody else's work",
		Long: `Undo what a subject has written in some period, with ordinary edits. Whatever somebody has changed since is left alone,
and listed. It is safe to interrupt, and to run again. On a node with no auth, every edit has the subject "".`,
		Example: "  shapeshift revert --subject nightly-import --since 2027-01-08T02:00:00Z --dry-run",
		Args:    cobra.NoArgs,
		RunE: r.run(func(cmd *cobra.Command, client *admin.Client, _ []string) error {
			if err := job.Check(); err != nil {
				return err
			} else if job.Since.After(time.Now()) {
				return fmt.Errorf("--since is in the future: it is now %s", time.Now().Format(time.RFC3339))
			} else if _, err := client.Catalog(cmd.Context()); err != nil {
				return err
			}
			job.Client, client.Patience = client, revertPatience
			return runRevert(cmd, &r, &job)
		}),
	}
	flags, formats := cmd.Flags(), []string{time.RFC3339}
	flags.StringVar(&job.Subject, "subject", "", "the subject of the token that made the edits")
	flags.StringVar(&job.Writer, "writer", "", "only the edits of the device or HTTP writer with this `name`")
	flags.TimeVar(&job.Since, "since", time.Time{}, formats, "undo the edits made from this `time` on, such as 2027-01-08T02:00:00Z")
	flags.TimeVar(&job.Until, "until", time.Time{}, formats, "and before this `time`")
	flags.StringSliceVar(&job.Spaces, "spaces", nil, "`patterns` of the spaces to change, such as 'north:*' (default all)")
	flags.BoolVar(&job.DryRun, "dry-run", false, "list what would change, and change nothing")
	_, _ = cmd.MarkFlagRequired("subject"), cmd.MarkFlagRequired("since") // they have just been defined
	r.bind(cmd)
	return cmd
}

func runRevert(cmd *cobra.Command, r *remote, job *revert.Job) error {
	out, bar, shownPass := cmd.OutOrStdout(), progressBar{out: cmd.ErrOrStderr()}, 1
	job.OnLeft = func(space string, record model.Reversal) {
		bar.end()
		line := struct {
			Space string `json:"space"`
			model.Reversal
		}{space, record}
		_ = r.print(out, line, func() { printReversal(out, space, record) }) // the summary fails too if this does
	}
	if job.DryRun {
		job.OnChange = job.OnLeft
	}
	job.OnProgress = func(pass int, read, total uint64) {
		if pass != shownPass {
			bar.end()
			fmt.Fprintln(bar.out, "Checking the spaces that have changed.")
			bar.tenths, shownPass = 0, pass
		}
		bar.show(float64(read)/float64(max(total, 1)), read)
	}
	summary, err := job.Run(cmd.Context())
	if bar.end(); err != nil {
		return fmt.Errorf("%w%s", err, when(!job.DryRun && summary.Spaces > 0, "; the revert is not complete, so run the same command again"))
	}
	err = r.print(out, summary, func() {
		var left uint64
		for _, count := range summary.Left {
			left += count
		}
		if job.DryRun {
			fmt.Fprintf(out, "Read %s. It would make %s, and leave %d alone. Nothing was changed.\n", plural(summary.Spaces, "space"), plural(summary.Edits, "edit"), left)
			return
		}
		fmt.Fprintf(out, "Read %s, made %s, and left %d alone.\n", plural(summary.Spaces, "space"), plural(summary.Edits, "edit"), left)
		if summary.Edits > 0 {
			fmt.Fprintf(out, "To undo this: shapeshift revert --subject %q --writer %s --since %s\n",
				auth.ClaimedSubject(r.token), summary.Writer, job.Since.Format(time.RFC3339))
		}
	})
	if err == nil && !job.DryRun && summary.Remaining > 0 {
		return fmt.Errorf("the revert is not complete: the subject's work may still show in %d of those, and docs/revert.md says what to do about each", summary.Remaining)
	}
	return err
}

func printReversal(out io.Writer, space string, record model.Reversal) {
	name := space + when(record.ID != "", " "+record.Collection+"/"+printable(record.ID))
	show := func(v any) string {
		encoded, _ := json.Marshal(v) // it has just been decoded
		return string(encoded)
	}
	for _, edit := range record.Edits {
		for _, op := range edit.Ops {
			if len(op.Set) == 0 || op.Parent+op.Position != "" {
				fmt.Fprintf(out, "%s: %s\n", name, words(op.Op, when(op.Parent != "", "parent to "+show(op.Parent)), when(op.Position != "", "position to "+show(op.Position))))
			}
			for _, path := range slices.Sorted(maps.Keys(op.Set)) {
				fmt.Fprintf(out, "%s: set %s (v%d) from %s to %s\n", name, path, edit.Version, show(op.Base[path]), show(op.Set[path]))
			}
		}
	}
	for _, left := range record.Left {
		fmt.Fprintf(out, "%s: %s: %s%s%s\n", name, "left "+when(left.Field != "", left.Field+" ")+"alone", leftBecause[left.Why],
			when(left.Detail != "", " ("+printable(left.Detail)+")"), when(left.Was != nil, "; it was "+show(left.Was)))
	}
}
