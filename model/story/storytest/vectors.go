// Package storytest makes scripts for tests: those of the specification and the cookbook, and random ones.
//
// The answers in a vector were worked out from the specification. Those in a [Random] script are what the Go implementation gives.
package storytest

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"

	"go.yaml.in/yaml/v3"

	"github.com/shapeshift-sync/shapeshift/model/schema/migration"
	"github.com/shapeshift-sync/shapeshift/model/story"
)

// Vectors compiles every story in spec/vectors/lenses and in the cookbook, under the root of the
// repository.
func Vectors(root string) (scripts []story.Script, err error) {
	paths, _ := filepath.Glob(filepath.Join(root, "spec", "vectors", "lenses", "*.yaml"))
	for _, path := range append(paths, filepath.Join(root, "docs", "reference", "cookbook.md")) {
		more, err := compileFile(root, path)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
		scripts = append(scripts, more...)
	}
	return scripts, nil
}

func compileFile(root, path string) (scripts []story.Script, err error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	if filepath.Ext(path) == ".md" {
		data = yamlBlocks(data)
	}
	decoder := yaml.NewDecoder(bytes.NewReader(data))
	decoder.KnownFields(true)
	for {
		var g story.Group
		if err := decoder.Decode(&g); errors.Is(err, io.EOF) {
			return scripts, nil
		} else if err != nil {
			return nil, err
		}
		g.About = strings.TrimSuffix(filepath.Base(path), filepath.Ext(path)) + ": " + g.About
		more, err := g.Compile(func(path string) ([]migration.File, error) { return migration.Load(filepath.Join(root, path)) })
		if err != nil {
			return nil, err
		}
		scripts = append(scripts, more...)
	}
}

// yamlBlocks turns a Markdown page into a stream of its YAML blocks, each on the lines where it was.
func yamlBlocks(page []byte) (stream []byte) {
	inside := false
	for line := range bytes.Lines(page) {
		switch opens := string(line) == "```yaml\n"; {
		case opens:
			inside, line = true, []byte("---\n")
		case !inside || bytes.HasPrefix(line, []byte("```")):
			inside, line = false, []byte("\n")
		}
		stream = append(stream, line...)
	}
	return stream
}
