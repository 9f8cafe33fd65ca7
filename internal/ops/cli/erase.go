package cli

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/edge/files"
	"github.com/shapeshift-sync/shapeshift/internal/ops/admin"
	"github.com/shapeshift-sync/shapeshift/internal/ops/backup"
	"github.com/shapeshift-sync/shapeshift/internal/services/erasure"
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
			warnOfFormerStores(cmd, done.FormerStores)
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
	cmd.Flags().BoolVar(&how.Now, "now", false, "erase it although some devices may not have synced since a restore, and may have given its children to other records")
	return cmd
}

const erasureFollows = "The nodes' disks are rid of it within an hour, and each device when it next syncs."

func warnOfFormerStores(cmd *cobra.Command, locations []string) {
	for _, location := range locations {
		cmd.PrintErrf("Erased files stay in %s, which this node used as its file store before. Delete it, unless a cluster still uses it.\n", printable(location))
	}
}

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
			field.Field, field.Again = args[0], new(false)
			done, err := client.EraseField(cmd.Context(), field)
			if field.Again = nil; admin.Is(err, model.BadRequest) { // a node of release 0.3 does not know that member
				done, err = client.EraseField(cmd.Context(), field)
			}
			if err != nil {
				return err
			}
			warnOfFormerStores(cmd, done.Results[0].FormerStores)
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
			catalog, err := client.Catalog(cmd.Context())
			if err != nil {
				return err
			}
			var all []model.Erasure
			var numbers []int // of the line that has each
			count := 0
			for lines := json.NewDecoder(file); ; count++ {
				var line backup.ErasureLine
				if err = lines.Decode(&line); err == io.EOF {
					break
				} else if err != nil {
					return fmt.Errorf("%s, line %d: %w", args[0], count+1, err)
				} else if line.Cluster != 0 && line.Cluster != files.ClusterOf(catalog.Entries) {
					return fmt.Errorf("%s, line %d: it lists an erasure of another cluster, so nothing was erased: check --url", args[0], count+1)
				}
				for _, e := range line.All() {
					all, numbers = append(all, e), append(numbers, count+1)
				}
			}
			var failures []error
			failed := 0
			for i, err := range eraseAgain(cmd.Context(), client, all) {
				if err != nil && numbers[i] != failed {
					failed, failures = numbers[i], append(failures, fmt.Errorf("%s, line %d: %w", args[0], numbers[i], err))
				}
			}
			fmt.Fprintf(cmd.OutOrStdout(), "%d of %d erasures are in force.\n", count-len(failures), count)
			return errors.Join(failures...)
		}),
	}
}

// eraseAgain returns the error of each erasure.
func eraseAgain(ctx context.Context, client *admin.Client, all []model.Erasure) []error {
	file := func(again model.FileAgain) error { return client.FileAgain(ctx, again) }
	erase := func(e model.Erasure, how model.Erase) (err error) {
		if e.Field != "" {
			_, err = client.EraseField(ctx, model.EraseField{Version: e.Version, Field: e.Field, Again: new(true)})
		} else {
			_, err = client.EraseRecord(ctx, e.Space, e.Collection, e.ID, e.Version, how)
		}
		return err
	}
	return erasure.Repeater{Erase: erase, File: file}.Again(all)
}
