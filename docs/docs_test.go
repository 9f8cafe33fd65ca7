// Package docs has no code. Its tests keep the repository's Markdown from pointing at nothing, and the manual short.
package docs

import (
	"io/fs"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
)

var repository = os.DirFS("..")

var (
	codeBlock   = regexp.MustCompile("(?ms)^```.*?^```")
	codeSpan    = regexp.MustCompile("`[^`\n]*`")
	link        = regexp.MustCompile(`\]\(([^)\s]+)\)`)
	heading     = regexp.MustCompile(`(?m)^#+ (.*)$`)
	punctuation = regexp.MustCompile(`[^\pL\pN _-]`)
	// knownIssues is that section of the README, or that whole page.
	knownIssues = regexp.MustCompile(`(?ms)^## Known issues$.*?^## |\A# Known issues$.*`)
	// citation is a page that a comment or a message names.
	citation = regexp.MustCompile(`\b(?:docs|docs/reference|journal|lab|spec)/[\w-]+\.md\b`)
	// expectedFailure is how Vitest and node:test mark one.
	expectedFailure = regexp.MustCompile(`\b(?:test|it)\.fails\b|\{ todo\b|\bknownBug\(`)
)

func TestLinksLeadSomewhere(t *testing.T) {
	for _, page := range files(t, ".md") {
		for _, target := range links(t, page) {
			file, anchor, _ := strings.Cut(target, "#")
			if !exists(file) {
				t.Errorf("%s links to %s, which does not exist", page, file)
			} else if anchor != "" && path.Ext(file) == ".md" && !slices.Contains(anchors(t, file), anchor) {
				t.Errorf("%s links to %s, which has no heading #%s", page, file, anchor)
			}
		}
	}
}

func TestCodeCitesPagesThatExist(t *testing.T) {
	for _, file := range append(files(t, ".go", ".ts", ".tsx", ".js", ".mjs", ".yaml"), "Makefile") {
		for _, page := range citation.FindAllString(read(t, file), -1) {
			if !exists(page) {
				t.Errorf("%s cites %s, which does not exist", file, page)
			}
		}
	}
}

func TestTheIndexesAreComplete(t *testing.T) {
	for _, index := range []string{"docs/README.md", "journal/README.md", "journal/bugs/README.md"} {
		listed := append(links(t, index), index)
		for _, page := range files(t, ".md") {
			if path.Dir(page) == path.Dir(index) && !slices.Contains(listed, page) {
				t.Errorf("%s does not list %s", index, page)
			}
		}
	}
}

// Words are counted as `wc -w` does, with code and tables. The known issues do not count, since no bug may be left out for want of room.
const (
	maxReadmeWords = 1300
	maxGuideWords  = 45_000 // in all of docs/*.md
)

func TestTheManualIsShort(t *testing.T) {
	words := func(page string) int { return len(strings.Fields(knownIssues.ReplaceAllString(read(t, page), ""))) }
	if count := words("README.md"); count > maxReadmeWords {
		t.Errorf("the README has %d words, and may have %d", count, maxReadmeWords)
	}
	count := 0
	for _, page := range files(t, ".md") {
		if path.Dir(page) == "docs" {
			count += words(page)
		}
	}
	if count > maxGuideWords {
		t.Errorf("the guides have %d words, and may have %d: move rare cases to docs/reference", count, maxGuideWords)
	}
}

func TestTheKnownIssuesListEveryExpectedFailure(t *testing.T) {
	listed := append(links(t, "docs/known-issues.md"), links(t, "docs/reference/limits.md")...)
	for _, file := range files(t, ".go", ".js", ".mjs", ".ts", ".tsx") {
		isKnown := strings.HasSuffix(file, "known_test.go") || strings.Contains(file, ".test.") && expectedFailure.MatchString(read(t, file))
		if isScript, _ := path.Match("lab/open/*/*.mjs", file); (isKnown || isScript) && !slices.Contains(listed, file) {
			t.Errorf("neither docs/known-issues.md nor docs/reference/limits.md lists %s", file)
		}
	}
}

// files returns the repository's own files that have one of the extensions.
func files(t *testing.T, extensions ...string) (found []string) {
	err := fs.WalkDir(repository, ".", func(file string, entry fs.DirEntry, err error) error {
		if err != nil || file == "." {
			return err
		}
		name := entry.Name()
		if entry.IsDir() && (name[0] == '.' || name == "node_modules" || name == "dist" || file == "bin") {
			return fs.SkipDir
		}
		if slices.Contains(extensions, path.Ext(name)) {
			found = append(found, file)
		}
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
	return found
}

// links returns where a page's relative links lead, from the root of the repository.
func links(t *testing.T, page string) (targets []string) {
	for _, match := range link.FindAllStringSubmatch(codeSpan.ReplaceAllString(prose(t, page), ""), -1) {
		switch target := match[1]; {
		case strings.HasPrefix(target, "#"):
			targets = append(targets, page+target)
		case !strings.Contains(target, "://"):
			targets = append(targets, path.Join(path.Dir(page), target))
		}
	}
	return targets
}

// anchors returns the names that GitHub gives to a page's headings.
func anchors(t *testing.T, page string) (names []string) {
	for _, match := range heading.FindAllStringSubmatch(prose(t, page), -1) {
		words := punctuation.ReplaceAllString(strings.ToLower(match[1]), "")
		names = append(names, strings.ReplaceAll(words, " ", "-"))
	}
	return names
}

func prose(t *testing.T, page string) string { return codeBlock.ReplaceAllString(read(t, page), "") }

func read(t *testing.T, file string) string {
	data, err := fs.ReadFile(repository, file)
	if err != nil {
		t.Fatal(err)
	}
	return string(data)
}

func exists(file string) bool {
	_, err := fs.Stat(repository, file)
	return err == nil
}
