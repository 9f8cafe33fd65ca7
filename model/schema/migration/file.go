// Package migration compiles migration files into the versions of package schema, and turns an
// operator's commands into catalog entries. spec/migrations.md defines the format.
//
// A file's steps run in order on a copy of the parent's shape. The slots that they introduce are
// then numbered by name, so a version depends on what its file means and not on how it is laid
// out: a server and an app's build agree on every slot without talking to each other.
//
// Nothing here changes a catalog. Each command returns an entry that [schema.Catalog.Apply] is
// known to take, or says that there is nothing to do, or returns an [*Error].
package migration

import (
	"cmp"
	"fmt"
	"io"
	"os"
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// Limits on one file.
const (
	MaxFileBytes = 1 << 19 // before and after its aliases are expanded
	MaxDepth     = 64      // of mappings and sequences
	MaxSteps     = 1024
	// MaxExampleLines is how many lines the examples may have in all.
	MaxExampleLines = 256
	// MaxVisits is how many fields the steps may search in all. Without it, a short file that
	// renames a wide object back and forth would run for a minute.
	MaxVisits = 1 << 24
)

// A File is a migration whose outline is well-formed. Its steps are checked when it is compiled,
// since what they mean depends on the parent.
type File struct {
	Name        string
	Source      string
	Version     uint32
	Parent      uint32 // Version-1 unless the file says otherwise
	Description string
	Examples    []Example

	// The lines to blame for a wrong version and a wrong parent.
	versionLine, parentLine int
	steps                   []*node
}

// An Example is a story that must be true of a version: see package story.
type Example struct {
	Name  string
	Lines []Line
}

// A Line is one line of an example, as JSON would hold it, and its number in the file.
type Line struct {
	Number int
	Value  any
}

// Parse reads a migration in YAML or JSON. The name is for error messages.
func Parse(name string, data []byte) (f File, err error) {
	defer catch(&err, name)
	root := parseDocument(data)
	root.allow("version", "parent", "description", "steps", "examples", "$schema")

	version := root.need("version: 2", "version")
	f = File{Name: name, Source: string(data), Version: version.number(1), versionLine: version.line}
	f.Parent, f.parentLine = f.Version-1, version.line
	if parent := root.get("parent"); parent != nil {
		f.Parent, f.parentLine = parent.number(0), parent.line
		if f.Parent >= f.Version {
			parent.fail("name the version that this one follows", "a version's parent must be older than it")
		}
	}
	if description := root.get("description"); description != nil {
		f.Description = description.string()
	}
	f.steps = parseSteps(root)
	if examples := root.get("examples"); examples != nil {
		f.Examples = parseExamples(examples)
	}
	return f, nil
}

func parseExamples(n *node) (examples []Example) {
	if n.kind != mapping {
		n.fail("give each a name and then its lines, as in `hours: [v1 creates jobs: {hours: 2}, v2 reads: {minutes: 120}]`",
			"the examples are not a mapping")
	}
	count := 0
	for name, lines := range n.pairs {
		example := Example{Name: name.text}
		for _, line := range lines.expect(sequence).items {
			if count++; count > MaxExampleLines {
				line.fail("keep the most telling ones", "a file's examples have at most %d lines", MaxExampleLines)
			}
			example.Lines = append(example.Lines, Line{line.line, line.json()})
		}
		examples = append(examples, example)
	}
	return examples
}

// parseSteps allows "steps:" with nothing after it, which is how a new file starts.
func parseSteps(root *node) []*node {
	if root.get("steps") == nil && root.mentions("steps") {
		return nil
	}
	steps := root.need("steps: [{add: notes.title, type: string}]", "steps").expect(sequence)
	if len(steps.items) > MaxSteps {
		steps.fail("spread them over several versions", "a migration has at most %d steps", MaxSteps)
	}
	return steps.items
}

// Load reads one file, or every .yaml, .yml and .json file in a directory, oldest version first.
// It fails if the directory has anything else that may have been meant as a migration.
func Load(path string) ([]File, error) {
	paths, err := list(path)
	if err != nil {
		return nil, err
	}
	files := make([]File, len(paths))
	for i, path := range paths {
		if files[i], err = read(path); err != nil {
			return nil, err
		}
	}
	return inOrder(files)
}

func read(path string) (File, error) {
	data, err := readBounded(path)
	if err != nil {
		return File{}, err
	}
	return Parse(path, data)
}

// readBounded reads no more of a file than it takes to tell that it is too large.
func readBounded(path string) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return io.ReadAll(io.LimitReader(file, MaxFileBytes+1))
}

// inOrder returns the files sorted by version, or an error if two have the same one.
func inOrder(files []File) ([]File, error) {
	files = slices.SortedStableFunc(slices.Values(files), func(a, b File) int {
		return cmp.Compare(a.Version, b.Version)
	})
	for i := 1; i < len(files); i++ {
		if f := files[i]; f.Version == files[i-1].Version {
			return nil, f.errorAt(f.versionLine, "keep one file for each version",
				"version %d is also in %s", f.Version, files[i-1].Name)
		}
	}
	return files, nil
}

// Catalog returns the catalog that publishing these files and directories would make from nothing.
func Catalog(paths ...string) (*schema.Catalog, error) {
	var files []File
	for _, path := range paths {
		loaded, err := Load(path)
		if err != nil {
			return nil, err
		}
		files = append(files, loaded...)
	}
	_, c, err := Plan(schema.NewCatalog(), files)
	return c, err
}

func (f File) errorAt(line int, fix, format string, args ...any) error {
	return &Error{File: f.Name, Line: line, Problem: fmt.Sprintf(format, args...), Fix: fix}
}
