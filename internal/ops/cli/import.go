package cli

import (
	"cmp"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"time"
	_ "time/tzdata" // for --time-zone, since the container image has no zones

	"github.com/spf13/cobra"
	"golang.org/x/text/encoding/htmlindex"
	"golang.org/x/text/encoding/unicode"

	"github.com/shapeshift-sync/shapeshift/internal/ops/admin"
	"github.com/shapeshift-sync/shapeshift/internal/ops/importer"
)

// importPatience is how long an import waits for a cluster that has gone away.
const importPatience = time.Minute

// importFlags say where the rows come from.
type importFlags struct {
	format, encoding, from, query string
	table                         importer.Table
}

func newImportCommand() *cobra.Command {
	var (
		r           remote
		im          importer.Import
		in          importFlags
		spaceColumn string
		zone        string
		ignored     []string
		propose     bool
		keep        bool
	)
	cmd := &cobra.Command{
		Use:   "import [FILE] --version N --collection NAME --space SPACE",
		Short: "Create or update records from a CSV or NDJSON file, or a PostgreSQL query; safe to run again",
		Args:  cobra.MaximumNArgs(1),
		RunE: r.run(func(cmd *cobra.Command, client *admin.Client, args []string) error {
			in.table.KeepHeaders = im.KeepTotals
			source, done, err := in.open(cmd, append(args, "")[0])
			if err != nil {
				return err
			}
			defer done()
			for _, column := range ignored {
				im.Rename[column] = importer.Ignore
			}
			if spaceColumn != "" {
				im.Space = "{" + spaceColumn + "}"
			}
			im.Notice = func(text string) { fmt.Fprintln(cmd.ErrOrStderr(), text) }
			if zone != "" {
				im.Zone, err = time.LoadLocation(zone)
			}
			switch {
			case err != nil:
				return fmt.Errorf("--time-zone: %w", err)
			case !slices.Contains([]string{"", "point", "comma"}, im.Decimal):
				return errors.New("--decimal is point or comma")
			case !slices.Contains([]string{"", "dmy", "mdy"}, im.DateOrder):
				return errors.New("--date-order is dmy or mdy")
			case !slices.Contains([]string{"", importer.SameRecord, importer.NewRecord}, im.Twins):
				return errors.New("--twins is same or new")
			case im.Collection == "":
				return errors.New("give --collection")
			case propose:
				migration, err := im.Propose(source)
				fmt.Fprint(cmd.OutOrStdout(), migration)
				return err
			case im.Version == 0 || im.Space == "":
				return errors.New("give --version, and --space or --space-column")
			}
			im.Client = client
			return runImport(cmd, &r, &im, source, when(in.from == "", "line")+when(in.from != "", "row"), keep)
		}),
	}
	flags := cmd.Flags()
	flags.Uint32Var(&im.Version, "version", 0, "the version whose fields the columns are")
	flags.StringVar(&im.Collection, "collection", "", "the collection to create records in")
	flags.StringVar(&im.Space, "space", "", "the space, in which {COLUMN} stands for a row's value, as in 'north:{crew}'")
	flags.StringVar(&spaceColumn, "space-column", "", "the `column` that holds each row's space")
	flags.StringVar(&im.IDColumn, "id-column", "", "the `column` that holds each record's id (default id, or else one is made from the row)")
	flags.StringToStringVar(&im.Rename, "map", map[string]string{}, "the field that a column fills, as `COLUMN=FIELD`")
	flags.StringSliceVar(&ignored, "ignore", nil, "`columns` to leave out")
	flags.StringVar(&in.format, "format", "", "csv, tsv, quoted-tsv or ndjson (default by the file's name)")
	flags.StringVar(&in.encoding, "encoding", "", "that of a file with no byte-order mark, such as windows-1252 (default utf-8)")
	flags.StringVar(&in.table.Separator, "separator", "", "the `character` between cells, or tab (default by the header)")
	flags.IntVar(&in.table.HeaderLine, "header-line", 0, "the `line` that names the columns (default the first below any titles)")
	flags.StringVar(&im.Decimal, "decimal", "", "point or comma (default by each column's values)")
	flags.StringVar(&im.DateOrder, "date-order", "", "dmy or mdy, for a date such as 01/02/2027 (default by each column's values)")
	flags.StringVar(&zone, "time-zone", "", "the `zone` of times that name none, such as UTC or Europe/London")
	flags.StringArrayVar(&im.Nulls, "null", nil, "a `text` that stands for no value even in a column of text; '' if there is none")
	flags.BoolVar(&im.NullIsDefault, "null-is-default", false, "have a null leave its field to its default or its formula, as an empty cell does")
	flags.BoolVar(&im.KeepTotals, "keep-totals", false, "import rows that look like totals, a footer or a different header")
	flags.BoolVar(&im.Upsert, "upsert", false, "also write what each row has changed since the last import")
	flags.StringVar(&im.Twins, "twins", "", "same or new: the record that a row with no id is, if only ignored columns tell it from an earlier import's; new also allows an id that another space has")
	flags.BoolVar(&keep, "keep-existing", false, "succeed even if changed rows are left out because their records exist")
	flags.StringVar(&in.from, "from", "", "the `URL` of a PostgreSQL database, instead of a file")
	flags.StringVar(&in.query, "query", "", "the `SELECT` to run there")
	flags.BoolVar(&im.DryRun, "dry-run", false, "check the rows and count them, but write nothing")
	flags.BoolVar(&propose, "propose", false, "print a first migration that fits the rows, and import nothing")
	cmd.MarkFlagsMutuallyExclusive("space", "space-column")
	cmd.MarkFlagsMutuallyExclusive("upsert", "keep-existing")
	cmd.MarkFlagsRequiredTogether("from", "query")
	r.bind(cmd)
	return cmd
}

