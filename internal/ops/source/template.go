package source

import (
	"fmt"
	"regexp"
	"strings"

	"github.com/shapeshift-sync/shapeshift/model/wire"
)

var placeholder = regexp.MustCompile(`\{([^{}]+)\}`)

// A template makes the name of a space from some columns, as in "d1:{crew}".
type template struct {
	text    string
	columns []string
	matcher *regexp.Regexp
}

func parseTemplate(text string) (*template, error) {
	if err := wire.CheckSpace(placeholder.ReplaceAllString(text, "x")); err != nil {
		return nil, refuse("--space %s cannot name a space: %v", text, err)
	}
	t := &template{text: text}
	for _, found := range placeholder.FindAllStringSubmatch(text, -1) {
		t.columns = append(t.columns, found[1])
	}
	t.matcher = regexp.MustCompile("^" + strings.ReplaceAll(regexp.QuoteMeta(t.pattern()), `\*`, "(.*?)") + "$")
	return t, nil
}

// pattern matches every space that the template can name.
func (t *template) pattern() string { return placeholder.ReplaceAllString(t.text, "*") }

func (t *template) fill(texts map[string]*string) (name string, err error) {
	name = placeholder.ReplaceAllStringFunc(t.text, func(found string) string {
		column := found[1 : len(found)-1]
		if texts[column] == nil {
			err = fmt.Errorf("%s is null, so the row has no space", column)
			return ""
		}
		return *texts[column]
	})
	if invalid := wire.CheckSpace(name); err == nil && invalid != nil {
		err = fmt.Errorf("its space would be %.80q: %w", name, invalid)
	}
	return name, err
}

// read returns the columns that give a space, or nil if none do.
func (t *template) read(space string) map[string]any {
	found := t.matcher.FindStringSubmatch(space)
	if found == nil {
		return nil
	}
	values := map[string]any{}
	for i, column := range t.columns {
		values[column] = found[i+1]
	}
	return values
}
