package reference

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math"
	"reflect"
	"slices"
	"strings"

	"github.com/shapeshift-sync/shapeshift/model/expr"
	"github.com/shapeshift-sync/shapeshift/model/schema"
)

const (
	maxSafeInt = 1<<53 - 1
	maxIDBytes = 256
	maxDepth   = 32
)

// The kinds of op.
const (
	Create  = "create"
	Update  = "update"
	Delete  = "delete"
	Restore = "restore"
)

// A NamedOp is an op in the names of its version. List items have ops of their own: Set does not
// reach into a list.
type NamedOp struct {
	Op         string         `json:"op"`
	Collection string         `json:"collection"`
	ID         string         `json:"id"`
	Parent     string         `json:"parent,omitempty"`
	Position   string         `json:"position,omitempty"`
	Set        map[string]any `json:"set,omitempty"`
	Base       map[string]any `json:"base,omitempty"`
	// OnTop says that its bases show an edit of its device that had no verdict yet, or that it repeats a rejected op.
	OnTop bool `json:"onTop,omitempty"`
	// Disputed are the slots whose writes it marks as disputed.
	Disputed []schema.Slot `json:"disputed,omitempty"`
}

// An Op is an op in slots.
type Op struct {
	Kind string
	Key
	Sets  []Set // in ascending order of slot
	OnTop bool
	// Repeats says that it makes a rejected op again, and so is on top too.
	Repeats  bool
	Disputed []schema.Slot
}

// A Key names a record.
type Key struct {
	Table schema.Slot `json:"table"`
	ID    string      `json:"id"`
}

// A Set writes one slot.
type Set struct {
	Slot  schema.Slot
	Value any
	Base  *any // what its author saw, if it said
}

// Resolve turns an edit's names into slots. An error means that the edit is invalid for its version.
func (t *Translator) Resolve(version uint32, named []NamedOp) ([]Op, error) {
	v := t.versions[version]
	if v == nil || len(named) == 0 {
		return nil, fmt.Errorf("version %d is not published, or the edit is empty", version)
	}
	ops := make([]Op, len(named))
	for i, n := range named {
		table := v.Table(n.Collection)
		if table == nil {
			return nil, fmt.Errorf("version %d has no %s", version, n.Collection)
		}
		ops[i] = Op{Kind: n.Op, Key: Key{table.Slot, n.ID}, OnTop: n.OnTop, Disputed: n.Disputed}
		if err := t.resolve(version, table, n, &ops[i]); err != nil {
			return nil, fmt.Errorf("%s %s: %w", n.Collection, n.ID, err)
		}
	}
	return ops, nil
}

func (t *Translator) resolve(version uint32, table *schema.Table, n NamedOp, op *Op) error {
	if err := op.setFields(t, table, "", n.Set); err != nil {
		return err
	}
	var seen Op
	if err := seen.setFields(t, table, "", n.Base); err != nil {
		return err
	}
	for _, base := range seen.Sets {
		if i := op.find(base.Slot); i >= 0 {
			op.Sets[i].Base = &base.Value
		}
	}
	if n.Parent != "" && table.Link != nil && op.find(table.Link.Slot) < 0 {
		op.Sets = append(op.Sets, Set{Slot: table.Link.Slot, Value: n.Parent})
	}
	if n.Position != "" && table.List != nil {
		op.Sets = append(op.Sets, Set{Slot: table.List.Order, Value: n.Position})
	}
	given := slices.Clone(op.Sets)
	if n.Op == Create {
		t.meet(table, op)
	}
	for _, field := range table.Fields {
		if n.Op == Create && table.Part == nil && op.find(field.Slot) < 0 && t.fills(version, field.Slot) {
			fill := t.slot(field.Slot).Default
			op.Sets = append(op.Sets, Set{Slot: field.Slot, Value: fill, Base: &fill})
		}
	}
	if n.Op == Create && table.Part == nil {
		t.pin(table, given, op)
	}
	if table.Part != nil && (n.Op == Create || n.Op == Delete && op.Sets == nil) {
		t.asPart(table, op)
		n.Op = Update
	}
	slices.SortFunc(op.Sets, func(a, b Set) int { return cmp.Compare(a.Slot, b.Slot) })

	writes := n.Op == Create || n.Op == Update
	switch {
	case n.ID == "" || len(n.ID) > maxIDBytes:
		return fmt.Errorf("an id has from 1 to %d bytes", maxIDBytes)
	case len(n.Parent) > maxIDBytes || strings.ContainsFunc(n.Position, func(r rune) bool { return r < ' ' || r > '~' }):
		return errors.New("malformed parent or position")
	case table.Part != nil && n.Op != Update:
		return errors.New("a part cannot be restored")
	case n.Op == Create && table.List != nil && n.Parent == "":
		return errors.New("an item needs a parent")
	case !writes && (n.Op != Delete && n.Op != Restore || len(op.Sets) > 0):
		return fmt.Errorf("malformed %q", n.Op)
	}
	for _, set := range op.Sets {
		if def := t.slot(set.Slot); !holds(def.Type, set.Value) && (set.Value != nil || def.Required || def.Default != nil) {
			return fmt.Errorf("%s cannot be %v", def.Name, set.Value)
		}
	}
	if n.Op == Create {
		return t.checkRequired(table, op)
	}
	return nil
}

