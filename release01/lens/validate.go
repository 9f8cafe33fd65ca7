package lens

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/shapeshift-sync/shapeshift/release01/schema"
	"github.com/shapeshift-sync/shapeshift/release01/value"
)

// maxQuotedRunes is how much of an offending value or name a reason repeats.
const maxQuotedRunes = 60

// Validate checks an edit against the version that wrote it, and against nothing else: neither the
// data nor any lens. Its error is an [*Error]. It allocates nothing when the edit is valid.
func (t *Translator) Validate(version uint32, ops []Op) error {
	v := t.version(version)
	switch {
	case v == nil:
		return invalid("version %d is not published", version)
	case len(ops) == 0:
		return invalid("an edit needs at least one op")
	case len(ops) > MaxOps:
		return &Error{TooLarge, fmt.Sprintf("an edit may have %d ops, and this has %d", MaxOps, len(ops))}
	}
	for i := range ops {
		op := &ops[i]
		sh := v.shapes[op.Table]
		if sh == nil || sh.Slot != op.Table {
			return invalid("op %d: version %d has no collection with slot %d", i+1, version, op.Table)
		}
		if sh, problem := sh.checkAny(op, t.catalog.Erased()); problem != "" {
			return invalid("%s %s %s at version %d: %s", op.Kind, sh.Name, quote(op.ID), version, problem)
		}
	}
	return nil
}

// checkAny returns no problem if op is valid for any table of the same records as sh. Otherwise it
// returns that of a table which has the op's first slot, if there is one.
func (sh *shape) checkAny(op *Op, erased []schema.Slot) (blamed *shape, problem string) {
	for _, sibling := range sh.siblings {
		found := sibling.checkOp(op, erased)
		if found == "" {
			return nil, ""
		} else if blamed == nil || len(op.Sets) > 0 && blamed.bySlot[op.Sets[0].Slot] == nil {
			blamed, problem = sibling, found
		}
	}
	return blamed, problem
}

// checkOp returns what is wrong with op, or "". An erased field is not required, since a device drops it from pending edits.
func (sh *shape) checkOp(op *Op, erased []schema.Slot) string {
	switch {
	case op.Kind < Create || op.Kind > Restore:
		return "there is no such op"
	case sh.Part != nil && op.Kind != Update:
		return "it is part of the records of " + sh.whole.Name + ", so it can only be updated"
	case !IsID(op.ID):
		return fmt.Sprintf("an id must be text of 1 to %d bytes", MaxIDBytes)
	case op.Kind >= Delete && len(op.Sets) > 0:
		return "only create and update can set fields"
	}
	for i, set := range op.Sets {
		f := sh.bySlot[set.Slot]
		if f == nil {
			return fmt.Sprintf("there is no field with slot %d", set.Slot)
		}
		if i > 0 && set.Slot <= op.Sets[i-1].Slot {
			return f.path + " is set twice, or out of order"
		}
		if problem := sh.checkValue(f, set.Value); problem != "" {
			return f.path + " " + problem
		}
		if err := set.Base.Check(set.Value); err != nil {
			return "the base of " + f.path + " is not a value: " + err.Error()
		}
	}
	if op.Kind == Create {
		for _, f := range sh.needed {
			if _, ok := op.find(f.id); !ok && !slices.Contains(erased, f.id) {
				return f.path + " is required"
			}
		}
	}
	return ""
}

// checkValue returns why f cannot be set to v, or "".
func (sh *shape) checkValue(f *field, v value.Raw) string {
	if err := v.Check(); err != nil {
		return "is not a value: " + err.Error()
	}
	switch {
	case v == value.Null && (f.def.Required || f.def.Default != nil || sh.isListLink(f.id)):
		return "cannot be null"
	case v == value.Null:
		return ""
	case !f.def.Type.Holds(v):
		return fmt.Sprintf("must be %s, not %s", describeType(&f.def.Type), quote(v.Decode()))
	case sh.Link != nil && f.id == sh.Link.Slot && !IsID(v.Text()):
		return "must be the id of a record of " + sh.parent.Name
	case (sh.isListOrder(f.id) || f.id == sh.Position) && !isPosition(v.Text()):
		return "must be printable ASCII, and not empty"
	}
	return ""
}

// find returns the value that op gives a slot.
func (op *Op) find(slot schema.Slot) (value.Raw, bool) {
	for i := range op.Sets {
		if op.Sets[i].Slot == slot {
			return op.Sets[i].Value, true
		}
	}
	return value.Null, false
}

// IsID reports whether a record may have an id.
func IsID(id string) bool { return id != "" && len(id) <= MaxIDBytes && utf8.ValidString(id) }

// isPosition admits only text that sorts the same as UTF-8 and as UTF-16.
func isPosition(key string) bool {
	return key != "" && !strings.ContainsFunc(key, func(r rune) bool { return r < ' ' || r > '~' })
}

func describeType(t *schema.Type) string {
	switch t.Kind {
	case schema.Enum:
		return "one of " + strings.Join(t.Values, ", ")
	case schema.Int:
		return "a whole number of at most 2^53 - 1"
	case schema.Timestamp:
		return "an RFC 3339 timestamp"
	case schema.Array:
		return "an array whose items are each " + describeType(t.Of)
	case schema.Date:
		return `a date, such as "2027-02-28"`
	case schema.Decimal:
		return `a decimal in text, such as "12.50"`
	case schema.Bytes:
		return "base 64 text, with padding"
	case schema.File:
		return "the reference of a file, as an upload returns it"
	case schema.Map:
		return "an object whose values are each " + describeType(t.Of)
	case schema.Object:
		return "an object with the declared fields"
	}
	return "a " + string(t.Kind)
}

// quote shows the start of a value, so that a reason stays small whatever the edit held.
func quote(v any) string {
	text, err := json.Marshal(v)
	if err != nil {
		return "that"
	}
	if runes := []rune(string(text)); len(runes) > maxQuotedRunes {
		return string(runes[:maxQuotedRunes]) + "..."
	}
	return string(text)
}
