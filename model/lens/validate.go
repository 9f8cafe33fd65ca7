package lens

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/shapeshift-sync/shapeshift/model/items"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/value"
)

// maxQuotedRunes is how much of an offending value or name a reason repeats.
const maxQuotedRunes = 60

// Validate checks an edit against the version that wrote it, and against nothing else: neither the
// data nor any lens. Its error is an [*Error].
func (t *Translator) Validate(version uint32, ops []Op) error {
	v := t.version(version)
	switch {
	case v == nil:
		return Invalidf("version %d is not published", version)
	case len(ops) == 0:
		return Invalidf("an edit needs at least one op")
	case len(ops) > MaxOps:
		return &Error{TooLarge, fmt.Sprintf("an edit may have %d ops, and this has %d", MaxOps, len(ops))}
	}
	for i := range ops {
		op := &ops[i]
		sh := v.shapes[op.Table]
		if sh == nil || sh.Slot != op.Table {
			return Invalidf("op %d: version %d has no collection with slot %d", i+1, version, op.Table)
		}
		if op.Transfer != nil && (i < len(ops)-1 || op.Create || len(op.Writes) > 0 || op.Move != nil || op.Settle != nil) {
			return Invalidf("op %d: only the last op can move its record to another space, and it can do nothing else", i+1)
		}
		if named := v.shapes[op.Through]; op.Through != 0 && (!slices.Contains(sh.Siblings, named) || named.Part != nil) {
			return Invalidf("op %d: its record cannot be created in the collection with slot %d", i+1, op.Through)
		}
		if sh, problem := sh.checkAny(op, t.catalog.Erased()); problem != "" {
			return Invalidf("%s %s %s at version %d: %s", op.Kind(), sh.Name, Quote(op.ID), version, problem)
		}
	}
	return nil
}

// checkAny returns no problem if op is valid for any table of the same records as sh. Otherwise it
// returns that of a table which has the op's first slot, if there is one.
func (sh *Shape) checkAny(op *Op, erased []schema.Slot) (blamed *Shape, problem string) {
	for _, sibling := range sh.Siblings {
		found := sibling.CheckOp(op, erased)
		if found == "" {
			return nil, ""
		} else if blamed == nil || len(op.Writes) > 0 && blamed.BySlot[op.Writes[0].Slot] == nil {
			blamed, problem = sibling, found
		}
	}
	return blamed, problem
}

// CheckOp returns what is wrong with op, or "". An erased field is not required, since a device drops it from pending edits.
func (sh *Shape) CheckOp(op *Op, erased []schema.Slot) string {
	switch kind := op.Kind(); {
	case sh.Part != nil && kind != Update:
		return "it is part of the records of " + sh.Whole.Name + ", so it can only be updated"
	case !IsID(op.ID):
		return fmt.Sprintf("an id must be text of 1 to %d bytes", MaxIDBytes)
	case op.Move != nil || op.Settle != nil:
		return sh.checkAction(op)
	case kind >= Delete:
		return checkDeletion(op)
	}
	for i := range op.Writes {
		w := &op.Writes[i]
		f := sh.BySlot[w.Slot]
		if f == nil {
			return fmt.Sprintf("there is no field with slot %d", w.Slot)
		}
		if i > 0 && w.Slot <= op.Writes[i-1].Slot {
			return f.Path + " is set twice, or out of order"
		}
		if problem := sh.checkValue(f, w.Value); problem != "" {
			return f.Path + " " + problem
		}
		if problem := f.checkBase(w); problem != "" {
			return "the base of " + f.Path + " " + problem
		}
		if w.Fill && !op.Create {
			return f.Path + " is a default, which only a create fills in"
		}
	}
	if op.Create {
		for _, f := range sh.needed {
			if op.Find(f.ID) == nil && !slices.Contains(erased, f.ID) {
				return f.Path + " is required"
			}
		}
	}
	return ""
}

