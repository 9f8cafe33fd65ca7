package cli

import (
	"embed"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/schema/codegen"
	"github.com/shapeshift-sync/shapeshift/model/schema/migration"
)

//go:embed all:project
var project embed.FS

const nextSteps = `
Next:
  1. Install the SDK, which is on no registry yet. Run "make packages" in your clone of Shapeshift, and then here:
     npm install CLONE/bin/shapeshift-sync-client-*.tgz
  2. shapeshift dev --migrations migrations --gen src/schema.mjs
  3. In another terminal: node src/app.mjs
  4. Change migrations/001-notes.yaml. dev applies it, keeps your data, and writes the types again.
`

func newInitCommand() *cobra.Command {
	var asJSON bool
	cmd := &cobra.Command{
		Use:   "init [DIR]",
		Short: "Start a project: a first migration, its types and a small app",
		Long:  "Start a project in DIR, or here. A file that exists is left as it is.",
		Args:  cobra.MaximumNArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			dir := append(args, ".")[0]
			if entries, _ := os.ReadDir(filepath.Join(dir, defaultMigrations)); len(entries) > 0 {
				return fmt.Errorf("%s has migrations already: add one with `shapeshift migrate new`", dir)
			}
			files, err := projectFiles()
			if err != nil {
				return err
			}
			for i := range files {
				files[i].Path = filepath.Join(dir, files[i].Path)
			}
			files = slices.DeleteFunc(files, func(f codegen.File) bool {
				_, err := os.Lstat(f.Path)
				if err == nil {
					fmt.Fprintf(cmd.ErrOrStderr(), "%s exists, and is left as it is\n", f.Path)
				}
				return err == nil
			})
			if err = writeFiles(cmd.OutOrStdout(), asJSON, files...); err == nil {
				fmt.Fprint(cmd.ErrOrStderr(), nextSteps)
			}
			return err
		},
	}
	cmd.Flags().BoolVar(&asJSON, "json", false, "print JSON")
	return cmd
}

func projectFiles() (files []codegen.File, err error) {
	var migrations []migration.File
	err = fs.WalkDir(project, "project", func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		data, err := project.ReadFile(path)
		files = append(files, codegen.File{Path: strings.TrimPrefix(path, "project/"), Data: data})
		if err == nil && filepath.Ext(path) == ".yaml" {
			f, err := migration.Parse(path, data)
			migrations = append(migrations, f)
			return err
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	_, catalog, err := migration.Plan(schema.NewCatalog(), migrations)
	if err != nil {
		return nil, err
	}
	types, err := codegen.Generate(catalog, catalog.Head(), "src/schema.mjs")
	return append(files, types...), err
}
