package migration

import (
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

var (
	extensions = []string{".yaml", ".yml", ".json"}
	// companions are the endings of files that people and their tools keep beside migrations.
	companions = []string{".md", ".ts", ".js", ".mjs", ".go", "~", "readme", "readme.txt", "thumbs.db", "desktop.ini"}
)

// list returns the migrations at a path.
func list(path string) (paths []string, err error) {
	if info, err := os.Stat(path); err != nil {
		return nil, err
	} else if !info.IsDir() {
		return []string{path}, nil
	}
	err = fs.WalkDir(os.DirFS(path), ".", func(within string, entry fs.DirEntry, err error) error {
		if err != nil || within == "." {
			return err
		}
		file, name := File{Name: filepath.Join(path, within)}, strings.ToLower(entry.Name())
		const ignore = ", or start its name with a dot to have it ignored"
		switch {
		case strings.HasPrefix(name, ".") && entry.IsDir():
			return fs.SkipDir
		case strings.HasPrefix(name, "."), entry.IsDir(),
			slices.ContainsFunc(companions, func(ending string) bool { return strings.HasSuffix(name, ending) }):
		case within != entry.Name():
			return file.errorAt(1, "move it up or away, or start its folder's name with a dot to have that ignored", "migrations are not read from subfolders")
		case !slices.Contains(extensions, filepath.Ext(name)):
			return file.errorAt(1, "rename it, move it out of the folder"+ignore, "a migration's name ends in .yaml, .yml or .json")
		case strings.HasSuffix(name, ".schema.json"):
			if _, err := read(file.Name); err == nil {
				return file.errorAt(1, "rename it"+ignore, "this is a migration, but its name is that of a JSON Schema")
			}
		default:
			paths = append(paths, file.Name)
		}
		return nil
	})
	return paths, err
}
