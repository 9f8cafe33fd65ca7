package importer

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/shapeshift-sync/shapeshift/model/expr"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/value"
)

var notInName = regexp.MustCompile(`[^\pL\pN_-]+`)

// fieldName makes a name of a column's heading: "Due date" becomes due_date.
func fieldName(column string) string {
	if schema.CheckName(column) == nil {
		return column
	}
	name := strings.ToLower(strings.Trim(notInName.ReplaceAllString(column, "_"), "_"))
	if schema.CheckName(name) != nil {
		return "_" + name
	}
	return name
}

// fieldFor returns the field that a column fills, or else one of kind Object if the column holds several.
func fieldFor(fields []schema.Column, column string) (schema.Column, bool) {
	for _, matches := range []func(schema.Column) bool{
		func(f schema.Column) bool { return f.Path == column },
		func(f schema.Column) bool { return strings.EqualFold(f.FlatName(), fieldName(column)) },
	} {
		if i := slices.IndexFunc(fields, matches); i >= 0 {
			return fields[i], true
		}
	}
	holds := func(f schema.Column) bool { return strings.HasPrefix(f.Path, column+".") }
	return schema.Column{Path: column, Kind: schema.Object}, slices.ContainsFunc(fields, holds)
}

// textOf returns a value that can be read as text.
func textOf(v any) (string, bool) {
	switch v := v.(type) {
	case cell:
		return string(v), true
	case json.Number:
		return string(v), true
	case string:
		return v, true
	}
	return "", false
}

var fraction = regexp.MustCompile(`[.,]\d+`)

var booleans = map[string]bool{"true": true, "t": true, "yes": true, "y": true, "1": true, "false": false, "f": false, "no": false, "n": false, "0": false}

// convert returns a value as a field of this kind holds it. What it has no rule for is left for validation to refuse.
func convert(v any, kind schema.Kind) (any, error) {
	text, isText := textOf(v)
	_, isCell := v.(cell)
	switch trimmed := strings.TrimSpace(text); {
	case slices.Contains([]schema.Kind{schema.JSON, schema.Array, schema.Map, schema.Object}, kind) || !isText:
		if isCell && kind == schema.JSON && !json.Valid([]byte(text)) {
			return text, nil
		} else if isCell {
			var err error
			if v, err = decodeJSON([]byte(text)); err != nil {
				return nil, fmt.Errorf("%.60q: %w", text, err)
			}
		}
		return parseNumbers(v)
	case kind == schema.Int || kind == schema.Number:
		return parseNumber(trimmed)
	case kind == schema.Bool:
		b, ok := booleans[strings.ToLower(trimmed)]
		if !ok {
			return nil, fmt.Errorf("%.60q is neither true nor false", text)
		}
		return b, nil
	case kind == schema.Timestamp && !expr.ValidTimestamp(text):
		for _, zone := range []string{"Z07:00", "Z07", ""} { // as databases write them; with no zone, UTC
			if t, err := time.Parse("2006-01-02T15:04:05"+zone, strings.Replace(trimmed, " ", "T", 1)); err == nil {
				digits := strings.TrimRight("."+strings.TrimLeft(fraction.FindString(trimmed), ".,"), ".0") // t holds only nine
				return t.Format("2006-01-02T15:04:05") + digits + t.Format("Z07:00"), nil
			}
		}
	}
	return text, nil
}

// guesses are the kinds that a proposal tries, the narrowest first.
var guesses = []schema.Kind{schema.Bool, schema.Int, schema.Number, schema.Decimal, schema.Date, schema.Timestamp, schema.String, schema.JSON}

// suits reports whether a field of this kind would keep all of a value. So a postcode of 01234 is not a number.
func suits(kind schema.Kind, v any) bool {
	text, isText := textOf(v)
	_, isString := v.(string)
	_, isNumber := v.(json.Number)
	n, err := parseNumber(text)
	exact := err == nil && !isString && expr.ValidDecimal(text) && strconv.FormatFloat(n, 'f', -1, 64) == text
	switch kind {
	case schema.Bool:
		return v == true || v == false || !isString && (strings.EqualFold(text, "true") || strings.EqualFold(text, "false"))
	case schema.Int:
		return exact && n == math.Trunc(n) && math.Abs(n) <= value.MaxSafeInt
	case schema.Number:
		return exact || isNumber && err == nil && math.Abs(n) <= value.MaxSafeInt
	case schema.Decimal:
		return !isString && expr.ValidDecimal(text)
	case schema.Date:
		return expr.ValidDate(text)
	case schema.Timestamp:
		converted, _ := convert(text, kind)
		return expr.ValidTimestamp(converted.(string))
	case schema.String, schema.Bytes:
		return isText
	}
	return true
}

// Propose returns a first migration, whose one collection can hold every row of a source.
func (im *Import) Propose(source Source) (string, error) {
	var names []string
	possible, filled := map[string][]schema.Kind{}, map[string]bool{}
	meet := func(c Column) {
		if possible[c.Name] == nil {
			if names, possible[c.Name] = append(names, c.Name), slices.Clone(guesses); c.Kind != "" {
				possible[c.Name], filled[c.Name] = []schema.Kind{c.Kind, schema.Decimal, schema.String, schema.JSON}, true
			}
		}
	}
	for row, err := range source {
		if err != nil {
			return "", err
		}
		for _, c := range row.Columns {
			meet(c)
		}
		for _, name := range slices.Sorted(maps.Keys(row.Values)) {
			if meet(Column{Name: name}); row.Values[name] != nil {
				filled[name] = true
				possible[name] = slices.DeleteFunc(possible[name], func(kind schema.Kind) bool { return !suits(kind, row.Values[name]) })
			}
		}
	}
	var fields strings.Builder
	for _, name := range names {
		if kind := possible[name][0]; !im.isKey(name) && im.Rename[name] != Ignore {
			if !filled[name] {
				kind = schema.String
			}
			fmt.Fprintf(&fields, "      %s: %s\n", plainYAML(fieldName(cmp.Or(im.Rename[name], name))), kind)
		}
	}
	if fields.Len() == 0 {
		return "", fmt.Errorf("the source has no rows, or no columns to make fields of")
	}
	return fmt.Sprintf("# Proposed from the rows to import. Check each type before you publish it.\n"+
		"version: 1\nsteps:\n  - create: %s\n    fields:\n%s", plainYAML(im.Collection), &fields), nil
}

// plainYAML quotes a name that YAML would read as something else.
func plainYAML(name string) string {
	if slices.Contains([]string{"null", "true", "false"}, strings.ToLower(name)) {
		return strconv.Quote(name)
	}
	return name
}
