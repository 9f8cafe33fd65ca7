package schema

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/shapeshift-sync/shapeshift/release01/expr"
	"github.com/shapeshift-sync/shapeshift/release01/value"
)

// Limits on names and types.
const (
	MaxNameBytes  = 128
	MaxEnumValues = 1024
	// MaxNesting is how many names a path may have, and how deep a type may go.
	MaxNesting = 16
)

// Holds reports whether r, which must have passed [value.Raw.Check], is a value of type t. No type
// holds null: whether a slot may be null is for its [SlotDef] to say. It allocates nothing.
func (t Type) Holds(r value.Raw) bool {
	switch tag := r.Tag(); t.Kind {
	case String:
		return tag == value.TagString
	case Int:
		return tag == value.TagUint || tag == value.TagNegative
	case Number:
		return tag == value.TagUint || tag == value.TagNegative || tag == value.TagFloat
	case Bool:
		return tag == value.TagFalse || tag == value.TagTrue
	case Timestamp:
		return tag == value.TagString && expr.ValidTimestamp(r.Text())
	case Date:
		return tag == value.TagString && expr.ValidDate(r.Text())
	case Decimal:
		return tag == value.TagString && expr.ValidDecimal(r.Text())
	case Bytes:
		return tag == value.TagString && expr.ValidBytes(r.Text())
	case File:
		_, isRef := ParseFileRef(r.Text())
		return tag == value.TagString && (isRef || r.Text() == "")
	case Map:
		return tag == value.TagObject && t.Of.holdsItems(r)
	case Enum:
		return tag == value.TagString && slices.Contains(t.Values, r.Text())
	case JSON:
		return tag != value.TagNull
	case Array:
		return tag == value.TagArray && t.Of.holdsItems(r)
	case Object:
		return tag == value.TagObject && t.holdsFields(r)
	}
	return false
}

func (t Type) holdsItems(array value.Raw) bool {
	if t.Kind == JSON {
		return true
	}
	for _, item := range array.Items {
		if !t.Holds(item) {
			return false
		}
	}
	return true
}

func (t Type) holdsFields(object value.Raw) bool {
	for name, item := range object.Items {
		if field, ok := t.Fields[name]; !ok || item != value.Null && !field.Holds(item) {
			return false
		}
	}
	return true
}

// Zero returns what a required field of type t shows when it has neither a value nor a default.
func (t Type) Zero() any {
	switch t.Kind {
	case String, Bytes, File:
		return ""
	case Date:
		return "1970-01-01"
	case Decimal:
		return "0"
	case Int, Number:
		return 0.0
	case Bool:
		return false
	case Timestamp:
		return "1970-01-01T00:00:00Z"
	case Enum:
		return t.Values[0]
	case Array:
		return []any{}
	}
	return map[string]any{}
}

// String describes t for people.
func (t Type) String() string {
	switch {
	case t.Kind == Enum:
		return "enum(" + strings.Join(t.Values, ", ") + ")"
	case t.Of != nil:
		return string(t.Kind) + " of " + t.Of.String()
	}
	return string(t.Kind)
}

// Equal reports whether t and u hold the same values.
func (t Type) Equal(u Type) bool {
	return t.Kind == u.Kind && t.Keyed == u.Keyed &&
		slices.Equal(slices.Sorted(slices.Values(t.Values)), slices.Sorted(slices.Values(u.Values))) &&
		(t.Of == u.Of || t.Of != nil && u.Of != nil && t.Of.Equal(*u.Of)) &&
		maps.EqualFunc(t.Fields, u.Fields, Type.Equal)
}

func (t Type) check(depth int) error {
	if depth > MaxNesting {
		return fmt.Errorf("a type may be at most %d deep", MaxNesting)
	}
	if (t.Kind == Enum) != (len(t.Values) > 0) || (t.Kind == Array || t.Kind == Map) != (t.Of != nil) ||
		(t.Kind == Object) != (len(t.Fields) > 0) || t.Keyed && (t.Kind != Array || t.Of.Fields["id"].Kind != String) {
		return fmt.Errorf("malformed type of kind %q", t.Kind)
	}
	switch t.Kind {
	case String, Int, Number, Bool, Timestamp, Date, Decimal, Bytes, File, JSON:
		return nil
	case Enum:
		if len(t.Values) > MaxEnumValues || hasDuplicates(t.Values) || !allText(t.Values) {
			return fmt.Errorf("an enum has at most %d values, all different", MaxEnumValues)
		}
		return nil
	case Array, Map:
		return t.Of.check(depth + 1)
	case Object:
		if depth == 0 {
			return errors.New("only an array or a map holds objects")
		}
		for _, name := range slices.Sorted(maps.Keys(t.Fields)) {
			if err := errors.Join(CheckName(name), t.Fields[name].check(depth+1)); err != nil {
				return err
			}
		}
		return nil
	}
	return fmt.Errorf("unknown type %q", t.Kind)
}

// CheckName returns an error unless name can name a collection, or be one part of a path.
func CheckName(name string) error {
	if name == "" || len(name) > MaxNameBytes {
		return fmt.Errorf("a name has from 1 to %d bytes", MaxNameBytes)
	}
	if name == "__proto__" { // assigning to it changes a JavaScript object's prototype
		return fmt.Errorf("%q is reserved", name)
	}
	for i, r := range name {
		// Whatever is beyond ASCII counts as a letter, so that nodes built with different
		// versions of Unicode agree on whether an entry applies.
		letter := r == '_' || r > unicode.MaxASCII && r != utf8.RuneError || unicode.IsLetter(r)
		if !letter && (i == 0 || r != '-' && !unicode.IsDigit(r)) {
			return fmt.Errorf("%q is not a name: use letters, digits, _ and -, starting with a letter or _", name)
		}
	}
	return nil
}

// CheckPath returns an error unless path can be that of a field or list within a record.
func CheckPath(path string) error {
	names := strings.Split(path, ".")
	if len(names) > MaxNesting {
		return fmt.Errorf("a path has at most %d names", MaxNesting)
	}
	if names[0] == "id" {
		return errors.New(`"id" is reserved: every record has one already`)
	}
	for _, name := range names {
		if err := CheckName(name); err != nil {
			return err
		}
	}
	return nil
}

func hasDuplicates[T comparable](items []T) bool {
	seen := make(map[T]bool, len(items))
	for _, item := range items {
		seen[item] = true
	}
	return len(seen) < len(items)
}

func allText(texts []string) bool {
	return !slices.ContainsFunc(texts, func(s string) bool { return !utf8.ValidString(s) })
}