func (in *importFlags) open(cmd *cobra.Command, path string) (source importer.Source, done func() error, _ error) {
	if (path == "") == (in.from == "") {
		return source, nil, errors.New("give either a file, or --from and --query")
	} else if path == "" {
		return importer.Query(cmd.Context(), in.from, in.query), func() error { return nil }, nil
	}
	file, err := importer.Open(path)
	if err != nil {
		return source, nil, err
	}
	if in.encoding != "" {
		if file.Encoding, err = htmlindex.Get(in.encoding); err != nil {
			return source, nil, errors.Join(fmt.Errorf("--encoding: %q is not one such as windows-1252 or utf-16le", in.encoding), file.Close())
		} else if file.Encoding == unicode.UTF8 {
			file.Encoding = nil // its decoder would replace what is not UTF-8
		}
	}
	if in.table.Separator == "tab" || in.table.Separator == `\t` {
		in.table.Separator = "\t"
	}
	switch format := cmp.Or(in.format, strings.ToLower(strings.TrimPrefix(filepath.Ext(path), "."))); format {
	case "csv", "tsv", "quoted-tsv":
		in.table.BareTabs = format == "tsv"
		return in.table.Rows(file), file.Close, nil
	case "ndjson", "jsonl", "json":
		return importer.NDJSON(file), file.Close, nil
	}
	return source, nil, errors.Join(errors.New("give --format csv, tsv, quoted-tsv or ndjson"), file.Close())
}

// runImport calls a place in the source a line or a row.
func runImport(cmd *cobra.Command, r *remote, im *importer.Import, source importer.Source, place string, keepExisting bool) error {
	if _, err := im.Client.Catalog(cmd.Context()); err != nil { // a wrong URL need not take a minute
		return err
	}
	im.Client.Patience = importPatience
	out, bar := cmd.OutOrStdout(), progressBar{out: cmd.ErrOrStderr()}
	im.Progress = func(part float64, so importer.Counts) { bar.show(part, so.Imported+so.Updated+so.Existing+so.Bad) }
	im.Notice = func(text string) {
		bar.end()
		fmt.Fprintln(cmd.ErrOrStderr(), text)
	}
	im.Bad = func(line int, reason error) {
		bar.end()
		_ = r.print(out, map[string]any{"line": line, "reason": reason.Error()}, func() { fmt.Fprintf(out, "%s %d: %v\n", place, line, reason) })
	}
	counts, err := im.Run(cmd.Context(), source)
	if bar.end(); err != nil {
		return fmt.Errorf("%w%s", err, when(counts.Imported+counts.Updated > 0 && !im.DryRun, "; some rows are in, and it is safe to run this again"))
	}
	err = r.print(out, counts, func() {
		fmt.Fprintf(out, "%s %simported, %s%d already there, %d bad\n", plural(counts.Imported, "record"), when(im.DryRun, "would be "),
			when(im.Upsert, fmt.Sprint(counts.Updated, " updated, ")), counts.Existing, counts.Bad)
	})
	if counts.Differing > 0 {
		im.Notice(plural(counts.Differing, "row") + " not written, although the records differ: give --upsert to write what the rows have changed")
	}
	if counts.Kept > 0 {
		im.Notice("what others have written stays in " + plural(counts.Kept, "record") + ", where the source has not changed")
	}
	if counts.Contested > 0 {
		im.Notice("both the source and others have changed a value of " + plural(counts.Contested, "record") + ": what does not merge is a conflict")
	}
	if err == nil && counts.Bad > 0 {
		return fmt.Errorf("%s could not be imported", plural(counts.Bad, "row"))
	} else if err == nil && counts.Unwritten && !keepExisting {
		return errors.New("some rows have values that are not stored: give --upsert to write them, or --keep-existing to leave the records as they are")
	}
	return err
}
