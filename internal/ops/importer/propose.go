package importer

import (
	"cmp"
	"encoding/json"
	"errors"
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

// guesses are the kinds that a proposal tries, the narrowest first.
var guesses = []schema.Kind{schema.Bool, schema.Int, schema.Number, schema.Decimal, schema.Date, schema.Timestamp, schema.String, schema.JSON}

// codeLike matches digits that are more than a number: a postcode of 01234, or a telephone number.
var codeLike = regexp.MustCompile(`^[-+]?0\d|^[+(]|-$|^\d+( \d+)+$|[.,]$|^\d+(\.\d+){2,}$`)

// suits reports whether a field of this kind would keep all of a value.
func suits(kind schema.Kind, v any) bool {
	text, isText := textOf(v)
	_, isString := v.(string)
	_, isNumber := v.(json.Number)
	trimmed, plain := strings.TrimSpace(text), text
	if !isString && !isNumber && isText && isUsualNull(text) {
		return true
	} else if c := conventionOf(kind); c == dateOrders && !isDigits(trimmed) {
		both := c.readings(trimmed)
		plain = cmp.Or(both[0], both[1])
	} else if c == decimalMarks && !isNumber && !codeLike.MatchString(trimmed) {
		both := c.readings(trimmed)
		plain = slices.MaxFunc(both[:], func(a, b string) int { return len(a) - len(b) }) // the one with a fraction, if either has
	}
	n, err := parseNumber(plain)
	exact := err == nil && !isString && expr.ValidDecimal(plain) && strconv.FormatFloat(n, 'f', -1, 64) == plain
	switch kind {
	case schema.Bool:
		return v == true || v == false || !isString && (strings.EqualFold(trimmed, "true") || strings.EqualFold(trimmed, "false"))
	case schema.Int:
		return exact && n == math.Trunc(n) && math.Abs(n) <= value.MaxSafeInt
	case schema.Number:
		return exact || isNumber && err == nil && math.Abs(n) <= value.MaxSafeInt
	case schema.Decimal:
		return !isString && expr.ValidDecimal(plain)
	case schema.Date:
		return expr.ValidDate(plain)
	case schema.Timestamp:
		return len(plain) > len(time.DateOnly) && (expr.ValidTimestamp(plain) || expr.ValidTimestamp(plain+"Z"))
	case schema.String, schema.Bytes:
		return isText
	}
	return true
}

// Propose returns a first migration, whose one collection can hold every row of a source.
func (im *Import) Propose(source Source) (string, error) {
	var names []string
	columns, possible, filled := im.newColumns(nil), map[string][]schema.Kind{}, map[string]bool{}
	meet := func(c Column) {
		if possible[c.Name] == nil {
			if names, possible[c.Name] = append(names, c.Name), slices.Clone(guesses); c.Kind != "" {
				possible[c.Name], filled[c.Name] = []schema.Kind{c.Kind, schema.Decimal, schema.String, schema.JSON}, true
			}
		}
	}
	err := source.read(nil, func(row Row) bool {
		columns.meet(row)
		for _, c := range row.Columns {
			if !c.unheaded {
				meet(c)
			}
		}
		for _, name := range slices.Sorted(maps.Keys(row.Values)) {
			v := row.Values[name]
			if meet(Column{Name: name}); !im.isNull(&target{}, v) {
				text, isCell := v.(cell)
				filled[name] = filled[name] || !isCell || !isUsualNull(string(text))
				possible[name] = slices.DeleteFunc(possible[name], func(kind schema.Kind) bool { return !suits(kind, v) })
			}
		}
		return true
	})
	if err = cmp.Or(err, columns.checkFlags()); err != nil {
		return "", err
	}
	var fields strings.Builder
	filler := map[string]string{} // by field
	for _, name := range names {
		field, kind := columns.renamed(name), possible[name][0]
		if field == Ignore || columns.isKey(name) {
			continue
		} else if field == "" && columns.unheaded[name] {
			return "", errUnheaded(name)
		} else if !filled[name] {
			kind = schema.String
		}
		if field = fieldName(cmp.Or(field, name)); filler[field] != "" {
			return "", fmt.Errorf("the columns %q and %q would both be the field %s: give --map '%[2]s=FIELD' or --ignore '%[2]s'", filler[field], name, field)
		}
		filler[field] = name
		fmt.Fprintf(&fields, "      %s: %s\n", plainYAML(field), kind)
	}
	if fields.Len() == 0 {
		return "", errors.New("the source has no rows, or no columns to make fields of")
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