// fills reports whether a create that leaves a field out writes its default, or null.
func (t *Translator) fills(version uint32, slot schema.Slot) bool {
	def := t.slot(slot)
	blank := t.blank(def.Table)
	switch {
	case def.Default != nil:
		amendable := false
		t.carry(slot, func(l lens, up bool) { amendable = amendable || !up && l.Kind != schema.Alter })
		ends := func(f formula) bool {
			return f.Slot.Version() <= slot.Version() && slices.Contains(t.marks(slot), f.Slot)
		}
		return !reflect.DeepEqual(blank[slot].value, def.Default) || amendable && !slices.ContainsFunc(t.formulas, ends)
	case def.Required:
		return false
	case blank[slot].value != nil:
		return slices.ContainsFunc(t.lenses, func(l lens) bool { return l.Kind == schema.Alter && l.Introduces[0] == slot })
	}
	written := maps.Clone(blank)
	t.write(written, &cell{Stamp: Stamp{Version: version}, slot: slot})
	for other, v := range written {
		if !reflect.DeepEqual(v.value, blank[other].value) {
			return true
		}
	}
	return false
}

// whole returns the slots of earlier versions that a slot marks, if it is only a part of them.
func (t *Translator) whole(slot schema.Slot) []schema.Slot {
	older := slices.DeleteFunc(t.marks(slot), func(s schema.Slot) bool { return s.Version() >= slot.Version() })
	if !slices.ContainsFunc(older, func(s schema.Slot) bool { return t.origin(s) != t.origin(slot) }) {
		return nil
	}
	return older
}

// idle reports whether a record with no cells has the default of a part, and nothing in some form of its whole.
func (t *Translator) idle(part schema.Slot) bool {
	blank := t.blank(t.slot(part).Table)
	return reflect.DeepEqual(blank[part].value, t.slot(part).Default) &&
		slices.ContainsFunc(t.whole(part), func(s schema.Slot) bool { return t.origin(s) != t.origin(part) && blank[s].value == nil })
}

// fillsPart reports whether a set of a create fills in the default of a part.
func (t *Translator) fillsPart(set Set) bool {
	return set.Value != nil && set.Base != nil && reflect.DeepEqual(*set.Base, set.Value) && reflect.DeepEqual(set.Value, t.slot(set.Slot).Default) && t.whole(set.Slot) != nil
}

func (t *Translator) checkRequired(table *schema.Table, op *Op) error {
	for _, field := range table.Fields {
		if def := t.slot(field.Slot); def.Required && def.Default == nil && op.find(field.Slot) < 0 {
			return fmt.Errorf("%s is required", def.Name)
		}
	}
	return nil
}

func (op *Op) setFields(t *Translator, table *schema.Table, prefix string, values map[string]any) error {
	for key, v := range values {
		object, isObject := v.(map[string]any)
		if field := table.Field(prefix + key); field != nil {
			if def := t.slot(field.Slot); def.Type.Keyed && holds(def.Type, v) {
				v = expr.Identify(v, "")
			}
			op.Sets = append(op.Sets, Set{Slot: field.Slot, Value: v})
		} else if table.Part != nil && prefix+key == table.Part.Owner && v == op.ID {
			continue
		} else if !isObject {
			return fmt.Errorf("no field is named %s", prefix+key)
		} else if err := op.setFields(t, table, prefix+key+".", object); err != nil {
			return err
		}
	}
	return nil
}

func (op *Op) find(slot schema.Slot) int {
	return slices.IndexFunc(op.Sets, func(s Set) bool { return s.Slot == slot })
}

// holds reports whether v is a value of type t. Null is a value of no type.
func holds(t schema.Type, v any) bool {
	if depth(v) > maxDepth {
		return false
	}
	switch v := v.(type) {
	case bool:
		return t.Kind == schema.Bool || t.Kind == schema.JSON
	case float64:
		whole := v == math.Trunc(v) && math.Abs(v) <= maxSafeInt
		return t.Kind == schema.Number || t.Kind == schema.JSON || t.Kind == schema.Int && whole
	case string:
		return t.Kind == schema.String || t.Kind == schema.JSON || slices.Contains(t.Values, v) ||
			t.Kind == schema.Timestamp && expr.ValidTimestamp(v) || t.Kind == schema.Date && expr.ValidDate(v) ||
			t.Kind == schema.Decimal && expr.ValidDecimal(v) || t.Kind == schema.Bytes && expr.ValidBytes(v)
	case []any:
		return t.Kind == schema.JSON || t.Kind == schema.Array &&
			(t.Of.Kind == schema.JSON || !slices.ContainsFunc(v, func(item any) bool { return !holds(*t.Of, item) }))
	case map[string]any:
		return t.Kind == schema.JSON || t.Kind == schema.Object && holdsFields(t, v) ||
			t.Kind == schema.Map && holds(schema.Type{Kind: schema.Array, Of: t.Of}, slices.Collect(maps.Values(v)))
	}
	return false
}

// depth counts the arrays and objects around the most deeply enclosed value in v.
func depth(v any) (most int) {
	items, _ := v.([]any)
	if object, ok := v.(map[string]any); ok {
		items = slices.Collect(maps.Values(object))
	}
	for _, item := range items {
		most = max(most, 1+depth(item))
	}
	return most
}

func holdsFields(t schema.Type, object map[string]any) bool {
	for name, v := range object {
		if field, ok := t.Fields[name]; !ok || v != nil && !holds(field, v) {
			return false
		}
	}
	return true
}

// put sets the value at a dotted path, making objects on the way.
func put(object map[string]any, path string, v any) {
	name, rest, nested := strings.Cut(path, ".")
	if !nested {
		object[name] = v
		return
	}
	if object[name] == nil {
		object[name] = map[string]any{}
	}
	put(object[name].(map[string]any), rest, v)
}
