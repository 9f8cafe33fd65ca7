package cli

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/ops/admin"
	"github.com/shapeshift-sync/shapeshift/internal/ops/backup"
)

func newEraseCommand() *cobra.Command {
	var r remote
	group := newGroup("erase", "Erase a record or a removed field for good",
		newEraseRecordCommand(&r), newEraseFieldCommand(&r), newEraseListCommand(&r), newEraseAgainCommand(&r))
	r.bind(group)
	return group
}

func withVersion(cmd *cobra.Command, version *uint32, usage string) *cobra.Command {
	cmd.Flags().Uint32Var(version, "version", 0, usage)
	_ = cmd.MarkFlagRequired("version") // it has just been defined
	return cmd
}

func newEraseRecordCommand(r *remote) *cobra.Command {
	var version uint32
	var how model.Erase
	cmd := withVersion(&cobra.Command{
		Use:   "record SPACE COLLECTION ID --version N",
		Short: "Erase a record, with its children, its history and its files",
		Long: `Erase a record, deleted or not, with its children, its history, its conflicts, its rejected edits and its files, in
every space that it has been in. This cannot be undone. Its id stays, and can never be used again. Backups are not
changed. To run the command again is safe.`,
		Example: "  shapeshift erase record north:crew-12 customers c-4711 --version 5",
		Args:    cobra.ExactArgs(3),
		RunE: r.run(func(cmd *cobra.Command, client *admin.Client, args []string) error {
			done, err := client.EraseRecord(cmd.Context(), args[0], args[1], args[2], version, how)
			if err != nil {
				return err
			}
			out := cmd.OutOrStdout()
			return r.print(out, done, func() {
				if len(done.Spaces) == 0 {
					fmt.Fprintf(out, "%s %s was erased already.\n", args[1], printable(args[2]))
				} else {
					fmt.Fprintf(out, "%s %s is erased in %s. %s\n", args[1], printable(args[2]), strings.Join(done.Spaces, ", "), erasureFollows)
				}
			})
		}),
	}, &version, "a version that has a collection of that name")
	cmd.Flags().BoolVar(&how.Reserve, "reserve", false, "erase it even if the space has no trace of it, or if other records keep some of its values")
	return cmd
}

const erasureFollows = "The nodes' disks are rid of it within an hour, and each device when it next syncs."

func newEraseFieldCommand(r *remote) *cobra.Command {
	var field model.EraseField
	return withVersion(&cobra.Command{
		Use:   "field COLLECTION.FIELD --version N",
		Short: "Erase the values of a removed field, in every space",
		Long: `Erase the values of a field in every space, with their history. This cannot be undone, and no later version can bring
the field back. It is refused while a rule, or a version that is not retired, depends on the field.`,
		Example: "  shapeshift erase field customers.birthday --version 3",
		Args:    cobra.ExactArgs(1),
		RunE: r.run(func(cmd *cobra.Command, client *admin.Client, args []string) error {
			field.Field = args[0]
			done, err := client.EraseField(cmd.Context(), field)
			if err != nil {
				return err
			}
			return r.print(cmd.OutOrStdout(), done, func() {
				fmt.Fprintf(cmd.OutOrStdout(), "%s is %s. %s\n", printable(args[0]), done.Results[0].Note, erasureFollows)
			})
		}),
	}, &field.Version, "a version that had the field")
}

func newEraseListCommand(r *remote) *cobra.Command {
	return &cobra.Command{
		Use:     "list",
		Short:   "Print every erasure as a line of JSON, to keep beside your backups",
		Example: "  shapeshift erase list > erasures.ndjson",
		Args:    cobra.NoArgs,
		RunE: r.run(func(cmd *cobra.Command, client *admin.Client, _ []string) error {
			return backup.WriteErasures(cmd.Context(), client, cmd.OutOrStdout())
		}),
	}
}

func newEraseAgainCommand(r *remote) *cobra.Command {
	return &cobra.Command{
		Use:   "again FILE",
		Short: "Apply the erasures in a list again, after a restore",
		Long: `Apply each erasure in a file that "shapeshift erase list" wrote. Those that the cluster has already change nothing.
One that fails is reported, and the rest go on. A record is refused if the backup gives it a child that the list lacks:
give that child another parent, or erase it, and run the command again.`,
		Args: cobra.ExactArgs(1),
		RunE: r.run(func(cmd *cobra.Command, client *admin.Client, args []string) error {
			file, err := os.Open(args[0])
			if err != nil {
				return err
			}
			defer file.Close()
			var all []listedErasure
			for lines := json.NewDecoder(file); ; {
				e := listedErasure{line: len(all) + 1}
				if err = lines.Decode(&e.Erasure); err == io.EOF {
					break
				} else if err != nil {
					return fmt.Errorf("%s, line %d: %w", args[0], e.line, err)
				}
				all = append(all, e)
			}
			var failures []error
			for _, e := range eraseAgain(cmd.Context(), client, all) {
				failures = append(failures, fmt.Errorf("%s, line %d: %w", args[0], e.line, e.err))
			}
			fmt.Fprintf(cmd.OutOrStdout(), "%d of %d erasures are in force.\n", len(all)-len(failures), len(all))
			return errors.Join(failures...)
		}),
	}
}

type listedErasure struct {
	model.Erasure
	line int
	err  error
}

// eraseAgain returns those that have failed. The list has each child that went with its parent, and the restored cluster may
// give that parent others. So each record is erased alone, and one that is refused is tried again once others have gone.
func eraseAgain(ctx context.Context, client *admin.Client, due []listedErasure) (failed []listedErasure) {
	spared := map[[2]string][]string{} // the backup may have a record in another space than the one where it gave an item away
	for _, e := range due {
		spared[[2]string{e.Collection, e.ID}] = append(spared[[2]string{e.Collection, e.ID}], e.Spared...)
	}
	for {
		var refused []listedErasure
		for _, e := range due {
			if e.Field != "" {
				_, e.err = client.EraseField(ctx, model.EraseField{Version: e.Version, Field: e.Field})
			} else {
				how := model.Erase{Reserve: true, Home: e.Home, Epoch: e.Epoch, Inferred: e.Inferred, Childless: true, Spared: spared[[2]string{e.Collection, e.ID}]}
				_, e.err = client.EraseRecord(ctx, e.Space, e.Collection, e.ID, e.Version, how)
			}
			if problem, ok := errors.AsType[*model.Problem](e.err); ok && problem.Code == model.Refused.Code && e.Field == "" {
				refused = append(refused, e)
			} else if e.err != nil {
				failed = append(failed, e)
			}
		}
		if len(refused) == len(due) {
			return slices.SortedFunc(slices.Values(append(failed, refused...)), func(a, b listedErasure) int { return a.line - b.line })
		}
		slices.Reverse(refused) // so that a chain takes few rounds, whichever end of it is listed first
		due = refused
	}
}
