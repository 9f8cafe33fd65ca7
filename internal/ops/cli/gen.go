package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/shapeshift-sync/shapeshift/model/schema/codegen"
	"github.com/shapeshift-sync/shapeshift/model/schema/migration"
)

func newGenCommand() *cobra.Command {
	var (
		paths   []string
		version uint32
		out     string
		asJSON  bool
	)
	cmd := &cobra.Command{
		Use:     "gen",
		Short:   "Write an app's typed schema from the migration files",
		Example: "  shapeshift gen --migrations migrations --version 2 --out src/schema.v2.ts",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if out == "" {
				return errors.New("--out is missing: name a .ts, .mjs, .go, .kt or .swift file")
			}
			catalog, err := migration.Catalog(paths...)
			if err != nil {
				return err
			}
			files, err := codegen.Generate(catalog, cmp.Or(version, catalog.Head()), out)
			if err != nil {
				return err
			}
			return writeFiles(cmd.OutOrStdout(), asJSON, files...)
		},
	}
	flags := cmd.Flags()
	flags.StringArrayVar(&paths, "migrations", []string{defaultMigrations},
		"a `directory` of migration files, or one file; may be repeated")
	flags.Uint32Var(&version, "version", 0, "the app's version (default the newest)")
	flags.StringVar(&out, "out", "", "the `file` to write: .ts, or .mjs with a .d.mts beside it, or .go, .kt or .swift, or .json for the C interface, or .yaml for migrate new --to")
	flags.BoolVar(&asJSON, "json", false, "print JSON")
	return cmd
}

// writeFiles writes generated files, and prints their paths.
func writeFiles(out io.Writer, asJSON bool, files ...codegen.File) error {
	var paths []string
	for _, file := range files {
		if err := os.MkdirAll(filepath.Dir(file.Path), 0o755); err != nil {
			return err
		}
		if err := os.WriteFile(file.Path, file.Data, 0o644); err != nil {
			return err
		}
		if paths = append(paths, file.Path); !asJSON {
			fmt.Fprintln(out, file.Path)
		}
	}
	if asJSON {
		return printJSON(out, map[string]any{"files": paths})
	}
	return nil
}