func checkDeletion(op *Op) string {
	switch w := &op.Writes[0]; {
	case len(op.Writes) > 1:
		return "only create and update can set fields"
	case w.Value != True && w.Value != False || w.Base.Check(w.Value) != nil || w.Increment || w.Fill:
		return "a record is either deleted or not"
	}
	return ""
}

// checkAction returns what is wrong with the move of an item or with a settlement, or "".
func (sh *Shape) checkAction(op *Op) string {
	if op.Create || len(op.Writes) > 0 || op.Move != nil && op.Settle != nil {
		return "an op that moves an item or settles a conflict can do nothing else"
	}
	if op.Settle != nil {
		if in := op.Settle.In; in.ID != "" && (in.Table != op.Table || !IsID(in.ID)) {
			return "an item can only be in a record of the same collection"
		}
		return ""
	}
	m := op.Move
	switch f := sh.BySlot[m.Slot]; {
	case f == nil || !items.IsList(f.Def.Type):
		return fmt.Sprintf("there is no array of objects with slot %d", m.Slot)
	case m.To.Table != op.Table || !IsID(m.To.ID) || m.To.ID == op.ID:
		return "an item can only move to another record of the same collection"
	case m.Value.Check() != nil || !f.Holds([]any{m.Value.Decode()}):
		return "the item that moves must be " + describeType(f.Def.Type.Of)
	case m.Item != items.ID(m.Value.Decode()) || !slices.Contains(m.Order, items.Rehome(m.Item, op.ID, m.To.ID)):
		return "the item that moves has no place in its new array"
	}
	return ""
}

// checkBase returns what is wrong with the base of a write whose value is valid, or "".
func (f *Field) checkBase(w *Write) string {
	if err := w.Base.Check(w.Value); err != nil {
		return "is not a value: " + err.Error()
	}
	if w.Increment && (w.Base == "" || w.Value == value.Null || !schema.MergeSum.Suits(&f.Def.Type)) {
		return "must be a number in an increment, and so must its value"
	}
	// A splice of one text is a text, and so the commonest base is not put together.
	if w.Base != "" && f.Def.Type.Kind != schema.String || w.Base.IsWhole() {
		if base := w.Base.Apply(w.Value); base != value.Null && !f.holdsRaw(base) {
			return fmt.Sprintf("must be %s, not %s", describeType(&f.Def.Type), Quote(f.Bare(base.Decode())))
		}
	}
	return ""
}

// checkValue returns why f cannot be set to v, or "".
func (sh *Shape) checkValue(f *Field, v value.Raw) string {
	if err := v.Check(); err != nil {
		return "is not a value: " + err.Error()
	}
	switch {
	case v == value.Null && (f.Def.Required || f.Def.Default != nil || sh.isListLink(f.ID)):
		return "cannot be null"
	case v == value.Null:
		return ""
	case !f.holdsRaw(v):
		return fmt.Sprintf("must be %s, not %s", describeType(&f.Def.Type), Quote(f.Bare(v.Decode())))
	case sh.Link != nil && f.ID == sh.Link.Slot && !IsID(v.Text()):
		return "must be the id of a record of " + sh.Parent.Name
	case (sh.isListOrder(f.ID) || f.ID == sh.Position) && !isPosition(v.Text()):
		return "must be printable ASCII, and not empty"
	}
	return ""
}

// Invalidf returns an error with the code [Invalid].
func Invalidf(format string, args ...any) *Error {
	return &Error{Invalid, fmt.Sprintf(format, args...)}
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

// Quote shows the start of a value, so that a reason stays small whatever the edit held.
func Quote(v any) string {
	text, err := json.Marshal(v)
	if err != nil {
		return "that"
	}
	if runes := []rune(string(text)); len(runes) > maxQuotedRunes {
		return string(runes[:maxQuotedRunes]) + "..."
	}
	return string(text)
}
