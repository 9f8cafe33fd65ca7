package importer

import (
	"cmp"
	"encoding/json"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"golang.org/x/text/unicode/norm"

	"github.com/shapeshift-sync/shapeshift/model/schema"
)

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

var booleans = map[string]bool{"true": true, "t": true, "yes": true, "y": true, "1": true, "false": false, "f": false, "no": false, "n": false, "0": false}

var (
	// usualNulls are what databases, spreadsheets and data frames write for no value, in lower case.
	usualNulls = []string{"", "null", `\n`, "na", "n/a", "#n/a", "<na>", "nan", "nat", "none", "nil", "-"}
	// databaseNulls are seldom meant as text.
	databaseNulls = []string{"NULL", "null", `\N`}
	midnight      = regexp.MustCompile(`T00:00:00(\.0+)?(Z|[-+]00:00)?$`)
	// rounded matches a long number that a spreadsheet has cut to a few digits.
	rounded = regexp.MustCompile(`^\d[.,]\d{1,5}E\+[1-9]\d$`)
	// roundedID matches any long number in that notation, which nobody chooses for an id.
	roundedID = regexp.MustCompile(`^\d([.,]\d+)?[Ee]\+[1-9]\d$`)
	// failedFormula matches what a spreadsheet shows in a cell that it cannot work out.
	failedFormula = regexp.MustCompile(`^#(N/A|NAME\?|(REF|VALUE|NUM|NULL|DIV/0)!)$`)
	// startOfJSON matches the start of an object, an array or a string.
	startOfJSON = regexp.MustCompile(`^[{["]`)
)

// A target is what a column fills, and how its values are spelled.
type target struct {
	// Column has no path if nothing is filled.
	schema.Column
	isID, ignored, isList, hasOwnNulls bool
	// slot is nil for a list, or an object.
	slot *schema.SlotDef
	// way is that of the field's convention, if it is known.
	way string
}

// holdsText reports whether any text could be a value of the field.
func (t *target) holdsText() bool {
	return t.Path == "" || slices.Contains([]schema.Kind{schema.String, schema.Bytes, schema.JSON}, t.Kind) && !t.isList
}

// choice returns the value of an enum that a text names, in any case.
func (t *target) choice(text string) (string, bool) {
	if t.slot == nil || slices.Contains(t.slot.Type.Values, text) {
		return text, t.slot != nil
	}
	same := slices.DeleteFunc(slices.Clone(t.slot.Type.Values), func(v string) bool { return !strings.EqualFold(plainText(v), plainText(text)) })
	if len(same) != 1 {
		return text, false
	}
	return same[0], true
}

// plainText composes a text's accents, and leaves one plain space between its words.
func plainText(text string) string { return strings.Join(strings.Fields(norm.NFC.String(text)), " ") }

func isUsualNull(text string) bool {
	return slices.Contains(usualNulls, strings.ToLower(strings.TrimSpace(text)))
}

// isNull reports whether v stands for no value. In a file the usual words do, wherever they could not be a value.
func (im *Import) isNull(t *target, v any) bool {
	text, isText := textOf(v)
	if !isText || slices.Contains(im.Nulls, strings.TrimSpace(text)) && strings.TrimSpace(text) != "" {
		return v == nil || isText
	} else if t.holdsText() || !isUsualNull(text) || t.hasOwnNulls && strings.TrimSpace(text) != "" {
		return false
	}
	_, chosen := t.choice(text)
	return !chosen
}

// convert returns a value as its field holds it. What it has no rule for is left for validation to refuse.
func (im *Import) convert(t *target, v any) (any, error) {
	text, isText := textOf(v)
	_, isCell := v.(cell)
	switch trimmed := strings.TrimSpace(text); {
	case slices.Contains([]schema.Kind{schema.JSON, schema.Array, schema.Map, schema.Object}, t.Kind) || !isText:
		if isCell && t.Kind == schema.JSON && !json.Valid([]byte(text)) && !startOfJSON.MatchString(trimmed) {
			return text, nil
		} else if isCell {
			var err error
			if v, err = decodeJSON([]byte(text)); err != nil {
				return nil, fmt.Errorf("%.60q: %w", text, err)
			}
		}
		return parseNumbers(v)
	case conventionOf(t.Kind) != nil:
		return im.convertSpelled(t, v, trimmed)
	case t.Kind == schema.Bool:
		b, ok := booleans[strings.ToLower(trimmed)]
		if !ok {
			return nil, fmt.Errorf("%.60q is neither true nor false", text)
		}
		return b, nil
	case t.Kind == schema.Enum:
		text, _ = t.choice(text)
	}
	return text, nil
}

// convertSpelled converts a number or a date.
func (im *Import) convertSpelled(t *target, v any, text string) (any, error) {
	c, plain := conventionOf(t.Kind), ""
	_, isNumber := v.(json.Number)
	if isNumber && c == decimalMarks {
		plain = text
	} else if t.way != "" {
		plain = c.read(text, t.way)
	} else if both := c.readings(text); both[0] != both[1] && both[0] != "" && both[1] != "" {
		return nil, c.doubt(text)
	} else {
		plain = cmp.Or(both[0], both[1])
	}
	switch {
	case plain == "" && c == decimalMarks:
		return nil, fmt.Errorf("%.60q is not a number", text)
	case plain == "":
		return nil, fmt.Errorf("%.60q is not a date that exists, with a year of four digits, such as 2027-02-28 or 2027-02-28 09:30", text)
	case t.Kind == schema.Timestamp:
		return withZone(plain, im.Zone)
	case t.Kind == schema.Date:
		return midnight.ReplaceAllString(plain, ""), nil
	case t.Kind == schema.Decimal:
		return plain, nil
	case t.Kind == schema.Int && !isNumber && rounded.MatchString(text):
		return nil, errRounded(text)
	}
	return parseNumber(plain)
}

func errRounded(text string) error {
	return fmt.Errorf("%s has been rounded by a spreadsheet: format its column as text, and take the digits from the original", text)
}
