package source

import (
	"fmt"
	"maps"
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

// canName reports whether some row could give a space.
func (t *template) canName(space string) bool { return t.matcher.MatchString(space) }

// readings returns each set of columns that gives a space. There are several if a column could have what separates it from the next.
func (t *template) readings(space string) (all []map[string]*string) {
	between := placeholder.Split(t.text, -1)
	var read func(at int, rest string, texts map[string]*string)
	read = func(at int, rest string, texts map[string]*string) {
		rest, isThere := strings.CutPrefix(rest, between[at])
		if !isThere || at == len(t.columns) {
			if filled, _ := t.fill(texts); isThere && filled == space {
				all = append(all, maps.Clone(texts))
			}
			return
		}
		for end := 0; end <= len(rest) && len(all) < maxReadings; end++ {
			texts[t.columns[at]] = new(rest[:end])
			read(at+1, rest[end:], texts)
		}
	}
	read(0, space, map[string]*string{})
	return all
}

// maxReadings bounds the work for a template whose columns have nothing between them.
const maxReadings = 10_000

// read returns the columns that give a space. Of several ways it takes the one that shares the most columns with one of some rows.
func (t *template) read(space string, rows ...map[string]*string) (best map[string]*string, _ error) {
	most, isTied := -1, false
	for _, texts := range t.readings(space) {
		shared := 0
		for _, row := range rows {
			shared = max(shared, countShared(texts, row))
		}
		if shared > most {
			best, most, isTied = texts, shared, false
		} else if shared == most && countShared(texts, best) < len(best) {
			isTied = true
		}
	}
	if best == nil {
		return nil, fmt.Errorf("its record is in %s, which --space %s cannot name. Move it back, or delete the row", space, t.text)
	} else if isTied {
		return nil, fmt.Errorf("its record is in %s, which --space %s can name in several ways. Give some row that space", space, t.text)
	}
	return best, nil
}

func countShared(texts, row map[string]*string) (count int) {
	for name, text := range texts {
		if row[name] != nil && *row[name] == *text {
			count++
		}
	}
	return count
}
