package cli

import (
	"cmp"
	"errors"
	"fmt"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/ops/admin"
)

func newSpaceCommand() *cobra.Command {
	var r remote
	group := newGroup("space", "Move a record or show its history, recover rejected edits, or quarantine a space",
		newMoveCommand(&r), newHistoryCommand(&r), newRejectionsCommand(&r), newReapplyCommand(&r),
		newQuarantineCommand(&r, true, "quarantine SPACE", "Stop all work on one space, while the rest of its shard goes on",
			"%s is quarantined. Its devices keep their edits, and only admins can read it.\n"),
		newQuarantineCommand(&r, false, "release SPACE", "End a quarantine", "%s is released.\n"),
	)
	r.bind(group)
	return group
}

func newMoveCommand(r *remote) *cobra.Command {
	var how model.Move
	var version uint32
	cmd := &cobra.Command{
		Use:   "move SPACE COLLECTION ID --to SPACE --version N",
		Short: "Move a record to another space, with its children",
		Long: `Move a record to another space, with its children, its hidden fields and its conflicts. Edits that devices made
before they heard of the move follow it. To run the command again is safe.`,
		Example: "  shapeshift space move north:crew-12 jobs pump-7 --to north:crew-9 --version 5",
		Args:    cobra.ExactArgs(3),
		RunE: r.run(func(cmd *cobra.Command, client *admin.Client, args []string) error {
			done, err := client.MoveAs(cmd.Context(), args[0], args[1], args[2], version, how)
			if err != nil {
				return err
			} else if how.CutOff && !done.CutOff {
				return errors.New("the record has moved, but the server's release cannot cut off the old space's writers")
			}
			out := cmd.OutOrStdout()
			return r.print(out, done, func() {
				fmt.Fprintf(out, "%s %s left %s at #%d, and arrived in %s at #%d.\n",
					args[1], printable(args[2]), done.From, done.Left.Position, done.To, done.Arrived.Position)
			})
		}),
	}
	cmd.Flags().StringVar(&how.To, "to", "", "the space to move it to")
	cmd.Flags().BoolVar(&how.CutOff, "cut-off", false, "reject, and keep, the later edits of those who may write only to the old space")
	cmd.Flags().Uint32Var(&version, "version", 0, "the version that has a collection of that name")
	_ = errors.Join(cmd.MarkFlagRequired("to"), cmd.MarkFlagRequired("version")) // both have just been defined
	return cmd
}

func newRejectionsCommand(r *remote) *cobra.Command {
	return &cobra.Command{
		Use:   "rejections SPACE",
		Short: "List the edits that a space has rejected, with their content",
		Args:  cobra.ExactArgs(1),
		RunE: r.run(func(cmd *cobra.Command, client *admin.Client, args []string) error {
			out := cmd.OutOrStdout()
			for after := new(string); after != nil; {
				page, err := client.Rejections(cmd.Context(), args[0], *after)
				if err != nil {
					return err
				}
				for _, j := range page.Rejections {
					err := r.print(out, j, func() {
						fmt.Fprintf(out, "%s  %s  v%d  %s seq %d  %s\n", j.Time.Format(time.RFC3339),
							cmp.Or(when(j.Position != 0, fmt.Sprint("#", j.Position)), "-"), j.Version, printable(j.Author), j.Seq, rejectionText(&j))
					})
					if err != nil {
						return err
					}
				}
				after = page.Next
			}
			return nil
		}),
	}
}

// rejectionText says why an edit was rejected, whose it was and what it held.
func rejectionText(j *model.Rejection) string {
	return words(
		fmt.Sprintf("rejected%s as %s (%s)", when(j.Count > 1, fmt.Sprintf(", with the next %d,", j.Count-1)), j.Code, printable(j.Reason)),
		when(j.Subject != "", "by "+printable(j.Subject)), when(j.Ops != nil, printable(string(j.Ops))),
		when(j.Reapplied != 0, fmt.Sprint("applied again at #", j.Reapplied)))
}

func newReapplyCommand(r *remote) *cobra.Command {
	var how model.Reapply
	cmd := &cobra.Command{
		Use:   "reapply SPACE POSITION",
		Short: "Apply a rejected edit again, under its author's name",
		Long: `Apply the rejected edit at a position again, as a new entry in the log under its author's name. Whatever it overwrites that
its author had not seen is recorded as a conflict. An edit is applied only once, however often you ask.`,
		Example: "  shapeshift space reapply north:crew-12 4711 --restore",
		Args:    cobra.ExactArgs(2),
		RunE: r.run(func(cmd *cobra.Command, client *admin.Client, args []string) error {
			position, err := strconv.ParseUint(args[1], 10, 64)
			if err != nil {
				return fmt.Errorf("%q is not a position; `shapeshift space rejections %s` lists them", args[1], args[0])
			}
			done, err := client.Reapply(cmd.Context(), args[0], position, how)
			if err != nil {
				return err
			}
			out := cmd.OutOrStdout()
			return r.print(out, done, func() { fmt.Fprintf(out, "The edit at #%d is applied, at #%d.\n", position, done.Position) })
		}),
	}
	cmd.Flags().BoolVar(&how.Restore, "restore", false, "first bring back the deleted records that it writes to")
	return cmd
}

func newQuarantineCommand(r *remote, quarantined bool, use, short, report string) *cobra.Command {
	return &cobra.Command{
		Use:   use,
		Short: short,
		Args:  cobra.ExactArgs(1),
		RunE: r.run(func(cmd *cobra.Command, client *admin.Client, args []string) error {
			done, err := client.Quarantine(cmd.Context(), args[0], quarantined)
			if err != nil {
				return err
			}
			return r.print(cmd.OutOrStdout(), done, func() { fmt.Fprintf(cmd.OutOrStdout(), report, args[0]) })
		}),
	}
}
