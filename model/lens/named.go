package lens

import (
	"fmt"
	"iter"
	"slices"
	"time"

	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// A NamedOp is an op that uses one version's names in place of slots, as the HTTP API does.
type NamedOp struct {
	Op         string `json:"op"`
	Collection string `json:"collection"` // for an entry of a list, the list's path
	ID         string `json:"id"`
	Parent     string `json:"parent,omitempty"`
	Position   string `json:"position,omitempty"`
	// Set holds only the fields to change. It may nest, and its keys may hold dots. The entry of a
	// scalar list has one field, "value".
	Set map[string]any `json:"set,omitempty"`
	// Base is shaped like Set, and holds the values that the author saw. A field that equals its base is not written.
	Base map[string]any `json:"base,omitempty"`
	// Increment has, by path, what to add to fields with `merge: sum`, whatever their figures are.
	Increment map[string]float64 `json:"increment,omitempty"`
	// Recount has, by path, the figures that were counted for such fields. Each replaces its sum. A program gives no base instead.
	Recount map[string]float64 `json:"-"`
	// To is the space to which a queued move takes the record. It only describes an op, and cannot ask for one.
	// View is the token with which a device gave out the record that is the Base, or "".
	View string `json:"-"`
	To   string `json:"to,omitempty"`
	// Exact says that each item in Set which was on show has its hidden id, so any other is new.
	Exact bool `json:"-"`
}

// A NamedWrite is a cell as its writer's version names it.
type NamedWrite struct {
	Position   uint64    `json:"position,omitempty"`
	Version    uint32    `json:"version"`
	Subject    string    `json:"subject,omitempty"`
	Author     string    `json:"author,omitempty"`
	DeviceTime time.Time `json:"deviceTime,omitzero"` // by the writer's clock, which may be wrong
	Field      string    `json:"field"`
	Value      any       `json:"value"`
}

// A Name is a record, as a version names it.
type Name struct{ Collection, ID string }

var opNames = [...]string{Create: "create", Update: "update", Delete: "delete", Restore: "restore"}

// String returns the word for k in a [NamedOp].
func (k OpKind) String() string {
	if k == 0 || int(k) >= len(opNames) {
		return fmt.Sprintf("op(%d)", uint8(k))
	}
	return opNames[k]
}

// ParseOpKind undoes [OpKind.String]. It returns 0 for any other word.
func ParseOpKind(word string) OpKind { return OpKind(max(0, slices.Index(opNames[:], word))) }

// Find returns the op's write to a slot, or nil.
func (op *Op) Find(slot schema.Slot) *Write { return find(op.Writes, slot) }

func find(writes []Write, slot schema.Slot) *Write {
	for i := range writes {
		if writes[i].Slot == slot {
			return &writes[i]
		}
	}
	return nil
}

// Text returns the text that the op writes to a slot, such as a link, or "".
func (op *Op) Text(slot schema.Slot) string {
	if w := op.Find(slot); w != nil {
		return w.Value.Text()
	}
	return ""
}

// Links ranges over those of some links in which op writes an id, each with that id.
func (op *Op) Links(links []schema.Link) iter.Seq2[schema.Link, string] {
	return func(yield func(schema.Link, string) bool) {
		for _, link := range links {
			if id := op.Text(link.Slot); id != "" && !yield(link, id) {
				return
			}
		}
	}
}

// LookUp finds a field in an object that may nest, and whose keys may hold dots. Null for an object
// stands for null in each of its fields.
func LookUp(object map[string]any, path string) (v any, found bool) {
	for i := 0; i < len(path) && !found; i++ {
		if outer, ok := object[path[:i]]; ok && path[i] == '.' {
			inner, _ := outer.(map[string]any)
			v, found = LookUp(inner, path[i+1:])
			found = found || outer == nil
		}
	}
	if direct, ok := object[path]; ok {
		return direct, true
	}
	return v, found
}

// With sets one entry of an object, which may be nil, and returns the object.
func With(object map[string]any, key string, v any) map[string]any {
	if object == nil {
		object = map[string]any{}
	}
	object[key] = v
	return object
}
