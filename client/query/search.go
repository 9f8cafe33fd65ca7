package query

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/shapeshift-sync/shapeshift/client/internal/letters"
	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// A search is a condition on one more column, which has a record's terms, each after a blank. So it runs over the same index as its
// query, in that query's order, and stops once its page is full. A word that is rare costs a pass over the index, and decodes no record.

// termsMark begins the path of such a column, and follows each of its fields but the last. No field has it in its name.
const termsMark = " "

// searchedBy returns the fields whose terms a column has, or nil if it is an ordinary one.
func searchedBy(path string) []string {
	if fields, ok := strings.CutPrefix(path, termsMark+termsMark); ok {
		return strings.Split(fields, termsMark)
	}
	return nil
}

// search returns nothing for a text with no words, which every record has.
func (c *collection) search(text string, fields []string) ([]*condition, error) {
	for _, path := range fields {
		if t, err := c.typeAt(path); err != nil {
			return nil, err
		} else if !hasText(t) && t.Kind != schema.Int {
			return nil, fmt.Errorf("%q has no text to search", path)
		}
	}
	if len(fields) == 0 {
		fields = c.usualTexts()
	}
	var starts []string
	for _, word := range letters.Words(text) {
		key := textKey(tagText, " "+word)
		starts = append(starts, key[1:len(key)-1])
	}
	if len(starts) == 0 {
		return nil, nil
	} else if len(fields) == 0 {
		return []*condition{{}}, nil // it has no branch that could hold
	}
	hasAll := func(key string) bool {
		return !slices.ContainsFunc(starts, func(start string) bool { return !strings.Contains(key, start) })
	}
	return []*condition{{path: termsMark + termsMark + strings.Join(slices.Compact(slices.Sorted(slices.Values(fields))), termsMark), holds: hasAll}}, nil
}

// usualTexts leaves out lists that show as lists, and the ids and positions that tie records together.
func (c *collection) usualTexts() []string {
	texts := maps.Clone(c.types)
	maps.DeleteFunc(texts, func(path string, t *schema.Type) bool { return !hasText(t) || c.isID(path) || path == c.parent })
	if t := c.table; t != nil {
		delete(texts, t.PathOf(t.Position))
		for _, ref := range t.Refs {
			delete(texts, t.PathOf(ref.Slot))
		}
		if t.Link != nil {
			delete(texts, t.PathOf(t.Link.Slot))
		}
		for _, list := range c.t.Catalog().Version(c.version).ListsOf(t) {
			if list.List.Form == "" {
				delete(texts, list.List.Path)
			}
		}
	}
	return slices.Collect(maps.Keys(texts))
}

func hasText(t *schema.Type) bool {
	if t.Kind == schema.Array || t.Kind == schema.Map {
		return hasText(t.Of)
	}
	return t.Kind == schema.String || t.Kind == schema.Enum || t.Kind == schema.JSON ||
		slices.ContainsFunc(slices.Collect(maps.Values(t.Fields)), func(inner schema.Type) bool { return hasText(&inner) })
}

// termsOf returns the value of a column, given the function that reads its fields.
func (c *collection) termsOf(fields []string, read func(path string) any) string {
	terms := []string{""}
	for _, path := range fields {
		v := read(path)
		if number, ok := v.(float64); ok && c.types[path].Kind == schema.Int {
			terms = letters.AppendTerms(terms, strconv.FormatFloat(number, 'f', -1, 64))
		}
		terms = appendTerms(terms, c.types[path], v)
	}
	slices.Sort(terms)
	return strings.Join(slices.Compact(terms), " ")
}

func appendTerms(terms []string, t *schema.Type, v any) []string {
	inner := t.Of
	if t.Kind == schema.JSON {
		inner = t
	}
	switch v := v.(type) {
	case string:
		if hasText(t) {
			return letters.AppendTerms(terms, v)
		}
	case []any:
		for i := 0; i < len(v) && inner != nil; i++ {
			terms = appendTerms(terms, inner, v[i])
		}
	case map[string]any:
		for name, member := range v {
			if field, ok := t.Fields[name]; ok {
				terms = appendTerms(terms, &field, member)
			} else if isEntryID := t == anything && name == "id"; inner != nil && !isEntryID {
				terms = appendTerms(terms, inner, member)
			}
		}
	}
	return terms
}
